package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
)

// Ways to lose a write, apply it twice, or misreport it.

// Redis-Raft 14: followers had never applied anything.
func TestMinorityCrash(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "acknowledged")
		each((*machine).reboot, c.n1, c.n2)
		c.do(c.elected(c.n3, c.n4, c.n5), reading)
	})
}

func TestPowerFailsEverywhereJustAfterAnAcknowledgement(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.sync = 50 * ms }), func(c stage) {
		for range 5 {
			c.do(c.elected(c.machines...), counting)
			each((*machine).reboot, c.machines...)
			each((*machine).start, c.machines...)
		}
	})
}

// A candidate asks for votes before its term is on disk. If it crashes, the
// library would let it win the same term again, with another log.
func TestCandidateCrashesBeforeItsTermIsSynced(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		rivals := preVotes.unless(preVotes.from(c.n2))
		c.hold(rivals, kind(consensus.Append).to(c.n3, c.n4))
		c.n2.diskHangs = true
		c.n1.kill()
		c.wait(400 * ms)
		c.begin(c.n2, setting("first reign"))
		c.wait(50 * ms)
		c.n2.kill()
		c.take()
		c.n2.diskHangs = false
		c.n2.start()
		c.hold(rivals, preVotes.to(c.n5))
		c.set(c.elected(c.n2), "second reign")
	})
}

// Redis-Raft 43, and more: the process dies in each change to the disk in turn.
func TestCrashAtEveryStepOfSavingAndInstallingSnapshots(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 60; step++ {
		for _, die := range []func(*machine){(*machine).kill, (*machine).reboot} {
			scenario(t, cramped, func(c stage) {
				c.split(c.n3)
				c.busy(c.n1, 5)
				c.n3.dieAfter(step, die)
				c.reconnect()
				for c.n3.process != nil {
					c.busy(c.n1, 1)
				}
			})
		}
	}
}

// busy writes enough to move a cramped log on.
func (c stage) busy(m *machine, writes int) {
	for range writes {
		c.do(m, history.Op{Kind: history.Set, Keys: []string{key(0, "a")}, Values: []string{strings.Repeat("x", 100+c.calls)}})
		c.wait(20 * ms)
	}
}

// What the first process left unsynced, the second takes for granted.
func TestKilledAtEveryStepOfMakingItsDirectory(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 12; step++ {
		scenario(t, three, func(c stage) {
			c.n3.wipe()
			c.n3.dieAfter(step, (*machine).kill)
			c.n3.start()
			c.heal()
			c.n3.fs.losePower(c.n3.fs.root, 0)
			c.n3.reboot()
		})
	}
}

// n3 may be unable to write anything. The others do without it.
func TestAGroupMovesOffAFullDisk(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.set(c.n1, "sold")
		c.n3.fs.full = true
		n4 := c.spare()
		c.move(c.n1, c.n2, n4)
		c.await("the move", func() bool { return c.status(c.n1).Arrived == c.plan.Version })
		c.set(c.n1, "resold")
		c.expect(c.marks["found its disk full"] > 0, "n3 needed no room")
		c.n3.fs.full = false
		c.await("n3 to retire", func() bool { return c.n3.replica(0) == nil })
	})
}

func TestFullDisksAcknowledgeNothingAndRecoverInPlace(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.n1.fs.full, c.n2.fs.full = true, true
		c.refuses(c.n1, setting(strings.Repeat("no room", int(c.logBytes)/16))) // more than the zeros that the log writes ahead
		c.expect(c.marks["found its disk full"] > 0, "the write was refused for another reason")
		c.refuses(c.n1, setting("no room"))
		c.n1.fs.full, c.n2.fs.full = false, false
		c.wait(sec)
		c.set(c.elected(c.machines...), "room")
	})
}

// readAtOnce returns at the first answer, which is due as soon as the only node has started.
func (c stage) readAtOnce() { c.do(c.n1, reading) }

func TestFailedFsyncEndsTheProcess(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.n1.fs.failsSync = true
		write := c.end(c.begin(c.n1, setting("perhaps")))
		c.expect(!write.Answered() && c.n1.process == nil, "n1 went on after a failed fsync")
		// The page cache has the write, whether the disk does or not. What the next process shows a client must last.
		c.n1.start()
		c.readAtOnce()
		c.n1.reboot()
	})
}

// Each time, the failed sync stores some of the frame's sectors.
func TestAFrameThatOnlyThePageCacheHasIsNotReplayed(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		for i := range 8 {
			c.n1.fs.failsSync = true
			c.end(c.begin(c.n1, setting(fmt.Sprint("perhaps ", i))))
			c.n1.start()
			c.readAtOnce()
			c.n1.reboot()
			c.startAndVouch(c.n1)
			c.readAtOnce()
		}
	})
}

// Redis-Raft 23: a write that the next leader commits must not be refused by the last.
func TestDeposedLeadersWriteIsCommittedByTheNext(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.cut(c.machines, []*machine{c.n1})
		write := c.begin(c.n1, setting("orphan"))
		c.elected(c.n2, c.n3, c.n4, c.n5)
		c.reconnect()
		c.expect(c.end(write).Outcome == history.OK, "the write was committed, but ended as %v", write.Outcome)
	})
}

func TestWriteIsCommittedAfterItsDeadline(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(kind(consensus.AppendReply))
		c.refuses(c.n1, setting("late"))
	})
}

// Redis-Raft 13 applied a forwarded write for ever. Tappet forwards nothing.
func TestFollowerRedirectsAndAppliesNothing(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.expect(c.end(c.begin(c.n2, counting)).answer == group.Moved, "a follower did not redirect")
	})
}

func (c stage) resend(call *call, m *machine) {
	late := c.echo(c.end(call), m)
	c.await("the copy's answer", func() bool { return late.answered })
}

func TestRetryReachesALeaderThatHasOnlyASnapshot(t *testing.T) {
	t.Parallel()
	scenario(t, cramped, func(c stage) {
		c.split(c.n3)
		once := c.newCall(0, counting, true)
		c.try(c.n1, once)
		c.busy(c.n1, 5)
		c.reconnect()
		c.move(c.n3, c.n1, c.n2)
		c.resend(once, c.elected(c.n3))
	})
}

func TestRetryOutlivesItsRecordAndTheClocksGoBack(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		once := c.newCall(0, counting, true)
		c.try(c.n1, once)
		c.wait(45 * sec)
		c.resend(once, c.n1)
		each(func(m *machine) { m.clock.wallOffset = -45 * sec }, c.machines...)
		c.wait(sec)
		c.resend(once, c.n1)
	})
}

func TestTwoHundredClientsOnOneKeyWithFivePercentTimeouts(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.lostReplies = 0.05
		end := c.now + 2*sec
		for range 200 {
			hint := c.n1
			var next func()
			next = func() {
				if c.now < end {
					call := c.newCall(0, oneOf(c.dice, counting, history.Op{Kind: history.Get, Keys: counting.Keys}), true)
					call.patience, call.retry = 100*ms, c.followHints(call, &hint, callLength)
					call.ended = func() { c.after(c.upTo(50*ms), next) }
					c.try(hint, call)
				}
			}
			next()
		}
		c.wait(sec)
		c.n1.kill()
		c.wait(sec)
	})
}

func holding(value string, ttl time.Duration, seats ...string) history.Op {
	op := history.Op{Kind: history.Set, If: history.IfAbsent, TTL: ttl}
	for _, seat := range seats {
		op.Keys, op.Values = append(op.Keys, key(0, seat)), append(op.Values, value)
	}
	return op
}

func TestPartyGetsAllItsSeatsOrNone(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.do(c.n1, holding("bob", time.Minute, "b"))
		c.do(c.n1, holding("ann", time.Minute, "a", "b", "c"))
	})
}

func TestHoldOutlastsWallClocksAndLeadersAndThenEnds(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.do(c.n1, holding("ann", 5*sec, "a"))
		each(func(m *machine) { m.clock.wallOffset = time.Hour }, c.machines...)
		c.wait(sec)
		c.n1.kill()
		leader := c.elected(c.n2, c.n3, c.n4, c.n5)
		c.do(leader, holding("too early", sec, "a"))
		c.wait(5 * sec)
		c.expect(c.do(leader, holding("bob", sec, "a")).Outcome == history.OK, "the hold has not ended")
	})
}

func TestHoldEndsOnTimeInAnIdleGroup(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		hold := c.do(c.n1, holding("ann", sec, "a"))
		c.learn(hold)
		c.wait(2100 * ms)
		c.learn(c.do(c.n1, history.Op{Kind: history.Get, Keys: hold.Keys}))
	})
}

// Redis-Raft 26 crossed replies. Here a pipeline is cut short by a change of leader.
func TestPipelineAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.move(c.n2, c.n1, c.n3, c.n4, c.n5)
		for c.status(c.n1).Leader != c.n2.id {
			c.pipeline(0, c.n1)
			c.pipeline(0, c.n2)
			c.wait(5 * ms)
		}
	})
}

// The leader hears of neither before it is deposed, and its successor commits the write.
func TestAReadStaysWithTheWriteBehindIt(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(kind(consensus.AppendReply, consensus.ConfirmReply))
		calls := c.pipelined(0, history.Get, history.Incr)
		c.try(c.n1, calls...)
		c.wait(100 * ms)
		c.n1.replica(0).Replica().Resign()
		c.take()
		c.release()
		c.expect(c.end(calls[1]).Answered() && c.end(calls[0]).Answered(), "the script is stuck")
	})
}

// A write refused for lack of room must not let a read overtake the write before it.
func TestPipelineWithARefusedWriteInTheMiddle(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(kind(consensus.Append))
		calls := c.pipelined(0, history.Incr, history.Get)
		pipeline := []*call{calls[0]}
		for range 6 {
			pipeline = append(pipeline, c.newCall(0, setting(bulk), false))
		}
		c.try(c.n1, append(pipeline, calls[1])...)
		c.wait(500 * ms)
		c.expect(pipeline[6].answer == group.Busy, "a leader took in more than it may hold")
	})
}

var bulk = strings.Repeat("x", 7<<20)

// A read that waited behind a write, or a refusal, joins a queue of requests with later deadlines.
func TestReadBehindAWriteIsAnsweredByItsDeadline(t *testing.T) {
	t.Parallel()
	for _, depose := range []func(c stage){
		func(c stage) { c.split(c.n1) },
		// A node that still reaches the others holds requests for as long as it may.
		func(c stage) {
			c.hold(kind(consensus.AppendReply, consensus.HeartbeatReply, consensus.ConfirmReply, consensus.PreVote))
		},
	} {
		scenario(t, three, func(c stage) {
			c.hold(kind(consensus.AppendReply))
			c.try(c.n1, c.pipelined(0, history.Incr, history.Get)...)
			c.wait(500 * ms)
			depose(c)
			c.refuses(c.n1, reading)
		})
		scenario(t, three, func(c stage) {
			c.hold(kind(consensus.ConfirmReply))
			c.begin(c.n1, releasing("nobody", "a"))
			c.wait(200 * ms)
			depose(c)
			c.refuses(c.n1, reading)
		})
	}
}

// No round is confirmed. A later entry stands in for that, for the read behind the write, and for no other.
func TestReadBehindACommittedWriteIsAnsweredByItsDeadline(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(kind(consensus.AppendReply, consensus.ConfirmReply))
		calls := c.pipelined(0, history.Incr, history.Get)
		c.try(c.n1, calls...)
		c.wait(200 * ms)
		later := c.begin(c.n1, reading)
		c.wait(10 * ms)
		c.hold(kind(consensus.ConfirmReply))
		for later.Outcome == 0 {
			c.begin(c.n1, counting) // replies to heartbeats are held too, so these keep it leading
			c.wait(30 * ms)
		}
		c.expect(calls[0].Answered() && calls[1].Answered(), "a committed entry did not release them: %v", calls)
		c.expect(later.answer == group.Unavailable, "the read did not wait for its round: %v", later)
	})
}

// n2's log ends at the index that the new leader's append follows, but with another entry.
func TestDivergentTailOfTheSameLength(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.split(c.n1, c.n2)
		c.begin(c.n1, setting("never committed"))
		second := c.elected(c.n3, c.n4, c.n5)
		c.wait(200 * ms)
		c.n1.kill()
		second.kill()
		second.start()
		c.hold(kind(consensus.Append).to(c.n2), preVotes.from(c.n2))
		c.links = network{}.links
		c.elected(c.n3, c.n4, c.n5)
		c.wait(300 * ms)
		c.release()
		c.wait(sec)
	})
}
