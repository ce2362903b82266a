package kv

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
	generous, mean, follower := New(), New(), New()
	for _, s := range []*State{generous, mean, follower} {
		s.Advance(Stamp{Log: time.Second, Wall: now, Agreed: now})
	}
	var whole Reply
	cut := Reply{Budget: noBudget{}}
	for i, step := range []struct {
		Command
		withheld bool
	}{{set, false}, {set, true}, {take, false}, {take, true}} {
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

// A remembered reply is outside every Budget, and a few bytes of request can ask for a whole value.
func TestOneEntryCannotRememberGigabytes(t *testing.T) {
	s := New()
	s.Advance(Stamp{Agreed: today})
	s.Apply((&Command{Verb: Set, Keys: keys("k"), Values: [][]byte{make([]byte, 1<<20)}}).Append(nil), nil)
	var r Reply
	swap := func(serial uint64, condition Condition) {
		c := Command{Verb: Set, Keys: keys("k"), Values: keys("v"), If: condition, Previous: true, Token: tokenAt(today, serial)}
		s.Apply(c.Append(nil), &r)
	}
	for serial := range uint64(100) {
		swap(serial, IfAbsent)
	}
	if s.Size() > 8<<20 {
		t.Fatalf("the state has grown to %d MiB", s.Size()>>20)
	}
	if swap(0, IfAbsent); r.Err != OK || r.Len() != 1 {
		t.Errorf("a repeat got %v", r.Err)
	}
	if swap(100, Always); r.Err != TooMuchToKeep {
		t.Errorf("a new token got %v", r.Err)
	}
	expect(t, s, Command{Verb: Length, Keys: keys("k")}, "1048576")
	s.Advance(Stamp{})
	swap(100, Always)
	expect(t, s, Command{Verb: Length, Keys: keys("k")}, "1")
}
