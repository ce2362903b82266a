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

// An allowance is a Budget of so many bytes.
type allowance int

func (a *allowance) Spend(bytes int) bool {
	if bytes > int(*a) {
		return false
	}
	*a -= allowance(bytes)
	return true
}

func TestAReplyPaysForAllPastItsFreeBytesAndStopsAtTheFirstRefusal(t *testing.T) {
	budget := allowance(FreeReplyBytes)
	r := Reply{Budget: &budget}
	value := make([]byte, FreeReplyBytes/2-spanBytes)
	for _, b := range [][]byte{value, value, value, make([]byte, FreeReplyBytes), nil} {
		r.Add(b, true)
	}
	if r.Len() != 3 || !r.Withheld || budget != FreeReplyBytes/2 {
		t.Errorf("it took %d values, and left %d bytes", r.Len(), budget)
	}
	if r.Reset(); r.HeldBytes() > 0 {
		t.Errorf("it keeps %d bytes that nobody pays for", r.HeldBytes())
	}
	r.Add(value, true)
	r.Add(value, true)
	if r.Reset(); r.HeldBytes() == 0 {
		t.Error("it does not keep its free bytes")
	}
}
