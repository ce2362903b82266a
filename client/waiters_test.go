package client

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

var topicA, topicB = resp.Topic{Kind: resp.Channel, Name: "a"}, resp.Topic{Kind: resp.Channel, Name: "b"}

// A listening is a Listener whose nodes the test plays.
type listening struct {
	*Listener
	got *notingRecipient
}

func newListening(t *testing.T) listening {
	got := new(notingRecipient)
	l := NewListener(t.Context(), nil, got)
	l.running = true
	return listening{l, got}
}

func placeAt(stamp uint64) resp.Place {
	return resp.Place{Reign: resp.Reign{Term: 1}, Stamp: stamp, Number: 1}
}

// findLeader gives the topic's slot a source, which answers at once.
func (l listening) findLeader(t resp.Topic, stamp uint64, recent ...resp.Message) *tap {
	slot, _ := slotOf(t)
	p := &tap{listener: l.Listener, node: new(node), topics: map[resp.Topic]struct{}{}, changes: map[resp.Topic]int{}}
	l.taps[p.node] = p
	l.adopt(p, slot, false, nil)
	l.answer(p, t, stamp, recent...)
	return p
}

// answer plays a round. The recent messages are repeated only if that is asked for.
func (l listening) answer(p *tap, t resp.Topic, stamp uint64, recent ...resp.Message) {
	slot, _ := slotOf(t)
	if p.missed == nil && p.repeats[t] == 0 {
		recent = nil
	}
	p.sent, p.missed, p.repeats = p.version, nil, nil
	l.pass(p, append(recent, resp.Extents{}.With(slot, placeAt(stamp)).As(resp.Progress)))
	p.confirm(p.sent, resp.Claim{}.With(slot, slot))
}

func messageOn(t resp.Topic, stamp uint64, text string) resp.Message {
	return resp.Message{Topic: t, Channel: t.Name, Payload: text, Place: placeAt(stamp)}
}

// B1120.
func TestNoMessageIsKeptFromAConfirmedSubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, confirmed := newListening(t), false
		p := l.findLeader(topicA, 1)
		l.Set(map[resp.Topic]int{topicA: 1, topicB: 1}, 0, func() {})
		l.Set(map[resp.Topic]int{topicA: 2}, 0, func() { confirmed = true })
		l.answer(p, topicA, 1)
		l.pass(p, []resp.Message{messageOn(topicA, 2, strings.Repeat("x", heldBytesMax))})
		if confirmed && len(l.got.messages) == 0 {
			t.Error("it is confirmed, and has missed a message")
		}
		if l.findLeader(topicB, 1); !confirmed {
			t.Error("it was never confirmed")
		}
	})
}

// B1122.
func TestEachEarlySubscriptionEndsWhenItsOwnLeaderKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, all := newListening(t), resp.Topic{Kind: resp.Pattern, Name: "*"}
		l.Set(map[resp.Topic]int{topicA: 1, topicB: 1, all: 1}, 0, func() {})
		time.Sleep(2 * setWaitMax)
		l.release()
		l.findLeader(topicA, 1)
		if got := l.got.topics; len(got) != 2 || slices.Contains(got, topicB) {
			t.Errorf("it has interrupted %v", got)
		}
	})
}

// B1121 and B1126.
func TestASlowSubscriptionGetsWhatWasPublishedSinceItWasAskedFor(t *testing.T) {
	for _, hadTap := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := newListening(t)
			var p *tap
			if hadTap {
				p = l.findLeader(topicA, 1)
			}
			l.Set(map[resp.Topic]int{topicA: 1}, time.Second/2, func() { l.got.messages = nil })
			if time.Sleep(time.Second / 2); hadTap {
				l.answer(p, topicA, 4)
			} else {
				p = l.findLeader(topicA, 4)
			}
			recent := []resp.Message{messageOn(topicA, 2, "older"), messageOn(topicA, 3, "missed"), messageOn(topicA, 5, "heard")}
			l.pass(p, slices.Clone(recent[2:]))
			for i, age := range []time.Duration{1001, 999, 0} {
				recent[i].Replayed, recent[i].Age = true, age*time.Millisecond
			}
			l.answer(p, topicA, 6, recent...)
			if got := l.got.messages; len(got) != 2 || got[0].Payload != "missed" || got[1].Payload != "heard" || got[0].Replayed || len(l.got.topics) > 0 {
				t.Errorf("it delivered %v, and interrupted %v", got, l.got.topics)
			}
		})
	}
}

// B1210.
func TestASubscriberThatComesBackGetsNothingTwice(t *testing.T) {
	for _, others := range []int{0, endingsMax} {
		synctest.Test(t, func(t *testing.T) {
			l := newListening(t)
			p := l.findLeader(topicA, 1)
			recent := []resp.Message{messageOn(topicA, 2, "heard"), messageOn(topicA, 3, "missed")}
			l.Set(map[resp.Topic]int{topicA: 1}, 0, func() {})
			l.answer(p, topicA, 1)
			l.Set(map[resp.Topic]int{topicA: 0}, 0, func() {})
			l.pass(p, slices.Clone(recent[:1]))
			l.answer(p, topicA, 2)
			for i := range others {
				l.noteEnding(resp.Topic{Name: strconv.Itoa(i)})
			}
			l.Set(map[resp.Topic]int{topicA: 1}, time.Second, func() {})
			l.answer(p, topicA, 3)
			recent[0].Replayed, recent[1].Replayed = true, true
			l.answer(p, topicA, 3, recent...)
			if got := l.got.messages; len(got) != 2 || got[1].Payload != "missed" {
				t.Errorf("it delivered %v", got)
			}
		})
	}
}

// B1212. The repeat is ahead of the leader's last word on its progress.
func TestARepeatedMessageIsNotRepeatedForTheNextSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newListening(t)
		p := l.findLeader(topicA, 1)
		missed := messageOn(topicA, 2, "missed")
		missed.Replayed = true
		for range 2 {
			l.Set(map[resp.Topic]int{topicA: 1}, time.Second, func() {})
			l.answer(p, topicA, 1)
			l.answer(p, topicA, 1, missed)
			l.Set(map[resp.Topic]int{topicA: 0}, 0, func() {})
			l.answer(p, topicA, 1)
		}
		if got := l.got.messages; len(got) != 1 {
			t.Errorf("it delivered %v", got)
		}
	})
}

// B1211.
func TestASlowSubscriptionAsksOnlyForItsOwnMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newListening(t)
		p := l.findLeader(topicA, 1)
		l.Set(map[resp.Topic]int{topicA: 1}, time.Second, func() {})
		l.answer(p, topicA, 1)
		clear(p.changes)
		want := resp.AppendCommand(resp.AppendCommand(nil, resp.Listen), resp.Listen, resp.Repeat, strconv.Itoa(int(resp.Channel)), "a", "1000000000")
		if got, _ := p.nextRound(new(time.Time)); !slices.Equal(got, want) {
			t.Errorf("it sent %.100q", got)
		}
	})
}

func TestASlowSubscriptionEndsIfItsLeaderCannotRepeatAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newListening(t)
		p := l.findLeader(topicA, 1)
		l.Set(map[resp.Topic]int{topicA: 1}, time.Second, func() {})
		l.answer(p, topicA, 1)
		l.answer(p, topicA, 1, resp.Message{Topic: topicA, Channel: topicA.Name, Replayed: true})
		if len(l.got.topics) != 1 || len(l.got.messages) > 0 {
			t.Errorf("it delivered %v, and interrupted %v", l.got.messages, l.got.topics)
		}
	})
}

func TestASlowSubscriptionCatchesUpThoughItsChannelHasAnother(t *testing.T) {
	known.Bug(t, 1411, "asked for nothing")
	synctest.Test(t, func(t *testing.T) {
		l := newListening(t)
		p := l.findLeader(topicA, 1)
		l.Set(map[resp.Topic]int{topicA: 1}, 0, func() {})
		l.answer(p, topicA, 1)
		l.Set(map[resp.Topic]int{topicA: 2}, time.Second, func() {})
		if l.answer(p, topicA, 2); p.repeats[topicA] == 0 {
			t.Error("it asked for nothing to be repeated")
		}
	})
}

// B1600.
func TestATopicIsDrainedOnlyOnceItsNewLeaderHasRepeatedItsMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, heard := newListening(t), -1
		old := l.findLeader(topicA, 1)
		l.Set(map[resp.Topic]int{topicA: 1}, 0, func() {})
		l.answer(old, topicA, 1)
		l.Drain([]resp.Topic{topicA}, func() { heard = len(l.got.messages) })
		old.retire()
		l.release()
		missed := messageOn(topicA, 2, "sold")
		missed.Replayed = true
		if l.findLeader(topicA, 2, missed); heard != 1 {
			t.Errorf("it was drained after %d messages", heard)
		}
	})
}

// B1414. One that leaves gets its topic's messages until that is confirmed, which here waits for another topic's leader.
func TestASubscriberThatIsLeavingGetsNothingTwice(t *testing.T) {
	for _, hearsLate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l, m := newListening(t), messageOn(topicA, 2, "heard")
			p, paused := l.findLeader(topicA, 1), l.findLeader(topicB, 1)
			l.Set(map[resp.Topic]int{topicA: 1, topicB: 1}, 0, func() {})
			l.answer(p, topicA, 1)
			l.answer(paused, topicB, 1)
			steps := []func(){func() { l.pass(p, []resp.Message{m}) }, func() { l.Set(map[resp.Topic]int{topicA: 0, topicB: 0}, 0, func() {}) }}
			if hearsLate {
				slices.Reverse(steps)
			}
			steps[0]()
			steps[1]()
			l.Set(map[resp.Topic]int{topicA: 1}, time.Second, func() {})
			l.answer(p, topicA, 2)
			m.Replayed = true
			if l.answer(p, topicA, 2, m); len(l.got.messages) != 1 {
				t.Errorf("it delivered %v", l.got.messages)
			}
		})
	}
}
