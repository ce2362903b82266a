package group

import (
	"bytes"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// These are C2 and C6 of spec/marks.md. The simulator checks the cuts that result.

func marked(text string, m placement.Mark) command.Batch {
	b := batchOf(text)
	b.Mark = m
	return b
}

func TestAnIdleGroupLogsEachHigherMarkOnce(t *testing.T) {
	w := newTrio(t)
	entries := len(w.B.log)
	for _, m := range []placement.Mark{5, 5, 3} {
		req := w.sendTo(w.B, marked(command.LogMark, m))
		w.replied(req, "OK")
		w.B.expect(req.Mark == 5 && w.B.state.Mark() == 5 && len(w.B.log) == entries+1, "the reply has mark %d, after %d entries", req.Mark, len(w.B.log)-entries)
	}
	var file bytes.Buffer
	_, _ = w.B.state.Freeze().WriteTo(&file) // A buffer takes everything.
	loaded, err := kv.Load(&file)
	w.B.expect(err == nil && loaded.Mark() == 5, "a snapshot has lost the mark: %v", err)
}

func TestAMarkIsLoggedAgainIfItsEntryWasLost(t *testing.T) {
	w := newTrio(t)
	w.stalled = w.B
	w.waiting(w.sendTo(w.B, marked(command.LogMark, 5)))
	w.B.overwrite(false)
	w.stalled = nil
	w.succeed(w.B)
	w.play("set b 1", "OK")
	w.B.expect(w.B.state.Mark() == 5, "the log has mark %d", w.B.state.Mark())
}

func TestAMarkDividesAnEntryBetweenTwoRequests(t *testing.T) {
	w := newTrio(t)
	w.B.Submit(&Request{Batch: batchOf("set b before"), Caller: make(Signal, 1)})
	w.sendTo(w.B, marked("set b after", 7))
	for m, want := range map[placement.Mark]string{6: "before", 7: "before", 8: "after"} {
		state := kv.New()
		before, reached := kv.BeforeMark(w.B.last().Data, m)
		state.Apply(before)
		v, _, _ := state.Tx(placement.Slot([]byte("b"))).Get([]byte("b"))
		w.B.expect(string(v.Bytes()) == want && reached == (m <= 7), "before mark %d, the key has %q", m, v.Bytes())
	}
}

func TestLettersCarryMarksBothWays(t *testing.T) {
	w := newTrio(t)
	w.sendTo(w.C, marked(command.LogMark, 300))
	req := w.send("mset b 1 c 1 d 1")
	w.endsClean()
	w.B.expect(req.Mark == 300 && w.B.state.Mark() == 300 && w.D.state.Mark() == 300, "the marks are %d, %d and %d", req.Mark, w.B.state.Mark(), w.D.state.Mark())
}

func TestAConnectionCarriesItsMarkToAnotherGroup(t *testing.T) {
	w, connection := newTrio(t), Pipeline{Streams: new(Streams)}
	w.sendTo(w.B, marked(command.LogMark, 9))
	for i, text := range []string{"set b 1", "set c 2"} {
		req := &Request{Group: placement.GroupID(1 + i), Batch: batchOf(text), Caller: make(Signal, 1)}
		connection.Add(req)
		w.rigs()[i].Submit(req)
		w.settle()
		w.replied(req, "OK")
	}
	w.C.expect(w.C.state.Mark() == 9, "the second group has mark %d", w.C.state.Mark())
}

// These are C7.

func (r *rig) windowIn(mark placement.Mark, from, until time.Duration) marks.Window {
	return marks.Window{Mark: mark, From: r.now + from, Until: r.now + until}
}

func TestAReplyFromAfterAMarkWaitsUntilItsWindowHasClosed(t *testing.T) {
	r := newRig(t, false)
	w := r.windowIn(5, 10*time.Millisecond, 20*time.Millisecond)
	r.Expect(w)
	before := r.add(1)
	r.Flush()
	r.now = w.From
	r.acknowledge()
	r.ended(Done, before)
	r.expect(r.state.Mark() == 0 && len(before.Caller.(Signal)) == 1, "a write from before the window is after the mark, or is held")

	after := r.add(1)
	r.Flush()
	r.acknowledge()
	read := r.get()
	r.Flush()
	r.confirm()
	r.expect(r.state.Mark() == 5, "the log has mark %d", r.state.Mark())
	for _, req := range []*Request{after, read} {
		r.expect(req.Outcome == Done && len(req.Caller.(Signal)) == 0, "a reply with outcome %d was given before the window had closed", req.Outcome)
	}
	r.expect(r.Due() == w.Until && r.Kept(w) == 0, "the group is due at %v, and has kept the window in term %d", r.Due(), r.Kept(w))
	r.now = w.Until
	r.Flush()
	r.expect(len(after.Caller.(Signal))+len(read.Caller.(Signal)) == 2 && r.Kept(w) == r.term(), "the replies are still held, or the window was not kept")
}

func TestAWindowIsKeptOnlyIfNothingHasCrossedIt(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*rig, marks.Window)
		kept  bool
	}{
		"it comes late to an idle group": {func(r *rig, w marks.Window) { r.add(1); r.now = w.Until; r.Expect(w) }, true},
		"it comes after a write":         {func(r *rig, w marks.Window) { r.now = w.From; r.add(1); r.Expect(w) }, false},
		"its mark has come before it":    {func(r *rig, w marks.Window) { r.submit(marked("set k 1", w.Mark)); r.Expect(w) }, false},
		"the leader is deposed":          {func(r *rig, w marks.Window) { r.Expect(w); r.depose() }, false},
		"a new leader comes before it":   {func(r *rig, w marks.Window) { r.depose(); r.Expect(w); r.elect(); r.acknowledge() }, true},
		"a new leader comes in it":       {func(r *rig, w marks.Window) { r.depose(); r.Expect(w); r.now = w.From; r.elect(); r.acknowledge() }, false},
		"it comes late to a new leader":  {func(r *rig, w marks.Window) { r.depose(); r.now = w.From; r.elect(); r.acknowledge(); r.Expect(w) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			w := r.windowIn(5, time.Minute, time.Minute+time.Millisecond)
			c.story(r, w)
			r.now = max(r.now, w.Until)
			r.expect(r.Kept(w) != 0 == c.kept, "it is kept in term %d", r.Kept(w))
		})
	}
}

func TestTheNextWindowDoesNotPutOffAMarkThatIsDue(t *testing.T) {
	r := newRig(t, false)
	r.Expect(r.windowIn(5, time.Millisecond, 2*time.Millisecond))
	r.now += 3 * time.Millisecond
	r.Expect(r.windowIn(6, time.Second, time.Second))
	r.add(1)
	r.Flush()
	r.acknowledge()
	r.expect(r.state.Mark() == 5, "the write is after mark %d", r.state.Mark())
}

func TestAWindowKeepsNoReplyPastItsDeadline(t *testing.T) {
	r := newRig(t, false)
	w := r.windowIn(5, time.Millisecond, Deadline+time.Second)
	r.Expect(w)
	r.now = w.From
	req := r.add(1)
	r.Flush()
	r.acknowledge()
	r.now = w.Until
	r.expect(len(req.Caller.(Signal)) == 1 && r.Kept(w) == 0, "the reply is held, or the window counts as kept")
}

// B3842.
func TestAMessageThatLeavesInAWindowGivesItUp(t *testing.T) {
	for commitsAfter, kept := range map[time.Duration]bool{15 * time.Millisecond: false, 20 * time.Millisecond: true} {
		r := newRig(t, false)
		w, began := r.windowIn(5, 10*time.Millisecond, 20*time.Millisecond), r.now
		r.Expect(w)
		r.now = w.From
		r.submit(batchOf("spublish k sold"))
		r.Flush()
		r.now = began + commitsAfter
		r.acknowledge()
		r.now = w.Until
		r.expect(len(r.notices) == 1 && r.Kept(w) != 0 == kept, "with %d messages after %v, it is kept in term %d", len(r.notices), commitsAfter, r.Kept(w))
	}
}
