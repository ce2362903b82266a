package command

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A leader commits each write at once.
type leader struct {
	*kv.State
	stamp
	runner Runner
	logged int // bytes
}

// A stamp is a leader's clocks.
type stamp struct {
	Log          time.Duration
	Wall, Agreed int64
}

func newLeader() *leader { return &leader{State: kv.New()} }

// Advance leaves the agreed time as it was, if none is given.
func (l *leader) Advance(to stamp) {
	overlay := kv.NewOverlay(l.State)
	overlay.Stamp(to.Log)
	l.State.Apply(overlay.Seal())
	l.stamp = stamp{l.Now(), to.Wall, cmp.Or(to.Agreed, l.Agreed)}
	l.runner.followWall(l.Now(), l.Wall)
}

func (l *leader) Apply(op Op, r *Reply) {
	overlay := kv.NewOverlay(l.State)
	draft := overlay.Draft(l.Now())
	l.runner.Run(draft, op, Clocks{l.Wall, l.Agreed}, cmp.Or(r, &Reply{Budget: noBudget{}}))
	draft.Admit()
	l.logged += overlay.Open()
	l.State.Apply(overlay.Seal())
}

func (l *leader) Read(op Op, now time.Duration, r *Reply) { l.runner.Read(l.State, op, now, r) }

type noBudget struct{}

func (noBudget) Spend(int) bool { return false }

// do runs a command and shows its reply.
func do(s *leader, c Command) string {
	var r Reply
	if op := c.Append(nil); op.Writes() {
		s.Apply(op, &r)
	} else {
		s.Read(op, s.Now(), &r)
	}
	return show(&r)
}

func show(r *Reply) string {
	if r.Err != OK {
		return r.Err.String()
	}
	text := fmt.Sprint(r.Int)
	for i := range r.Len() {
		if value, present := r.Value(i); present {
			text += " '" + string(value) + "'"
		} else {
			text += " nil"
		}
	}
	return text
}

func snapshot(f *kv.Frozen) []byte {
	var b bytes.Buffer
	_, _ = f.WriteTo(&b)
	return b.Bytes()
}

func load(r io.Reader) (*leader, error) {
	s, err := kv.Load(r)
	return &leader{State: s}, err
}

// reload keeps what is the leader's own.
func reload(t rapid.TB, s *leader) *leader {
	loaded, err := load(bytes.NewReader(snapshot(s.Freeze())))
	if err != nil {
		t.Fatal(err)
	}
	loaded.stamp, loaded.runner.wallToLog = s.stamp, s.runner.wallToLog
	return loaded
}

func covers(spans kv.Spans, made int64) bool {
	return slices.ContainsFunc(spans, func(s kv.Span) bool { return s.From <= made && made <= s.To })
}

func scanAll(s *leader, count int64, between func()) (keys []string) {
	for r := (Reply{}); ; between() {
		s.Read((&Command{Verb: Scan, Cursor: uint64(r.Int), N: count}).Append(nil), 0, &r)
		for i := range r.Len() {
			key, _ := r.Value(i)
			keys = append(keys, string(key))
		}
		if r.Int == 0 {
			return keys
		}
	}
}
