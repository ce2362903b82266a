package sim

import (
	"strconv"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
)

func TestRandomRunsWithSubscribers(t *testing.T) {
	t.Parallel()
	playShare(t, 50, []string{
		"message delivered", "subscriber left", "subscriber closed", "subscriber caught up", "subscriber waited out an outage to leave",
		"listener lost a connection", "listener lost reach of a node", "slots handed over",
	}, (*simulation).startPublishing)
}

// A broadcast is a cluster of three with one subscriber, which has joined one channel.
type broadcast struct {
	*simulation
	*subscriber
	channel *channel
	topic   pubsub.Topic
	leader  *machine
}

func playBroadcast(t *testing.T, script func(broadcast)) { playBroadcastIn(t, 2, script) }

func playBroadcastIn(t *testing.T, groups int, script func(broadcast)) {
	t.Parallel()
	for seed := *first; seed < *first+5; seed++ {
		s := newSimulation(newDice(seed), settings{nodes: 3, groups: groups, logBytes: 64 << 10, hop: ms, sync: ms, drift: 0.001}, audience())
		err := s.play(func() {
			s.found(s.spreadGroups())
			s.setUpPublishing()
			s.roaming = roamingTags
			s.publishing.hasShortMemory = false
			b := broadcast{s, s.addAddress(5 * sec).addSubscriber(), s.publishing.channels[0], s.publishing.topics[0], nil}
			s.wait(sec)
			b.sell()
			b.leader = b.channel.hint
			b.join(0, b.topic)
			b.awaitChange()
			script(b)
		})
		if err != nil {
			t.Fatalf("with seed %d, %v", seed, err)
		}
	}
}

// sell publishes until a message has been acknowledged.
func (b broadcast) sell() {
	for range 100 {
		if m := b.publishOn(b.channel); b.within(600*ms, 100*µs, func() bool { return m.acknowledgedAt > 0 }) {
			b.wait(µs)
			return
		}
	}
	b.violated("the script is stuck, publishing in slot %d", placement.Slot([]byte(b.channel.name)))
}

func (b broadcast) leaveAndStay() {
	b.leave(b.topic)
	if b.awaitChange(); b.marks["subscriber closed"] > 0 {
		b.violated("a subscriber was closed for nothing")
	}
}

// B1650. The old leader answers the listener, and still believes that it leads.
func TestADeposedLeaderConfirmsNoUnsubscribe(t *testing.T) {
	playBroadcast(t, func(b broadcast) {
		b.leader.shunned = true
		b.split(b.leader)
		b.sell()
		b.after(sec, func() { b.reconnect(); b.leader.shunned = false })
		b.leaveAndStay()
	})
}

// B812. The message is published before the listener has noticed that its source is silent.
func TestANewSourceReplaysWhatWasMissed(t *testing.T) {
	playBroadcast(t, func(b broadcast) {
		b.address.unreached, b.address.goesRound = b.leader, true
		b.sell()
		b.leaveAndStay()
	})
}

// B1651. The follower that stands in hears of each commit late.
func TestAFollowerConfirmsNoUnsubscribe(t *testing.T) {
	playBroadcast(t, func(b broadcast) {
		b.address.unreached, b.address.goesRound = b.leader, true
		b.wait(2 * sec)
		for _, m := range b.allBut(b.leader) {
			b.link(b.leader, m).delay = 40 * ms
		}
		b.sell()
		b.leaveAndStay()
	})
}

// B1650. The message is published on the other side of a cut that lasts for longer than any command's deadline.
func TestAnUnsubscribeWaitsOutACut(t *testing.T) {
	playBroadcast(t, func(b broadcast) {
		b.address.unreached = b.leader
		b.sell()
		b.after(3*sec, func() { b.address.unreached = nil })
		b.leaveAndStay()
	})
}

// B1654.
func TestASubscriberThatHearsNothingOfItsGroupIsClosed(t *testing.T) {
	playBroadcast(t, func(b broadcast) {
		b.address.unreached = b.leader
		b.sell()
		if b.wait(4 * sec); b.marks["subscriber closed"] > 0 {
			b.violated("a subscriber was closed too soon")
		}
		if b.wait(2 * sec); b.subscriptionTo(b.topic) != nil {
			b.violated("a subscription went wrong: its subscriber is deaf, and still connected")
		}
	})
}

// B3019. Others keep subscribing in other groups while the leader changes, so the round that brings the replay has repeats too.
func TestNoMessageFallsBetweenThePartsOfARound(t *testing.T) {
	playBroadcastIn(t, 4, func(b broadcast) {
		var results []*channel
		for i := range 50 {
			results = append(results, &channel{name: "result " + strconv.Itoa(i), hint: b.leader})
		}
		busy := true
		b.every(2*ms, func() {
			if result := oneOf(b.dice, results...); busy {
				b.address.Change(&pubsub.Change{
					Subscriber: new(pubsub.Subscriber), Waited: 20 * ms, Done: func([]pubsub.Message, bool) {},
					Edits: []pubsub.Edit{{Topic: pubsub.Topic{Name: result.name}, To: 1}},
				})
				b.publishOn(result)
				b.publishOn(b.channel)
			}
		})
		for i := range 12 {
			b.edit(func(next *placement.Map) {
				next.Groups[next.GroupOf(b.topic.Slots().First)].Leader = b.machines[i%3].id
			})
			b.wait(2 * sec)
		}
		busy = false
		b.leaveAndStay()
	})
}
