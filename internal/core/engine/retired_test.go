package engine

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A penPal is one of two nodes, and has the only replica of the group with its number.
type penPal struct {
	shelf
	frames [][]byte
}

func (p *penPal) Send(_ placement.NodeID, frame []byte) {
	p.frames = append(p.frames, bytes.Clone(frame))
}
func (*penPal) Hangup(placement.NodeID)    {}
func (*penPal) Reconnect(placement.NodeID) {}

func (p *penPal) turn(from *penPal) {
	p.engine.Begin(Time{Monotonic: p.engine.now.Monotonic + 5*time.Millisecond})
	for _, frame := range from.frames {
		_ = p.engine.Receive(from.engine.Self, frame)
	}
	from.frames = nil
	p.sync(p.appended)
}

// Group 1 is left with a loan if it is the lender, and with an outcome if it is the home.
func TestNoLedgerWaitsForARetiredGroup(t *testing.T) {
	for _, keys := range [][2]string{{"a", "b"}, {"b", "a"}} {
		on := func(id placement.NodeID) placement.Group {
			return placement.Group{Members: []placement.NodeID{id}, Leader: id, Epoch: 1}
		}
		m := &placement.Map{Version: 1, Nodes: []placement.Node{{ID: 1}, {ID: 2}}, Groups: []placement.Group{on(1), on(1), on(2)}, Slots: placement.EvenSlots(2)}
		one, two := new(penPal), new(penPal)
		for i, p := range []*penPal{one, two} {
			p.engine = New(Config{
				Self: placement.NodeID(i + 1), World: p, Map: m, Found: true, LogBytesMin: 1 << 20, Random: func() uint64 { return 1 }, Log: slog.New(slog.DiscardHandler),
			}, Time{})
		}
		until := func(what string, holds func() bool, turn func()) {
			for turns := 0; !holds(); turns++ {
				if turn(); turns == 2000 {
					t.Fatalf("with keys %v, %s never came", keys, what)
				}
			}
		}
		both := func() { two.turn(one); one.turn(two) }
		until("leaders", func() bool { return one.engine.Group(1).Reigns() && two.engine.Group(2).Reigns() }, both)

		req := &group.Request{Batch: command.New("mset", keys[0], "1", keys[1], "1"), Caller: make(group.Signal, 1)}
		req.Group = m.GroupOf(req.Slot)
		[]*penPal{one, two}[req.Group-1].engine.Submit(req)
		state := one.engine.Group(1).State()
		until("an item in the ledger", func() bool { return state.LedgerLen() > 0 }, both)

		m = m.Next()
		m.Groups[2] = placement.Group{State: placement.Retired}
		one.engine.SetMap(m)
		until("an empty ledger", func() bool { return state.LedgerLen() == 0 }, func() { one.turn(new(penPal)) })
	}
}

func TestARetiredGroupThatHasKeysIsSparedUntilItsSlotsAreKnownToLive(t *testing.T) {
	here := placement.Group{Members: []placement.NodeID{1}, Leader: 1, Epoch: 1}
	m := &placement.Map{Version: 1, Nodes: []placement.Node{{ID: 1}}, Groups: []placement.Group{here, here, here}, Slots: placement.EvenSlots(2)}
	p := new(penPal)
	p.engine = New(Config{
		Self: 1, World: p, Map: m, Found: true, SparesRetired: true, LogBytesMin: 1 << 20, Random: func() uint64 { return 1 }, Log: slog.New(slog.DiscardHandler),
	}, Time{})
	runAWhile := func() {
		for range 500 {
			p.turn(new(penPal))
		}
	}
	runAWhile()
	p.engine.Submit(&group.Request{Group: 2, Batch: command.New("set", "a", "sold"), Caller: make(group.Signal, 1)})
	runAWhile()

	m = m.Next()
	m.Groups[1], m.Groups[2] = placement.Group{State: placement.Retired}, placement.Group{State: placement.Retired}
	p.engine.SetMap(m)
	if runAWhile(); p.engine.Group(1) != nil || p.engine.Group(2) == nil {
		t.Fatalf("of an empty group and one with a key, it has %+v", p.engine.Status().Groups)
	}
	p.engine.SparesRetired = false
	if runAWhile(); p.engine.Group(2) != nil {
		t.Error("it is kept for ever")
	}
}
