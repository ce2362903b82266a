package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Ways to get a stale read.

func inBothReadModes(t *testing.T, script func(c stage)) {
	t.Run("confirmed", func(t *testing.T) { scenario(t, five, script) })
	t.Run("leased", func(t *testing.T) { scenario(t, leased, script) })
}

// The Raft library's own lease fails this: it counts ticks, and a paused process gets none.
func TestDeposedLeaderPausedThreeSeconds(t *testing.T) {
	t.Parallel()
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

// promisedDrift is that of docs/guarantees.md. It is not the code's constant, which is what is being tested.
const promisedDrift = 500 * ms

func TestLeadersClockLoses500ms(t *testing.T) {
	t.Parallel()
	inBothReadModes(t, func(c stage) {
		c.set(c.n1, "old")
		c.split(c.n1)
		c.n1.clock.setRate(c.now, 0)
		c.after(promisedDrift, func() { c.n1.clock.setRate(c.now, 1) })
		c.overtake(c.n1)
	})
}

func TestFollowersClocksGain500ms(t *testing.T) {
	t.Parallel()
	inBothReadModes(t, func(c stage) { c.gainJustAfter(kind(consensus.Heartbeat)) })
}

// The lease is as young as it can be, and no promise from the followers' starts is left.
func TestFollowersClocksGain500msAsTheLeaseIsRenewed(t *testing.T) {
	t.Parallel()
	scenario(t, leased, func(c stage) {
		c.wait(sec)
		c.gainJustAfter(kind(consensus.ConfirmReply))
	})
}

func (c stage) gainJustAfter(p pattern) {
	c.set(c.n1, "old")
	c.awaitMessage(p)
	c.wait(5 * ms)
	c.split(c.n1)
	for _, m := range c.allBut(c.n1) {
		m.clock.reading += promisedDrift
		m.process.input(func() { m.process.engine.Lost(c.n1.id) })
	}
	c.overtake(c.n1)
}

// overtake writes through the next leader as soon as there is one, while clients read from the old.
func (c stage) overtake(old *machine) {
	c.keepReading(old, 3*sec)
	c.set(c.elected(c.allBut(old)...), "new")
	c.wait(3 * sec)
}

// The library forgets whom it follows at a restart, and then votes at once (TiKV issue 15035).
func TestRestartedFollowersKeepTheirPromise(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	inBothReadModes(t, func(c stage) {
		c.set(c.n1, "old")
		c.hold(kind(consensus.TimeoutNow))
		c.move(c.n2, c.n1, c.n3, c.n4, c.n5)
		c.awaitMessage(kind(consensus.TimeoutNow))
		c.wait(sec)
		c.split(c.n1)
		c.release()
		c.overtake(c.n1)
	})
}

// Replies to an earlier round must not confirm a later read (etcd issue 20418).
func TestConfirmationsArriveLate(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.hold(kind(consensus.ConfirmReply))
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
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.hold(func(m *consensus.Message) bool { return m.Kind == consensus.Append && len(m.Entries) == 0 }, kind(consensus.Heartbeat))
		c.set(c.n1, "acknowledged")
		c.n1.kill()
		c.take()
		c.hold(kind(consensus.AppendReply))
		for _, m := range c.allBut(c.n1) {
			c.keepReading(m, 500*ms)
		}
		c.wait(500 * ms)
	})
}

// A group of one has nobody to ask, and its commit index is not synced (Redis-Raft 18).
func TestReadAsSoonAsRestarted(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.set(c.n1, "acknowledged")
		a, b, d := c.spare(), c.spare(), c.spare()
		c.move(a, b, d)
		each(func(m *machine) { c.keepReading(m, 4*sec) }, c.machines...)
		c.elected(a, b, d)
		c.wait(4 * sec)
	})
}

// A candidate's own pre-vote waits for its disk, and it makes a promise meanwhile.
func TestOwnPreVoteDoesNotBreakAPromise(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.leases = 1 }), func(c stage) {
		c.wait(sec)
		c.n2.diskHangs = true
		c.set(c.n1, "old")
		c.wait(200 * ms)
		c.n1.pause()
		c.split(c.n1)
		c.hold(preVotes.from(c.n3))
		c.awaitMessage(kind(consensus.PreVoteReply).from(c.n3))
		c.wait(5 * ms)
		c.take()
		// n1 wakes, and one round of confirmation gets through to n2 and back.
		c.hold(preVotes.from(c.n3), kind(consensus.Heartbeat, consensus.Append).from(c.n1))
		c.link(c.n1, c.n2).cut, c.link(c.n2, c.n1).cut = false, false
		c.n1.resume()
		c.do(c.n1, reading)
		c.split(c.n1)
		c.n2.diskHangs = false
		if c.within(300*ms, ms, func() bool { return c.status(c.n2).Serving }) {
			c.set(c.n2, "new")
			c.end(c.begin(c.n1, reading))
		}
	})
}

// The followers are only one term ahead, and know no leader in it.
func TestConfirmedByThoseWhoLostTheNextLeader(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.n1.pause()
		c.split(c.n1)
		next := c.elected(c.n2, c.n3, c.n4, c.n5)
		c.set(next, "new")
		c.hold(preVotes, kind(consensus.AppendReply).to(c.n1))
		next.kill()
		c.wait(10 * ms)
		c.links = network{}.links
		c.keepReading(c.n1, 300*ms)
		c.n1.resume()
		c.wait(sec)
	})
}

// n3 has voted in the next term, but holds no entry of it yet.
func TestVoterOfTheNextTermPromisesNothing(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.leases = 1 }), func(c stage) {
		c.wait(sec)
		c.set(c.n1, "old")
		c.n1.pause()
		c.split(c.n1)
		c.hold(rivalsOf(c.n2), kind(consensus.VoteReply))
		c.awaitMessage(kind(consensus.VoteReply).from(c.n3))
		c.wait(5 * ms)
		vote := c.take()
		c.hold(rivalsOf(c.n2), kind(consensus.Heartbeat, consensus.Append).from(c.n1))
		c.link(c.n1, c.n3).cut, c.link(c.n3, c.n1).cut = false, false
		c.n1.resume()
		c.begin(c.n1, reading)
		c.wait(10 * ms)
		c.split(c.n1)
		vote()
		c.keepReading(c.n1, 300*ms)
		c.wait(sec)
	})
}

// Rounds are numbered afresh in each term.
func TestConfirmationsOfAnEarlierReign(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.hold(kind(consensus.ConfirmReply))
		c.begin(c.n1, reading)
		c.wait(10 * ms)
		late := c.take()
		c.n1.kill()
		c.hold(preVotes.unless(preVotes.from(c.n1)))
		c.n1.start()
		c.elected(c.n1)
		c.take()
		c.release()
		c.n1.pause()
		c.split(c.n1)
		c.set(c.elected(c.n2, c.n3, c.n4, c.n5), "new")
		c.begin(c.n1, reading)
		c.wait(10 * ms)
		c.n1.resume()
		c.wait(ms)
		late()
		c.wait(sec)
	})
}

// n3 has forgotten the term in which the new value was written.
func TestRolledBackNodeConfirmsTheOldLeader(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.n3.backUp()
		c.n1.pause()
		c.split(c.n1, c.n2)
		c.set(c.elected(c.n3, c.n4, c.n5), "new")
		c.links = network{}.links
		c.split(c.n4, c.n5)
		c.wait(10 * ms) // so that nothing on its way tells n3 of the new term
		c.rollBackUnseen(c.n3)
		c.keepReading(c.n1, 300*ms)
		c.n1.resume()
		c.wait(sec)
	})
}

// n3 gave its pre-vote before the promise, and is asked for its vote after it.
func TestVoteArrivesAfterAPromise(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.leases = 1 }), func(c stage) {
		c.wait(sec)
		c.set(c.n1, "old")
		c.n1.pause()
		c.split(c.n1)
		c.hold(preVotes.from(c.n3), votes)
		c.awaitMessage(votes)
		vote := c.take()
		c.hold(preVotes.from(c.n3), kind(consensus.Heartbeat, consensus.Append).from(c.n1))
		c.link(c.n1, c.n3).cut, c.link(c.n3, c.n1).cut = false, false
		c.n1.resume()
		c.do(c.n1, reading)
		c.split(c.n1)
		vote()
		c.keepReading(c.n1, 300*ms)
		c.wait(sec)
	})
}

// Followers without leases confirm, but promise nothing.
func TestLeaderAloneHasLeasesOn(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n1.kill()
		c.n1.leases = true
		c.n1.start()
		c.elected(c.n1)
		c.wait(sec)
		c.set(c.n1, "old")
		c.split(c.n1)
		c.wait(5 * ms)
		for _, m := range c.allBut(c.n1) {
			m.process.input(func() { m.process.engine.Lost(c.n1.id) })
		}
		c.overtake(c.n1)
	})
}
