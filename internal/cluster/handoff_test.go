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
