package front

import (
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
)

// An audience is a table of subscriptions. A message passes through two of them:
//
//	publisher -> the leader of the channel's slot -> its hub -> a Listener -> one user's audience -> subscribers
//
// The hub is the audience of forwarders, each of which has one connection to it and gets one copy. Every address has an audience
// for each user that has subscribed there, and a Listener that keeps its topics at the right hubs under that user's login.
// So a message reaches only processes that want it, and subscribers never notice that a leader has changed.
type audience struct {
	listener Listener // A hub has none.

	mu     sync.RWMutex // Only the loop changes the table, so it reads without the lock.
	topics map[resp.Topic]*topic
	// patterns goes by the text before a pattern's first wildcard, so that a message is tried only against those that it may fit.
	patterns      map[string]alike
	prefixLengths [glob.PatternBytesMax + 1]int  // How many keys of patterns have each length.
	removals      struct{ topics, patterns int } // See shrink.Delete.
}

// alike has the patterns with one prefix.
type alike struct {
	topics   map[*topic]struct{}
	bytes    int // This is their length, after the prefix.
	removals int // See shrink.Delete.
}

type topic struct {
	resp.Topic
	subscribers int                // This counts each client of a forwarder, and counts a change before it is confirmed.
	conns       map[*conn]struct{} // These get its messages now.
	departures  int                // See shrink.Delete.
}

// A Listener subscribes at the leaders for one audience. See client.Listener.
type Listener interface {
	Set(subscribers map[resp.Topic]int, waited time.Duration, done func())
	Drain(topics []resp.Topic, done func())
}

func newAudience() *audience {
	return &audience{topics: map[resp.Topic]*topic{}, patterns: map[string]alike{}}
}

// alikeBytesMax bounds one user's patterns with one prefix, since each is tried on every message that has the prefix.
const alikeBytesMax = command.ComparedMax / 64

func (a *audience) hasRoomFor(topics []resp.Topic) bool {
	more := map[string]int{}
	for _, t := range topics {
		if t.Kind == resp.Pattern && a.topics[t] == nil {
			prefix := literalPrefix(t.Name)
			if more[prefix] += len(t.Name) - len(prefix); a.patterns[prefix].bytes+more[prefix] > alikeBytesMax {
				return false
			}
		}
	}
	return true
}

func literalPrefix(pattern string) string {
	if wild := strings.IndexAny(pattern, `*?[\`); wild >= 0 {
		return pattern[:wild]
	}
	return pattern
}

// count adds so many subscribers to a topic, and returns how many it has then.
func (a *audience) count(name resp.Topic, more int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := a.topics[name]
	if t == nil {
		t = &topic{Topic: name, conns: map[*conn]struct{}{}}
		a.add(t)
	}
	t.subscribers += more
	return t.subscribers
}

func (a *audience) add(t *topic) {
	if a.topics[t.Topic] = t; t.Kind != resp.Pattern {
		return
	}
	prefix := literalPrefix(t.Name)
	set := a.patterns[prefix]
	if set.topics == nil {
		set.topics = map[*topic]struct{}{}
		a.prefixLengths[len(prefix)]++
	}
	set.topics[t] = struct{}{}
	set.bytes += len(t.Name) - len(prefix)
	a.patterns[prefix] = set
}

// seat starts or stops the sending of a topic's messages to a connection that has been counted in or out.
func (a *audience) seat(c *conn, name resp.Topic, subscribed bool) {
	t := a.topics[name]
	switch {
	case t == nil:
	case subscribed:
		t.conns[c] = struct{}{}
	default:
		if shrink.Delete(&t.conns, c, &t.departures); t.subscribers == 0 && len(t.conns) == 0 {
			a.remove(t)
		}
	}
}

func (a *audience) remove(t *topic) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if shrink.Delete(&a.topics, t.Topic, &a.removals.topics); t.Kind != resp.Pattern {
		return
	}
	prefix := literalPrefix(t.Name)
	set := a.patterns[prefix]
	set.bytes -= len(t.Name) - len(prefix)
	shrink.Delete(&set.topics, t, &set.removals)
	if a.patterns[prefix] = set; len(set.topics) == 0 {
		shrink.Delete(&a.patterns, prefix, &a.removals.patterns)
		a.prefixLengths[len(prefix)]--
	}
}

// tryCost is what it takes to come to a pattern, as so many bytes compared.
const tryCost = 32

// match visits the topics that a message reaches. It returns how many bytes it has compared, and stops beyond the limit.
func (a *audience) match(m command.Message, comparedMax int, visit func(*topic)) (compared int) {
	own := resp.Topic{Kind: resp.Channel, Name: string(m.Channel)}
	if m.Sharded {
		own.Kind = resp.ShardChannel
	}
	if t := a.topics[own]; t != nil {
		visit(t)
	}
	if m.Sharded || len(a.patterns) == 0 {
		return 0
	}
	for n, prefixes := range a.prefixLengths[:min(len(m.Channel), glob.PatternBytesMax)+1] {
		if prefixes == 0 {
			continue
		}
		for t := range a.patterns[own.Name[:n]].topics {
			if compared += tryCost; compared > comparedMax {
				return compared
			}
			fits, cost := glob.Compare([]byte(t.Name[n:]), m.Channel[n:])
			if compared += cost; fits {
				visit(t)
			}
		}
	}
	return compared
}

// Receivers makes a hub a command.Audience. The store calls it, on other threads.
func (a *audience) Receivers(m command.Message, comparedMax int) (receivers, compared int) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	compared = a.match(m, comparedMax, func(t *topic) { receivers += t.subscribers })
	return receivers, compared
}
