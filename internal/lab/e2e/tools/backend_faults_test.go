package tools

import (
	"bytes"
	"context"
	"io"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A lie returns the bytes with which a command is answered, or nil to hang up. Each call of run has the real store run that command.
type lie func(command []string, run func() []byte) []byte

// A liar is a small backend whose connections lead to a real Redis, through the lie that is set.
type liar struct {
	*backend.Backend
	*lyingStore
}

// A lyingStore is a real Redis behind the lie that is set.
type lyingStore struct {
	addr, redis string
	lie         atomic.Pointer[lie]
}

func startLyingStore(t *testing.T) *lyingStore {
	l := &lyingStore{redis: e2e.StartRedis(t)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	e2e.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go l.serve(caller)
		}
	}()
	l.addr = listener.Addr().String()
	return l
}

func startLiar(t *testing.T) *liar {
	var err error
	l := &liar{lyingStore: startLyingStore(t)}
	plan := backend.Default()
	plan.Trains, plan.Connections, plan.Threads, plan.Journeys = 3, 4, 1, 0.1
	l.Backend, err = backend.Open(t.Context(), plan, []string{l.addr}, resp.Dialer{})
	e2e.NoError(t, err)
	t.Cleanup(l.Close)
	return l
}

func (l *lyingStore) serve(caller net.Conn) {
	defer caller.Close()
	store, err := net.Dial("tcp", l.redis)
	if err != nil {
		return
	}
	defer store.Close()
	var raw bytes.Buffer
	for commands, replies := resp.NewReader(caller), resp.NewReader(io.TeeReader(store, &raw)); ; {
		command, err := commands.Read()
		if err != nil {
			return
		}
		var words []string
		for _, word := range command.Items {
			words = append(words, word.Text)
		}
		run := func() []byte {
			raw.Reset()
			store.Write(resp.AppendCommand(nil, words...))
			replies.Read()
			return bytes.Clone(raw.Bytes())
		}
		var reply []byte
		if lie := l.lie.Load(); lie == nil {
			reply = run()
		} else if reply = (*lie)(words, run); reply == nil {
			return
		}
		caller.Write(reply)
	}
}

// run makes one short run under a lie, which may be nil.
func (l *liar) run(t *testing.T, tell lie) {
	if tell != nil {
		l.lie.Store(&tell)
	}
	l.Run(t.Context(), backend.Stretch{Rate: 3000, Duration: 300 * time.Millisecond}, time.Now())
	l.lie.Store(nil)
}

// objections returns all that would keep the last run from being called valid.
func (l *liar) objections(ctx context.Context) string {
	all := append(l.Untried(), l.Report(time.Second).Misfit)
	_, wrong, err := l.Check(ctx)
	for _, objection := range []error{wrong, err} {
		if objection != nil {
			all = append(all, objection.Error())
		}
	}
	return strings.Join(all, "")
}

// about returns a lie that is told only of the commands that have a name.
func about(name string, tell lie) lie {
	return func(command []string, run func() []byte) []byte {
		if command[0] != name {
			return run()
		}
		return tell(command, run)
	}
}

// B3095, B3098
func TestTheBackendLoadCatchesEachKindOfWrongReply(t *testing.T) {
	t.Parallel()
	var firstReplies sync.Map
	const largeValue = 5000
	for name, c := range map[string]struct {
		lie
		want string
	}{
		"a write that runs twice": {about("EVALSHA", func(_ []string, run func() []byte) []byte { run(); return run() }), "ran twice|no version"},
		"a write that never runs": {about("EVALSHA", func([]string, func() []byte) []byte { return []byte("*2\r\n:1\r\n:1\r\n") }), "was lost"},
		"a stale read": {about("HMGET", func(command []string, run func() []byte) []byte {
			first, _ := firstReplies.LoadOrStore(strings.Join(command, " "), run())
			return first.([]byte)
		}), "no version"},
		"a long wrong value":       {about("GET", func([]string, func() []byte) []byte { return resp.AppendBulk(nil, make([]byte, largeValue)) }), resp.ErrMisfit.Error()},
		"a reply that is doubled":  {about("GET", func(_ []string, run func() []byte) []byte { return bytes.Repeat(run(), 2) }), resp.ErrMisfit.Error()},
		"a read that always fails": {about("HGET", func([]string, func() []byte) []byte { return resp.AppendError(nil, "ERR no") }), "no read of a seat was answered"},
	} {
		l := startLiar(t)
		l.run(t, c.lie)
		if got := l.objections(t.Context()); !regexp.MustCompile(c.want).MatchString(got) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// B3099
func TestTheBackendLoadCatchesALossThatNoRequestComesTo(t *testing.T) {
	t.Parallel()
	for pattern, want := range map[string]string{"*:leg:3": "of leg 3", "*:booking:*": "the record of booking", "{train:1}:??????": "the version"} {
		l := startLiar(t)
		l.run(t, nil)
		keys, err := e2e.AskNode(t, l.redis, "KEYS", pattern)
		e2e.NoError(t, err)
		e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{}, l.redis, "DEL", keys.Items[0].Text))
		if got := l.objections(t.Context()); !strings.Contains(got, want) {
			t.Errorf("without %s: got %q, want %q", keys.Items[0].Text, got, want)
		}
	}
}

// B3097
func TestTheBackendLoadHasNoVerdictOnAStoreThatIsGone(t *testing.T) {
	t.Parallel()
	l := startLiar(t)
	l.run(t, nil)
	l.lie.Store(new(lie(func([]string, func() []byte) []byte { return nil })))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, wrong, err := l.Check(ctx); wrong != nil || err == nil {
		t.Errorf("it finds %v, with the error %v", wrong, err)
	}
}

// B3096
func TestTheBackendLoadLetsWritesThatTimedOutRunMuchLater(t *testing.T) {
	t.Parallel()
	l := startLiar(t)
	var loaded sync.Map
	delayed := make(chan []string, 2)
	l.run(t, about("EVALSHA", func(command []string, run func() []byte) []byte {
		if _, isLoaded := loaded.Load(command[1]); isLoaded {
			select {
			case delayed <- command:
				return nil
			default:
			}
		}
		reply := run()
		if reply[0] != '-' {
			loaded.Store(command[1], true)
		}
		return reply
	}))
	for range cap(delayed) + 1 {
		if got := l.objections(t.Context()); got != "" {
			t.Fatal(got)
		}
		if len(delayed) > 0 {
			e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{}, l.redis, <-delayed...))
		}
		l.run(t, nil)
	}
}
