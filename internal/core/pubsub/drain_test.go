package pubsub

import (
	"slices"
	"testing"
	"time"
)

func subscribed(t *testing.T, at Node) (*rig, *Tap) {
	r := newRig(t)
	r.join(0, topicA)
	return r, r.findAt(at, topicA, 1)
}

// B1600, B1650 and B1651. The old source goes on answering and claiming the slot, however long that takes.
func TestATopicIsDrainedOnlyOnceItHasBeenHeardToItsEnd(t *testing.T) {
	r, old := subscribed(t, Node{Addr: "old"})
	left := r.leave(topicA)
	r.tellEnd(topicA, 2)
	for range 10 {
		r.now += time.Minute
		r.Tick()
		r.answer(old, topicA, 1)
	}
	if r.Lose(old); left.done {
		t.Fatal("it was confirmed on its source's word")
	}
	p := r.findLeader(topicA, 2, messageOn(topicA, 2, "sold"))
	if r.answer(p, topicA, 2); !left.done || left.delivered != 1 {
		t.Errorf("it is %+v", *left)
	}
}

func TestAQuestionThatFailsIsAskedAgainAtTheNextTick(t *testing.T) {
	r, p := subscribed(t, Node{Addr: "leader"})
	left := r.leave(topicA)
	r.questions[0](Extent{}, false)
	r.questions = nil
	if r.answer(p, topicA, 1); left.done || len(r.questions) > 0 {
		t.Fatalf("it is %+v, and has asked %d times more", *left, len(r.questions))
	}
	r.Tick()
	r.tellEnd(topicA, 1)
	r.answer(p, topicA, 1)
	if r.answer(p, topicA, 1); !left.done {
		t.Error("it still waits")
	}
}

func TestAPlainAddressIsAskedToDrainOnceTheGroupHasAnswered(t *testing.T) {
	r, p := subscribed(t, Node{Addr: "plain", Plain: true})
	left := r.leave(topicA)
	if len(r.rounds) > 0 {
		t.Fatalf("it would hold up the tap through an outage, with %+v", r.rounds[p])
	}
	if r.tellEnd(topicA, 2); !slices.Equal(r.rounds[p].Drains, []Count{{topicA, 1}}) {
		t.Fatalf("it sent %+v", r.rounds[p])
	}
	r.answer(p, topicA, 0)
	if r.answer(p, topicA, 0); !left.done {
		t.Error("it still waits")
	}
}

func TestAnAbandonedDrainLeavesNothingBehind(t *testing.T) {
	r, p := subscribed(t, Node{Addr: "leader"})
	r.Lose(p)
	left := r.leave(topicA)
	r.Abandon(left.Change)
	if r.tellEnd(topicA, 1); !left.done || r.Tick() || len(r.drains) > 0 {
		t.Errorf("it is %+v, and %d topics are left", *left, len(r.topics))
	}
}
