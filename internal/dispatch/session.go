package dispatch

import (
	"sync"
	"time"
)

// A Session sends no call until its earlier calls on any of the same keys have ended.
type Session struct {
	client *Client

	mu   sync.Mutex
	last map[string]*turn // by key, the newest call that has not ended
}

// A turn is a call's place in its session.
type turn struct {
	session *Session
	ahead   int     // calls that must end first, counted once for each shared key
	behind  []*Call // calls that count this one
}

// Session returns a new session. It needs no closing.
func (c *Client) Session() *Session { return &Session{client: c, last: map[string]*turn{}} }

// Go starts a call, as [Client.Go] does. Its deadline runs while it waits its turn,
// though it ends no sooner than the calls ahead of it.
func (s *Session) Go(call *Call) {
	now := time.Now()
	if !s.client.begin(call, now) {
		return
	}
	t := &turn{session: s}
	call.turn = t
	s.mu.Lock()
	for _, key := range call.Command.OrderedBy() {
		if earlier := s.last[key]; earlier != nil && earlier != t {
			earlier.behind = append(earlier.behind, call)
			t.ahead++
		}
		s.last[key] = t
	}
	first := t.ahead == 0
	s.mu.Unlock()
	if first {
		s.client.start(call, now)
	}
}

// end takes the call out of its session and returns those whose turn it now is.
func (t *turn) end(call *Call) (freed []*Call) {
	s := t.session
	s.mu.Lock()
	defer s.mu.Unlock()
	call.turn = nil
	for _, key := range call.Command.OrderedBy() {
		if s.last[key] == t {
			delete(s.last, key)
		}
	}
	for _, next := range t.behind {
		if next.turn.ahead--; next.turn.ahead == 0 {
			freed = append(freed, next)
		}
	}
	return freed
}
