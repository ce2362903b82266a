package engine

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// takesSeat is a script that looks at a hash in several ways, and takes a field of it if that is free. It says whether it has.
type takesSeat struct{ timedScript }

func (takesSeat) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	var items *reply.Cursor
	seat := string(e.Args[0])
	call := func(text string) (err error) {
		items, err = e.Call(bytes.Fields([]byte(text)))
		return err
	}
	if err := cmp.Or(call("hlen k"), call("hgetall k"), call("hscan k 0"), call("pttl k"), call("hexists k "+seat)); err != nil {
		return 0, err
	}
	won := 1 - items.Next().Int
	if won == 1 {
		if err := call("hset k " + seat + " mine"); err != nil {
			return 0, err
		}
	}
	return time.Microsecond, e.Return(reply.Item{Kind: reply.Int, Int: won})
}

func TestAttemptsOnOneKeyAreTriedSideBySideAndEachSeatIsWonOnce(t *testing.T) {
	const turns, each = 40, 200
	s := newSender()
	slot := command.New("get", "k").Slot
	for i := 0; !s.leads(slot); i++ {
		s.engine = s.members[i].engine
	}
	s.world = &threaded{World: s.engine.World}
	s.engine.World, s.engine.ParallelWorkMin = s.world, 1
	for turn := range turns {
		var requests []*group.Request
		for i := range each {
			req := &group.Request{Group: s.plan.GroupOf(slot), Batch: command.New("evalsha", "timed", "1", "k", string(rune('A'+i%(turn+1)))), Caller: s}
			if err := req.Attach(takesSeat{timedScript(time.Microsecond)}); err != nil {
				t.Fatal(err)
			}
			requests = append(requests, req)
		}
		s.engine.Submit(requests...)
		s.turns(10)
	}
	var won int64
	for _, req := range s.answered {
		if req.Outcome != group.Done {
			t.Fatalf("an attempt has the outcome %d", req.Outcome)
		}
		won += req.Reply.First().Int
	}
	if len(s.answered) != turns*each || won != turns || s.world.tasks < turns*trialParts/2 {
		t.Errorf("%d attempts were answered and %d won, by %d tasks", len(s.answered), won, s.world.tasks)
	}
}
