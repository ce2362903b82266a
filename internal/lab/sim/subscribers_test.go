package sim

import (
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

func playBroadcast(t *testing.T, script func(broadcast)) {
	t.Parallel()
	for seed := *first; seed < *first+5; seed++ {
		s := newSimulation(newDice(seed), settings{nodes: 3, groups: 2, logBytes: 64 << 10, hop: ms, sync: ms, drift: 0.001}, audience())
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
