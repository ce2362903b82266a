package cluster

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

func TestAStepIsNotSentOnAConnectionToAnotherNode(t *testing.T) {
	m, dialled := open(t, t.TempDir()), false
	m.view.Store(placement.NewView(foundWith(t, m.nonce), 1))
	m.config.Dial = func(context.Context, string) (net.Conn, error) {
		dialled = true
		return nil, errors.New("refused")
	}
	toOldLeader, frozen := net.Pipe()
	defer frozen.Close()
	c := courier{Member: m, ctx: t.Context(), lineTo: 2}
	go func() { // Node 2 answers once, so that the line stays open.
		if gossip.ReadFrame(frozen, new(sentStep), stepBytesMax) == nil {
			_ = gossip.WriteFrame(frozen, stepAnswer{}) // If that fails, so does the question.
		}
	}()
	dial := func(context.Context) (net.Conn, error) { return toOldLeader, nil }
	if err := c.line.Ask(t.Context(), dial, sentStep{}, new(stepAnswer), stepBytesMax); err != nil {
		t.Fatal(err)
	}
	if c.exchange(3, sentStep{}); !dialled {
		t.Error("a step for node 3 waited for node 2")
	}
}

// An agreeable store agrees to every step.
type agreeable struct{ Store }

func (agreeable) Submit(requests ...*group.Request) {
	for _, req := range requests {
		req.Reply.Int(int64(command.Agreed))
		req.Answer(group.Done, 0)
	}
}

// B1372.
func TestATakeIsAnsweredOnlyOnceItsNodeRoutesToTheTaker(t *testing.T) {
	m := open(t, t.TempDir())
	before := placement.NewView(foundWith(t, m.nonce), 1)
	h, after := placement.Handoff{SlotRange: before.Slots.Ranges()[0], To: 2, Version: before.Map.Version}, *before
	m.store, after.Slots = agreeable{}, before.Slots.After(h)
	m.view.Store(before)
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(300*time.Millisecond, func() { m.view.Store(&after) })
		if answer := m.takeStep(t.Context(), command.Step{Name: command.Take, Handoff: h}); answer.Verdict != command.Agreed || m.View() == before {
			t.Errorf("it answered %+v while it still sent clients to the giver", answer)
		}
	})
}

// B1581. Neither node runs its gossip.
func TestAStepBringsTheMapToANodeThatHasNotHeardOfItsHandoff(t *testing.T) {
	for level, informed := range map[format.Level]bool{format.Third: false, format.Spoken.Newest: true} {
		giver, taker := open(t, t.TempDir()), open(t, t.TempDir())
		old := foundWith(t, giver.nonce)
		old.Level = level
		plan := old.Next()
		giver.enter(Admission{Self: 5, Map: plan})
		leader := giver.View().Leaders[2]
		taker.enter(Admission{Self: leader, Map: old})
		near, far := net.Pipe()
		go taker.serveSteps(t.Context(), far)

		c := courier{Member: giver, ctx: t.Context(), lineTo: leader}
		step := command.Step{Name: command.Take, Handoff: placement.Handoff{To: 2, Version: plan.Version}}
		var refusal stepAnswer
		if err := c.line.Ask(t.Context(), func(context.Context) (net.Conn, error) { return near, nil }, sentStep{Step: step}, &refusal, stepBytesMax); err != nil || !refusal.Unheard {
			t.Fatalf("at level %d, the taker answered %+v: %v", level, refusal, err)
		}
		c.unheard = true
		if c.AskTaker(step); !c.unheard {
			t.Errorf("at level %d, the courier has not noted that the taker's view is old", level)
		}
		if has := taker.gossip.News().Map.Version == plan.Version; has != informed {
			t.Errorf("at level %d, whether the taker has the map is %v", level, has)
		}
	}
}
