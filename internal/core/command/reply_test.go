package command

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/reply"
)

func TestBudgetChangesOnlyTheReply(t *testing.T) {
	const now = 1_800_000_000_000
	large := strings.Repeat("v", 2*reply.FreeBytes)
	set := cmd("set", "k", large, "get")
	take := once(tokenAt(now, 1), cmd("getdel", "k"))
	generous, mean, follower := newLeader(), newLeader(), newLeader()
	for _, s := range []*leader{generous, mean, follower} {
		s.Advance(stamp{Log: time.Second, Wall: now, Agreed: now})
	}
	var whole Reply
	cut := Reply{Values: reply.Values{Budget: noBudget{}}}
	for i, step := range []struct {
		Batch
		withheld bool
	}{{set, false}, {set, true}, {take, true}, {take, true}} {
		op := step.Batch
		generous.Apply(op, &whole)
		mean.Apply(op, &cut)
		follower.Apply(op, nil)
		if cut.Withheld != step.withheld || mean.Digest() != generous.Digest() || follower.Digest() != generous.Digest() {
			t.Errorf("step %d: the reply is %+v, or the replicas differ", i, cut)
		}
	}
	follower.Apply(take, &whole)
	if string(whole.First().Bytes) != large {
		t.Error("a follower did not remember the reply")
	}
}
