package pubsub

import (
	"runtime"
	"strconv"
	"testing"
	"time"
)

func TestASourceTakesNoMessageTwiceOrOutOfOrder(t *testing.T) {
	old, next := new(Tap), new(Tap)
	at := func(handoff, term, stamp uint64) Place { return Place{handoff, term, stamp, 1} }
	s := source{tap: next, version: 7, heard: at(1, 5, 1), before: at(1, 5, 1), reached: []Topic{topicA}}
	for _, step := range []struct {
		what            string
		from            *Tap
		sent, confirmed uint64
		place           Place
		replayed, taken bool
	}{
		{"a late one of the old leader", old, 9, 9, at(1, 5, 2), false, false},
		{"one that is about to be replayed", next, 7, 6, at(1, 6, 2), false, false},
		{"a replay that an earlier round asked for", next, 6, 5, at(1, 6, 2), true, false},
		{"a replay of the last that it has had", next, 7, 6, at(1, 5, 1), true, false},
		{"a replay from before the slot moved", next, 7, 6, at(0, 9, 9), true, false},
		{"a replay of the new term", next, 7, 6, at(1, 6, 2), true, true},
		{"another such replay", next, 7, 6, at(1, 6, 3), true, true},
		{"a replay after the round", next, 8, 7, at(1, 6, 4), true, false},
		{"a new one", next, 8, 7, at(1, 6, 4), false, true},
		{"one of the slot's next group", next, 8, 7, at(2, 1, 1), false, true},
		{"a late one of its last group", next, 8, 7, at(1, 6, 5), false, false},
	} {
		step.from.sent, step.from.confirmed = step.sent, step.confirmed
		if s.accepts(step.from, &Message{Topic: topicA, Place: step.place, Replayed: step.replayed}) != step.taken {
			t.Errorf("%s should be taken: %v", step.what, step.taken)
		}
	}
}

// B812.
func TestAListenerInterruptsOnlyForWhatItMayHaveMissed(t *testing.T) {
	slot := slotOf(topicA)
	at := func(term, stamp uint64) Place { return Place{Term: term, Stamp: stamp, Number: 1} }
	for _, c := range []struct {
		what        string
		m           Message
		interrupted bool
	}{
		{"a gap that it has heard past", Extents{}.With(slot, at(5, 100)).As(Gap), false},
		{"a later gap", Extents{}.With(slot, at(5, 101)).As(Gap), true},
		{"another slot's gap", Extents{}.With(slot+1, at(6, 200)).As(Gap), false},
		{"the progress of a leader that has lost entries", Extents{}.With(slot, at(4, 50)).As(Progress), true},
	} {
		r, p := newRig(t), &Tap{claim: Claim{}.With(slot, slot), progress: Extents{}.With(slot, at(6, 300))}
		r.count(topicA, 1)
		r.sources[slot] = source{tap: p, heard: at(5, 100), before: at(5, 100), assured: true}
		r.publish(p, c.m)
		for range behindRoundsMax {
			r.noteProgress(p)
		}
		if len(r.interrupted) > 0 != c.interrupted {
			t.Errorf("%s interrupted %v", c.what, r.interrupted)
		}
	}
}

// B812 and B1024.
func TestASubscriptionThatMeetsAFailoverGetsWhatTheNewLeaderHadFirst(t *testing.T) {
	r := newRig(t)
	r.Lose(r.findLeader(topicA, 1))
	joined := r.join(0, topicA)
	r.findLeader(topicA, 2, messageOn(topicA, 2, "sold"))
	r.expectMissed(joined, "sold")
}

// B1025.
func TestAFollowerStandsInForALeaderThatIsOutOfReach(t *testing.T) {
	r := newRig(t)
	follower := r.findLeader(topicB, 1)
	r.answer(follower, topicA, 1)
	r.join(0, topicA)
	r.Lose(r.findLeader(topicA, 1))
	p := r.findAt(Node{Addr: "round", Plain: true, WayRound: true}, topicA, 2, messageOn(topicA, 2, "sold"))
	if p != follower || len(r.delivered) != 1 || len(r.interrupted) > 0 {
		t.Errorf("it went on at %s, delivered %v, and interrupted %v", p.Addr, r.delivered, r.interrupted)
	}
}

// B2030.
func TestAStandInIsSoughtHoweverLongTheLeaderHasBeenSilent(t *testing.T) {
	round := Node{Addr: "round", Plain: true, WayRound: true}
	r := newRig(t)
	leader := r.findLeader(topicA, 1)
	r.join(0, topicA)
	r.answer(leader, topicA, 1)
	r.Lose(leader)
	r.now += failoverMax
	if r.probed(slotOf(topicA), round); r.sources[slotOf(topicA)].tap.Plain {
		t.Fatal("it went round before any follower could answer")
	}
	r.now += searchMin
	if r.probed(slotOf(topicA), round); !r.sources[slotOf(topicA)].tap.Plain {
		t.Error("it waits for a follower for ever")
	}
}

// B2030. A node that is stopping answers probes on its old connections, and takes no new ones.
func TestALeaderThatRefusesATapEndsNoSubscriptionAtOnce(t *testing.T) {
	r := newRig(t)
	leader := r.findLeader(topicA, 1)
	r.join(0, topicA)
	r.answer(leader, topicA, 1)
	refuse := func() {
		r.Lose(r.sources[slotOf(topicA)].tap)
		r.probed(slotOf(topicA), leader.Node)
	}
	refuse()
	if refuse(); len(r.interrupted) > 0 {
		t.Fatal("the subscriber was closed at once")
	}
	r.now += searchMin
	if refuse(); len(r.interrupted) == 0 {
		t.Error("the subscriber waits for ever")
	}
}

// B799, B1024, B1025 and B1125.
func TestWhereSubscriptionsMayGoOn(t *testing.T) {
	const now = time.Hour
	leader := Node{Addr: "leader"}
	for what, c := range map[string]struct {
		old source
		may bool
	}{
		"another node":                           {source{tap: &Tap{Node: Node{Addr: "other"}}}, true},
		"the same node, which told its progress": {source{tap: &Tap{Node: leader}, assured: true}, true},
		"the same node, which told none":         {source{tap: &Tap{Node: leader}}, false},
		"the same node, which never took them":   {source{tap: &Tap{Node: leader}, version: 1, assured: true}, false},
		"the same node, which hung up on them":   {source{tap: &Tap{Node: leader, confirmed: 1, confirmedAt: now}, version: 2, assured: true}, false},
		"the same node, which had been silent":   {source{tap: &Tap{Node: leader, confirmed: 1, confirmedAt: now - tapSilenceMax}, version: 2, assured: true}, true},
		"a plain address, which can replay none": {source{tap: &Tap{Node: Node{Addr: "plain", Plain: true}}}, false},
	} {
		if c.old.mayPassTo(&Tap{Node: leader}, now) != c.may {
			t.Errorf("after %s, they should go on: %v", what, c.may)
		}
	}
}

func TestAListenerKeepsNoMemoryForEndedSubscriptions(t *testing.T) {
	liveBytes := func() int {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	r, before := newRig(t), liveBytes()
	for tag := range 40 {
		for kept, more := range []int{1, -1} {
			for i := kept; i < 8000; i++ {
				r.count(Topic{Name: "{" + strconv.Itoa(tag) + "}" + strconv.Itoa(i)}, more)
			}
		}
	}
	if grown := liveBytes() - before; grown > 4<<20 {
		t.Errorf("40 topics keep %d MiB", grown>>20)
	}
	runtime.KeepAlive(r)
}
