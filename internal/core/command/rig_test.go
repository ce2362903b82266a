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
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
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
	l.runner.call.advance(l.Now(), l.Wall)
}

func (l *leader) Apply(b Batch, r *Reply) {
	overlay := kv.NewOverlay(l.State)
	draft := overlay.Draft(l.Now())
	l.runner.Run(draft, &b, Clocks{l.Wall, l.Agreed}, cmp.Or(r, &Reply{Values: reply.Values{Budget: noBudget{}}}))
	draft.Admit()
	l.logged += overlay.Open()
	l.State.Apply(overlay.Seal())
}

func (l *leader) Read(b Batch, now time.Duration, r *Reply) {
	l.runner.Read(l.State, &b, now, l.Wall, r)
}

type noBudget struct{}

func (noBudget) Spend(int) bool { return false }

func cmd(name string, args ...any) Batch {
	var words []string
	for _, arg := range args {
		words = append(words, fmt.Sprint(arg))
	}
	return New(name, words...)
}

func once(token kv.Token, b Batch) Batch {
	b.Token = token
	return b
}

func restoring(backup kv.BackupID, b Batch) Batch {
	b.Backup = backup
	return b
}

var transaction = NewTransaction

// do runs a batch and shows its reply.
func do(s *leader, b Batch) string {
	var r Reply
	if b.Writes() {
		s.Apply(b, &r)
	} else {
		s.Read(b, s.Now(), &r)
	}
	return show(&r)
}

// show panics unless the reply is exactly one value.
func show(r *Reply) string {
	if r.Err != OK {
		return r.Err.String()
	}
	items := r.Cursor()
	text := replytest.Show(&items)
	if items.More() {
		panic("the reply goes on after " + text)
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
	loaded.stamp, loaded.runner.call.wallToLog = s.stamp, s.runner.call.wallToLog
	return loaded
}

func covers(spans kv.Spans, made int64) bool {
	return slices.ContainsFunc(spans, func(s kv.Span) bool { return s.From <= made && made <= s.To })
}

func scanAll(s *leader, count int64, between func()) (keys []string) {
	for slot, position := int64(0), int64(0); slot < kv.Slots; between() {
		var r Reply
		scan := cmd(Scan, kv.Slots-1, position, count)
		scan.Slot = uint16(slot)
		s.Read(scan, 0, &r)
		items := r.Cursor()
		items.Next()
		for slot, position = items.Next().Int, items.Next().Int; items.More(); {
			keys = append(keys, string(items.Next().Bytes))
			items.Next() // These are its type and its place.
			items.Next()
		}
	}
	return keys
}
