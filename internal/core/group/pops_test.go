package group

import (
	"testing"
	"time"
)

// settlePops is for pops that need a round, and then a commit.
func (r *rig) settlePops() {
	r.settle()
	r.settle()
}

// B1614. The majority is silent for longer than the pop's client waits, and then commits all that the leader has logged.
func TestAPopTakesNothingWhileTheMajorityIsSilent(t *testing.T) {
	for _, waits := range []bool{false, true} {
		r := newRig(t, false)
		var pop *Request
		if waits {
			pop = r.send("brpop k 0")
			r.pass(10 * time.Millisecond)
			r.send("rpush k a")
		} else {
			r.send("rpush k a")
			r.settle()
			r.pass(10 * time.Millisecond)
			pop = r.send("brpop k 0")
		}
		r.Flush()
		r.pass(Deadline)
		r.ended(Unavailable, pop)
		r.settle()
		next := r.send("brpop k 0")
		r.settlePops()
		r.got(next, "k a")
	}
}

func TestPopsThatWaitForARoundKeepTheirTurn(t *testing.T) {
	r := newRig(t, false)
	first, second := r.send("blpop k 0"), r.send("blpop k 0")
	r.pass(time.Second)
	r.send("rpush k a b c")
	late := r.send("lpop k")
	r.settlePops()
	r.got(first, "k a")
	r.got(second, "k b")
	r.got(late, "c")
}

func TestNoRoundIsNeededJustAfterACommitOrForAMove(t *testing.T) {
	r := newRig(t, false)
	r.send("rpush k a b")
	r.pass(time.Second)
	r.acknowledge()
	pop := r.send("blpop k 0")
	r.pass(time.Second)
	move := r.send("blmove k {k}2 left left 0")
	r.Flush()
	r.acknowledge()
	r.got(pop, "k a")
	r.got(move, "b")
}
