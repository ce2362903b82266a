package pubsub

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// B1120.
func TestNoMessageIsKeptFromAConfirmedSubscriber(t *testing.T) {
	r := newRig(t)
	p := r.findLeader(topicA, 1)
	first, second := r.join(0, topicA, topicB), r.joinAsAnother(0, topicA)
	r.answer(p, topicA, 1)
	r.answer(p, topicA, 1)
	r.publish(p, messageOn(topicA, 2, strings.Repeat("x", heldBytesMax)))
	if !second.done || len(r.delivered) != 1 {
		t.Errorf("the second is confirmed: %v, and %d messages were delivered", second.done, len(r.delivered))
	}
	if r.findLeader(topicB, 1); !first.done || r.heldBytes != 0 {
		t.Errorf("the first is confirmed: %v, and %d bytes are held", first.done, r.heldBytes)
	}
}

// B1122.
func TestEachEarlySubscriptionEndsWhenItsOwnLeaderKnows(t *testing.T) {
	r := newRig(t)
	joined := r.join(0, topicA, topicB, Topic{Pattern, "*"})
	r.now += 2 * ConfirmWithin
	r.Tick()
	r.expectMissed(joined)
	if r.findLeader(topicA, 1); len(r.interrupted) != 2 || slices.Contains(r.interrupted, topicB) {
		t.Errorf("it has interrupted %v", r.interrupted)
	}
}

// B1121 and B1126. With another subscriber, B1411.
func TestASlowSubscriptionGetsWhatWasPublishedSinceItWasAskedFor(t *testing.T) {
	for _, had := range []string{"nothing", "a tap", "another subscriber"} {
		r := newRig(t)
		var p *Tap
		if had != "nothing" {
			p = r.findLeader(topicA, 1)
		}
		if had == "another subscriber" {
			r.joinAsAnother(0, topicA)
			r.answer(p, topicA, 1)
		}
		joined := r.join(time.Second/2, topicA)
		if r.now += time.Second / 2; p != nil {
			r.answer(p, topicA, 4)
		} else {
			p = r.findLeader(topicA, 4)
		}
		recent := []Message{messageOn(topicA, 2, "older"), messageOn(topicA, 3, "missed"), messageOn(topicA, 5, "heard")}
		r.publish(p, recent[2])
		for i, age := range []time.Duration{1001, 999, 0} {
			recent[i].Age = age * time.Millisecond
		}
		r.answer(p, topicA, 6, recent...)
		if r.expectMissed(joined, "missed", "heard"); len(r.delivered) != 1 {
			t.Errorf("with %s, the others got %v", had, r.delivered)
		}
	}
}

// B1210 and B1414. A message that comes while its leaving is being confirmed does not reach it then.
func TestASubscriberThatComesBackGetsNothingTwice(t *testing.T) {
	for _, others := range []int{0, endingsMax} {
		for _, hearsLate := range []bool{false, true} {
			r := newRig(t)
			p := r.findLeader(topicA, 1)
			heard, missed := messageOn(topicA, 2, "heard"), messageOn(topicA, 3, "missed")
			r.join(0, topicA)
			r.answer(p, topicA, 1)
			want := []string{"missed"}
			if !hearsLate {
				r.publish(p, heard)
			}
			if left := r.drop(topicA); !left.left || left.done {
				t.Fatalf("before its hub knows, it is %+v", *left)
			}
			if hearsLate {
				r.publish(p, heard)
				want = []string{"heard", "missed"}
			}
			r.answer(p, topicA, 2)
			for i := range others {
				r.noteEnding(&r.subscriber, &topic{Topic: Topic{Name: strconv.Itoa(i)}})
			}
			joined := r.join(time.Second, topicA)
			r.answer(p, topicA, 3)
			r.answer(p, topicA, 3, heard, missed)
			r.expectMissed(joined, want...)
		}
	}
}

// B1212.
func TestARepeatedMessageIsNotRepeatedForTheNextSubscription(t *testing.T) {
	r := newRig(t)
	p := r.findLeader(topicA, 1)
	for _, want := range [][]string{{"missed"}, nil} {
		joined := r.join(time.Second, topicA)
		r.answer(p, topicA, 1)
		r.answer(p, topicA, 2, messageOn(topicA, 2, "missed"))
		r.expectMissed(joined, want...)
		r.drop(topicA)
		r.answer(p, topicA, 2)
	}
}

// B1211.
func TestASlowSubscriptionAsksOnlyForItsOwnMessages(t *testing.T) {
	r := newRig(t)
	p := r.findLeader(topicA, 1)
	r.join(time.Second, topicA)
	r.answer(p, topicA, 1)
	if got := r.rounds[p]; got.Replay != nil || got.Counts != nil || !slices.Equal(got.Repeats, []Repeat{{topicA, time.Second}}) {
		t.Errorf("it sent %+v", got)
	}
}

// B1411. Only that subscriber has missed anything.
func TestASlowSubscriptionEndsIfItsLeaderCannotRepeatAll(t *testing.T) {
	r := newRig(t)
	p := r.findLeader(topicA, 1)
	joined := r.join(time.Second, topicA)
	r.answer(p, topicA, 1)
	r.answer(p, topicA, 1, Message{Topic: topicA, Channel: topicA.Name})
	if !joined.lost || len(joined.missed)+len(r.delivered)+len(r.interrupted) > 0 {
		t.Errorf("it is %+v, delivered %v, and interrupted %v", *joined, r.delivered, r.interrupted)
	}
}
