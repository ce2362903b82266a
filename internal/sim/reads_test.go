package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/replica"
)

// Ways to get a stale read.

func inBothReadModes(t *testing.T, script func(c stage)) {
	t.Run("confirmed", func(t *testing.T) { scenario(t, five, script) })
	t.Run("leased", func(t *testing.T) { scenario(t, leased, script) })
}

// The Raft library's own lease fails this: it counts ticks, and a paused process gets none.
func TestDeposedLeaderPausedThreeSeconds(t *testing.T) {
	inBothReadModes(t, func(c stage) {
		c.set(c.n1, "old")
		c.n1.pause()
		c.split(c.n1)
		c.wait(3 * sec)
		c.set(c.elected(c.n2, c.n3, c.n4, c.n5), "new")
		c.keepReading(c.n1, sec)
		c.wait(50 * ms)
		c.n1.resume()
		c.wait(sec)
	})
}

func TestLeadersClockLoses500ms(t *testing.T) {
	inBothReadModes(t, func(c stage) {
		c.set(c.n1, "old")
		c.split(c.n1)
		c.n1.clock.setRate(c.now, 0)
		c.after(replica.DriftMax, func() { c.n1.clock.setRate(c.now, 1) })
		c.overtake(c.n1)
	})
}

func TestFollowersClocksGain500ms(t *testing.T) {
	inBothReadModes(t, func(c stage) {
		c.set(c.n1, "old")
		c.awaitMessage(kind(replica.Heartbeat))
		c.wait(5 * ms)
		c.split(c.n1)
		for _, m := range c.allBut(c.n1) {
			m.clock.reading += replica.DriftMax
			m.process.input(func() { m.process.engine.Lost(c.n1.id) })
		}
		c.overtake(c.n1)
	})
}

// overtake writes through the next leader as soon as there is one, while clients read from the old.
func (c stage) overtake(old *machine) {
	c.keepReading(old, 3*sec)
	c.set(c.elected(c.allBut(old)...), "new")
	c.wait(3 * sec)
}

// The library forgets whom it follows at a restart, and then votes at once (TiKV issue 15035).
func TestRestartedFollowersKeepTheirPromise(t *testing.T) {
	scenario(t, leased, func(c stage) {
		c.set(c.n1, "old")
		c.split(c.n1)
		c.wait(5 * ms)
		each((*machine).kill, c.allBut(c.n1)...)
		each((*machine).start, c.allBut(c.n1)...)
		c.overtake(c.n1)
	})
}

// The leader gives up on a hand-over, but the order to take over still arrives (etcd-io/raft issue 99).
func TestHandOverArrivesLate(t *testing.T) {
	inBothReadModes(t, func(c stage) {
		c.set(c.n1, "old")
		c.hold(kind(replica.TimeoutNow))
		c.move(c.n2, c.n1, c.n3, c.n4, c.n5)
		c.awaitMessage(kind(replica.TimeoutNow))
		c.wait(sec)
		c.split(c.n1)
		c.release()
		c.overtake(c.n1)
	})
}

// Replies to an earlier round must not confirm a later read (etcd issue 20418).
func TestConfirmationsArriveLate(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.hold(kind(replica.ConfirmReply))
		c.begin(c.n1, reading)
		c.wait(10 * ms)
		c.n1.pause()
		c.split(c.n1)
		c.set(c.elected(c.n2, c.n3, c.n4, c.n5), "new")
		c.begin(c.n1, reading)
		c.wait(10 * ms)
		c.n1.resume()
		c.wait(ms)
		c.release()
		c.wait(sec)
	})
}

// A new leader has the write, but not yet the news that it is committed (etcd issue 7331, Redis-Raft 19).
func TestReadBeforeTheTermsFirstCommit(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.hold(func(m *replica.Message) bool { return m.Kind == replica.Append && len(m.Entries) == 0 }, kind(replica.Heartbeat))
		c.set(c.n1, "acknowledged")
		c.n1.kill()
		c.take()
		c.hold(kind(replica.AppendReply))
		for _, m := range c.allBut(c.n1) {
			c.keepReading(m, 500*ms)
		}
		c.wait(500 * ms)
	})
}

// A group of one has nobody to ask, and its commit index is not synced (Redis-Raft 18).
func TestReadAsSoonAsRestarted(t *testing.T) {
	scenario(t, one, func(c stage) {
		c.set(c.n1, "acknowledged")
		c.n1.reboot()
		c.n1.syncTime = 50 * ms
		c.n1.start()
		c.keepReading(c.n1, sec)
		c.wait(sec)
	})
}

// Redis-Raft 30.
func TestNewMembersNeverAnswerFromAnEmptyState(t *testing.T) {
	scenario(t, three, func(c stage) {
		c.set(c.n1, "acknowledged")
		a, b, d := c.spare(), c.spare(), c.spare()
		c.move(a, b, d)
		each(func(m *machine) { c.keepReading(m, 4*sec) }, c.machines...)
		c.elected(a, b, d)
		c.wait(4 * sec)
	})
}
