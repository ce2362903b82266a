package group

import (
	"bytes"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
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
