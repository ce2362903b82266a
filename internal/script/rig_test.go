package script

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A store runs scripts against real data, with no log. Each has the one key "k".
type store struct {
	state   *kv.State
	allowed time.Duration
}

func newStore() *store { return &store{kv.New(), time.Minute} }

func load(source string) *Script { return New([]byte(source), slog.New(slog.DiscardHandler)) }

func (st *store) batch(s *Script, args ...string) command.Batch {
	b := command.New("evalsha", append([]string{s.SHA(), "1", "k"}, args...)...)
	if err := b.Attach(s); err != nil {
		panic(err)
	}
	b.ScriptTime = st.allowed
	return b
}

// marks are RESP's.
var marks = [...]string{
	reply.Array: "*", reply.Set: "~", reply.Map: "%", reply.Status: "+", reply.Error: "-",
	reply.Double: ",", reply.BigNumber: "(", reply.Verbatim: "=",
}

func (st *store) eval(source string, args ...string) string {
	return st.run(st.batch(load(source), args...))
}

// run returns the items of a reply, with a space after each but the last.
func (st *store) run(b command.Batch) string {
	var r command.Reply
	commandtest.Run(st.state, b, 1e12, &r)
	var words []string
	for items := r.Cursor(); items.More(); {
		it := items.Next()
		switch {
		case it.Kind == reply.Null:
			words = append(words, "nil")
		case it.Kind < reply.Status:
			words = append(words, fmt.Sprint(marks[it.Kind], it.Int))
		default:
			words = append(words, marks[it.Kind]+string(it.Bytes))
		}
	}
	return strings.Join(words, " ")
}

// play runs lines of the form "script -> reply". A reply that is wanted with a trailing … need only start so.
func (st *store) play(t *testing.T, lines string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(lines)) {
		source, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		got := st.eval(source)
		prefix, open := strings.CutSuffix(want, "…")
		if got != want && !(open && strings.HasPrefix(got, prefix)) {
			t.Errorf("%s\n got %.300s\nwant %s", source, got, want)
		}
	}
}
