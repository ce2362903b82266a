package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Deadlines are looked at only at ticks, so the last tick before the promised 2 s must answer.
func TestARequestIsAnsweredWithin2s(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.Flush()
	r.now += 2*time.Second - consensus.TickInterval
	r.tick()
	r.expect(write.Outcome == Uncertain, "it has no answer, and the next tick may be too late")
}

// The replica does not tick, so it has timed nothing (B110).
func TestALeaderThatKeepsARequestWaitingDoesNotSayThatItCommits(t *testing.T) {
	for name, submit := range map[string]func(*rig){
		"a write": func(r *rig) { r.add(1) },
		"a read":  func(r *rig) { r.get() },
		"one that has yet to run": func(r *rig) {
			r.waiting.push(&Request{deadline: r.now + Deadline})
		},
	} {
		r := newRig(t, false)
		r.stores = true
		submit(r)
		r.now += lateAfter - 1
		r.expect(r.Status().Margin.Commits, "%s is late too soon", name)
		r.now++
		r.expect(!r.Status().Margin.Commits, "%s is not late", name)
	}
}
