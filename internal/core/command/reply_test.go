package command

import (
	"bytes"
	"testing"
	"time"
)

func TestBudgetChangesOnlyTheReply(t *testing.T) {
	const now = 1_800_000_000_000
	large := bytes.Repeat([]byte{'v'}, 2*FreeReplyBytes)
	set := Command{Verb: Set, Keys: keys("k"), Values: [][]byte{large}, Previous: true}
	take := Command{Verb: Delete, Keys: keys("k"), Previous: true, Token: tokenAt(now, 1)}
	generous, mean, follower := newLeader(), newLeader(), newLeader()
	for _, s := range []*leader{generous, mean, follower} {
		s.Advance(stamp{Log: time.Second, Wall: now, Agreed: now})
	}
	var whole Reply
	cut := Reply{Budget: noBudget{}}
	for i, step := range []struct {
		Command
		withheld bool
	}{{set, false}, {set, true}, {take, true}, {take, true}} {
		op := step.Append(nil)
		generous.Apply(op, &whole)
		mean.Apply(op, &cut)
		follower.Apply(op, nil)
		if cut.Withheld != step.withheld || cut.Int != whole.Int || mean.Digest() != generous.Digest() || follower.Digest() != generous.Digest() {
			t.Errorf("step %d: the reply is %+v, or the replicas differ", i, cut)
		}
	}
	follower.Apply(take.Append(nil), &whole)
	if value, _ := whole.Value(0); !bytes.Equal(value, large) {
		t.Error("a follower did not remember the reply")
	}
}
