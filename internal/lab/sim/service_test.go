package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// Ways to stop a majority from serving, or to make a minority serve.

// Redis-Raft 21 had no leader now and then, with nothing wrong.
func TestHealthyClusterFailsNothing(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.startLoad()
		c.wait(40 * sec)
		for _, op := range c.history {
			c.expect(op.Answered(), "a healthy cluster did not serve %+v", op)
		}
		c.expect(c.marks["leader elected"] == 1, "a healthy cluster held an election")
	})
}

// Maps spread by gossip, so a successor may still hold one that prefers its predecessor.
func TestALeadershipIsNotHandedBackOnAnOldMap(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.wait(5 * sec)
		next := c.plan.Next()
		next.Groups[0].Leader = c.n2.id
		c.publish(next)
		c.n1.tell(next)
		c.wait(10 * sec)
		each(func(m *machine) { m.tell(next) }, c.machines...)
		c.wait(5 * sec)
		c.set(c.n2, "moved")
		c.expect(c.marks["leader elected"] == 2, "one move took %d elections", c.marks["leader elected"]-1)
	})
}

// It no longer hears the leader, and used to hold requests for a second before it asked why.
func TestANodeThatAGroupHasLeftRedirectsPromptly(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.move(c.n1, c.n2)
		for range 30 {
			since := c.now
			c.refuses(c.n3, reading)
			c.expect(c.now-since < 50*ms, "n3 held a request for %v", c.now-since)
			c.wait(100 * ms)
		}
	})
}

func TestSplit(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.split(c.n1, c.n2)
		refused := []*call{c.begin(c.n1, reading), c.begin(c.n1, setting("minority")), c.begin(c.n2, reading), c.begin(c.n2, setting("too"))}
		c.set(c.elected(c.n3, c.n4, c.n5), "majority")
		for _, call := range refused {
			c.expect(c.end(call).answer != 0 && !call.Answered(), "the minority did not refuse %v", call)
		}
		c.refuses(c.n1, reading)
	})
}

func TestSmallSideSendsClientsAcross(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.split(c.n1, c.n2)
		c.wait(2 * sec)
		for _, m := range []*machine{c.n1, c.n2} {
			named, began := map[placement.NodeID]bool{}, c.now
			for range 4 {
				call := c.newCall(0, reading, false)
				call.retry = func(a *attempt) *machine { named[a.Leader] = true; return nil }
				c.try(m, call)
				c.expect(c.end(call).answer == group.CutOff, "%v did not say that it is cut off", m)
			}
			c.expect(len(named) == 3 && named[3] && named[4] && named[5], "%v sent clients to %v", m, named)
			took := c.now - began
			c.expect(took > 500*ms && took < sec, "four answers took %v: clients would spin, or wait", took)
		}
	})
}

// Named in turn by the clock, the same silent node came up each time that a client's timeout brought it back.
func TestSmallSideDoesNotKeepNamingASilentNode(t *testing.T) {
	t.Parallel()
	for _, patience := range []time.Duration{700 * ms, 1500 * ms} {
		for phase := range time.Duration(4) {
			scenario(t, five, func(c stage) {
				c.split(c.n1)
				c.n5.pause()
				c.wait(2*sec + phase*200*ms)
				c.findsServiceThrough(c.n1, patience, 3*sec)
			})
			// Other clients use up turns, so a fixed order falls in step as the clock did. A shuffled one leaves it to chance.
			scenario(t, five, func(c stage) {
				c.split(c.n1)
				c.n5.pause()
				c.keepReading(c.n1, 13*sec)
				c.wait(2*sec + phase*200*ms)
				c.findsServiceThrough(c.n1, patience, 10*sec)
			})
		}
	}
}

// findsServiceThrough follows redirections, and goes back to the machine after each timeout.
func (c stage) findsServiceThrough(m *machine, patience, limit time.Duration) {
	for to, began, served := m, c.now, false; !served; {
		call, asked := c.newCall(0, reading, false), to
		call.patience, to = patience, m
		call.retry = func(a *attempt) *machine {
			if call.answer == group.Moved || call.answer == group.CutOff {
				to = c.machine(a.Leader)
			}
			return nil
		}
		c.try(asked, call)
		served = c.end(call).Answered()
		c.expect(c.now-began < limit, "a client with a timeout of %v is still not served", patience)
	}
}

// A stock client resends to each named node separately, so a pipeline given several names was applied out of order.
func TestSmallSideSendsAWholePipelineToOneNode(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.split(c.n1)
		c.wait(2 * sec)
		ever := map[placement.NodeID]bool{}
		for range 40 {
			named := map[placement.NodeID]bool{}
			c.end(c.begin(c.n1, reading)) // so that the next answers are all of one batch
			for range 8 {
				call := c.newCall(0, reading, false)
				call.retry = func(a *attempt) *machine { named[a.Leader], ever[a.Leader] = true, true; return nil }
				c.try(c.n1, call)
			}
			c.wait(300 * ms)
			c.expect(len(named) == 1, "one batch was sent to %v", named)
		}
		c.expect(len(ever) == 4, "pipelines were only ever sent to %v", ever)
	})
}

func TestBareMajorityHoldsRequestsThroughItsElection(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.hold(kind(consensus.PreVote))
		each((*machine).kill, c.n1, c.n2)
		c.wait(5 * ms) // or the request may outrun the news, and be sent on to the old leader
		c.expect(c.end(c.begin(c.n3, reading)).answer == group.Unavailable, "a request was not held")
		c.release()
	})
}

func TestOneWayAndPartialSplits(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(c stage){
		"deaf leader": func(c stage) { c.cut(c.machines, c.machines[:1]) },
		"mute leader": func(c stage) { c.cut(c.machines[:1], c.machines) },
		"leader reaches one": func(c stage) {
			c.cut(c.machines[:1], c.machines[2:])
			c.cut(c.machines[2:], c.machines[:1])
		},
		"all reach only n2": func(c stage) { c.cut(c.allBut(c.n2), c.allBut(c.n2)) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				cut(c)
				leader := c.elected(c.n2, c.n3, c.n4, c.n5)
				c.wait(10 * sec)
				c.set(leader, "still the same leader")
			})
		})
	}
}

// Each heartbeat that straggled in kept a follower loyal for another timeout, and with leases each question did.
func TestStragglersFromADeadLeaderDoNotHoldUpTheElection(t *testing.T) {
	t.Parallel()
	inBothReadModes(t, func(c stage) {
		each((*machine).kill, c.n4, c.n5)
		c.hold(kind(consensus.Heartbeat, consensus.Confirm).to(c.n2))
		var stragglers []func()
		for range 25 {
			c.wait(100 * ms)
			stragglers = append(stragglers, c.take())
			c.begin(c.n1, counting) // appends keep n2 in touch
		}
		c.release()
		c.wait(200 * ms)
		c.n4.start()
		c.n1.reboot()
		for i, deliver := range stragglers {
			c.after(time.Duration(i)*300*ms, deliver)
		}
		c.elected(c.n2, c.n3, c.n4)
	})
}

// A rebooting node once raised the term, which ended the election that the others were holding.
func TestRebootedNodeLeavesASoundMajorityToItsElection(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		term := c.status(c.n1).Term
		c.hold(kind(consensus.VoteReply))
		c.n1.reboot()
		c.n1.start()
		c.awaitMessage(kind(consensus.VoteReply))
		c.wait(200 * ms)
		c.release()
		c.expect(c.status(c.elected(c.machines...)).Term == term+1, "the election was spoiled")
	})
}

// With a bare majority, any two that stood within a round trip of each other split the vote.
func TestRivalsOnASlowNetworkDoNotSplitTheVote(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.sync = 10 * ms }), func(c stage) {
		term := c.status(c.n1).Term
		c.hold(kind(consensus.PreVote, consensus.PreVoteReply))
		c.n1.kill()
		c.wait(200 * ms) // both have stood
		c.take()()
		c.wait(50 * ms) // and answered each other
		c.release()
		c.expect(c.status(c.elected(c.n2, c.n3)).Term == term+1, "the vote was split")
	})
}

// Only n2 can win, but the rest go on asking. On a slow network they did so during most of its attempts.
func TestNobodyWithdrawsForARivalThatCannotWin(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.cut(c.allBut(c.n2), c.allBut(c.n2))
		c.hold(kind(consensus.PreVoteReply).to(c.n2))
		c.wait(3 * sec) // all have stood
		c.awaitMessage(preVotes.from(c.n1))
		c.wait(5 * ms)
		c.release()
		since := c.now
		c.elected(c.n2)
		c.expect(c.now-since < 50*ms, "n2 withdrew for a node that reaches no majority")
	})
}

// A leader that had stepped down was ignored by its own followers, until they missed its heartbeats.
func TestFollowersGiveUpALeaderThatStandsAgain(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.hold(kind(consensus.HeartbeatReply, consensus.AppendReply))
		c.await("n1 to step down", func() bool { return !c.n1.replica(0).Replica().Leads() })
		c.reconnect()
		since := c.now
		c.elected(c.machines...)
		c.expect(c.now-since < 200*ms, "the followers waited for a leader that had stepped down")
	})
}

// After a power cut, nearly all of the wait was for the log to be replayed.
func TestAQuietDiskKeepsTheLogShort(t *testing.T) {
	t.Parallel()
	const keys = 100
	scenario(t, with(one, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		for i := range 5 * keys {
			c.do(c.n1, history.Op{Kind: history.Set, Keys: []string{key(0, strconv.Itoa(i%keys))}, Values: []string{fmt.Sprintf("%1000d", i)}})
			c.wait(20 * ms)
			s := c.status(c.n1)
			c.expect(s.Applied-s.Snapshot < keys, "a start would replay more than the state holds")
		}
	})
}

// The disk loads its groups on every core. The engine would replay them on one.
func TestTheLogIsReplayedAsTheDiskIsRead(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.set(c.n1, "in no snapshot")
		c.do(c.n1, counting) // which puts the first one's commit on disk
		c.n1.kill()
		_, stored, err := disk.Open(c.n1.diskConfig(c.plan))
		c.expect(err == nil && stored[0].State.Keys() > 0, "the replay was left to the engine")
	})
}

func TestReturningNodeDoesNotDisturbTheLeader(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.split(c.n5)
		c.wait(10 * sec)
		c.reconnect()
		c.hangUp(c.n1, c.n4) // a connection closes, though nobody has died
		c.wait(3 * sec)
		c.expect(c.status(c.n1).Serving && c.marks["leader elected"] == 1, "the leader was disturbed")
	})
}

// The library lets a leader whose disk is stuck lead for ever.
func TestLeaderWithABadDiskGivesWay(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*machine){
		"hung": func(m *machine) { m.diskHangs = true },
		"full": func(m *machine) { m.fs.full = true },
		"slow": func(m *machine) { m.syncTime = 40 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				c.startLoad()
				c.wait(2 * sec)
				harm(c.n1)
				c.set(c.elected(c.n2, c.n3, c.n4, c.n5), "elsewhere")
			})
		})
	}
}

func TestLeaderShortOfCPUGivesWayUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.wait(2 * sec)
		c.n1.pause()
		c.wait(300 * ms)
		c.n1.resume()
		c.wait(5 * sec)
		c.expect(c.marks["leader elected"] == 1, "one pause cost n1 its group")

		for spell := range 2 { // the second rest is no shorter and no longer
			c.n1.cpuWait = 10 * ms
			c.set(c.elected(c.allBut(c.n1)...), "elsewhere")
			c.n1.cpuWait = 0
			c.wait(20 * sec)
			c.expect(c.marks["leader elected"] == 2+2*spell, "n1 was quick to lead again")
			c.wait(15 * sec)
			c.set(c.elected(c.n1), "back")
		}
	})
}

// Catching up takes all the CPU that there is, and says nothing of how the node would lead.
func TestNodeThatWasBusyWhileItLedNothingNeedsNoRest(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n2.cpuWait = 10 * ms
		c.wait(2 * sec)
		c.move(append([]*machine{c.n2}, c.allBut(c.n2)...)...)
		c.wait(sec)
		c.expect(c.marks["leader elected"] == 1, "a node short of CPU was given a group")
		c.n2.cpuWait = 0
		c.wait(3 * sec)
		c.elected(c.n2)
	})
}

// All at once, they swamped peers that were near their own limit, which then passed them on.
func TestLeaderShortOfCPUGivesGroupsAwayOneAtATime(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 6 }), func(c stage) {
		moved := func() int { return c.marks["leader elected"] - c.groups }
		c.n1.cpuWait = 6 * ms
		for n := 1; n <= c.groups; n++ {
			c.await("a group to move", func() bool { return moved() >= n })
			c.wait(200 * ms)
			c.expect(moved() == n, "%d groups moved together", moved()-n+1)
		}
	})
}

func TestLeaderShortOfCPUReturnsWhenTheRestAreToo(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n1.cpuWait = 10 * ms
		c.elected(c.allBut(c.n1)...)
		c.n1.cpuWait = 0
		each(func(m *machine) { m.cpuWait = 20 * ms }, c.allBut(c.n1)...)
		c.wait(2 * sec)
		c.elected(c.n1)
	})
}

// Were each to step aside in its turn, the last would be left with all the work.
func TestOnlyAMinorityAvoidsLeadingForWantOfCPU(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		avoiding := func() int {
			return len(slices.DeleteFunc(c.allBut(), func(m *machine) bool { return m.process == nil || m.process.engine.Status().Unfit == "" }))
		}
		c.wait(2 * sec)
		for _, m := range c.machines {
			c.move(append([]*machine{m}, c.allBut(m)...)...) // only a node that has given a group away rests
			c.elected(m)
			m.cpuWait = 20 * ms
			c.wait(sec)
			m.cpuWait = 0
			c.expect(!c.within(4*sec, 20*ms, func() bool { return avoiding() > 2 }), "%d nodes avoid leading", avoiding())
			c.expect(m.process.engine.Status().Unfit != "", "%v did not step aside", m)
		}
		c.wait(40 * sec)
		c.n1.cpuWait, c.n2.cpuWait = 20*ms, 20*ms
		c.wait(2 * sec)
		c.expect(avoiding() == 2, "%d nodes avoid leading", avoiding())
		c.n5.kill()
		c.wait(sec)
		c.expect(avoiding() <= 1, "with a node down, %d more avoid leading", avoiding())
	})
}

// The node with the bad disk cannot share the work, and has only the others to give its groups to.
func TestABadDiskCountsAgainstThoseThatMayAvoidLeading(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n2.cpuWait, c.n3.cpuWait = 20*ms, 20*ms
		c.wait(2 * sec)
		c.n2.cpuWait, c.n3.cpuWait = 0, 0
		c.n1.diskHangs = true
		c.begin(c.n1, setting("stuck"))
		c.set(c.elected(c.allBut(c.n1)...), "elsewhere")
		c.wait(sec)
		c.expect(c.n2.process.engine.Status().Unfit == "" || c.n3.process.engine.Status().Unfit == "", "a majority avoids leading")
	})
}

// The same, for nodes that gave a group away and are now only resting.
func TestABadDiskEndsARest(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.wait(2 * sec)
		for _, m := range []*machine{c.n2, c.n3} {
			c.move(append([]*machine{m}, c.allBut(m)...)...)
			c.elected(m)
			m.cpuWait = 20 * ms
			c.elected(c.allBut(m)...)
			m.cpuWait = 0
		}
		c.move(c.machines...)
		c.wait(10 * sec)
		resting := func() bool {
			return c.n2.process.engine.Status().Unfit != "" && c.n3.process.engine.Status().Unfit != ""
		}
		c.expect(resting(), "the script is stuck: n2 and n3 do not both rest")
		c.n1.diskHangs = true
		c.begin(c.n1, setting("stuck"))
		c.set(c.elected(c.allBut(c.n1)...), "elsewhere")
		c.wait(sec)
		c.expect(!resting(), "a majority avoids leading")
	})
}

// A node whose links come and go is fit whenever it is heard, and gone when its turn comes.
func TestLeaderWithABadDiskDoesNotKeepChoosingAFlappingNode(t *testing.T) {
	t.Parallel()
	for i := 1; i < 5; i++ {
		scenario(t, five, func(c stage) {
			flapping := c.machines[i]
			c.startLoad()
			c.wait(3 * sec)
			c.hold(kind(consensus.TimeoutNow).to(flapping))
			for at := time.Duration(0); at < 8*sec; at += sec {
				c.after(at, func() { c.split(flapping) })
				c.after(at+400*ms, func() { c.mendLinks(flapping) })
			}
			c.wait(sec + 500*ms) // so that it seems fit at both of the first two attempts
			c.n1.syncTime = 40 * ms
			c.elected(c.allBut(c.n1, flapping)...)
			c.wait(8 * sec)
		})
	}
}

// Redis-Raft 17: a leader that was cut off removed the others, and went on alone.
func TestCutOffLeaderCannotRemoveTheOthers(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.split(c.n1)
		c.move(c.n1)
		c.refuses(c.n1, setting("alone"))
		c.move(c.machines...)
		c.refuses(c.n1, setting("still alone"))
	})
}

// The nodes that a group has left stop speaking to it, while the map still names them.
func TestMoveEndsThoughMostFormerMembersHaveGone(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.move(c.n1, c.n2)
		c.awaitSettled()
		c.wait(5 * sec)
		other := c.allBut(c.elected(c.n1, c.n2))[0]
		c.move(other)
		c.elected(other)
	})
}

// n2 has not heard that n3 was replaced. To bring n3 back would undo a removal that has been reported as done.
func TestLeaderWithAnOldMapDoesNotMoveTheGroupBack(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		n4 := c.spare()
		each((*machine).kill, c.n2, c.n3) // so that the map does not reach them
		c.move(c.n1, c.n2, n4)
		c.n2.start()
		c.await("the move", func() bool { return c.status(c.n1).Settled })
		c.wait(100 * ms)
		c.n1.kill()
		c.n3.start()
		c.hold(preVotes.from(n4))
		c.expect(c.elected(c.n2).plan != c.plan, "the script is stuck: n2 has the new map")
		c.wait(3 * sec)
		c.expect(!slices.Contains(c.status(c.n2).Voters, c.n3.id), "the group moved back")
	})
}

// No change of members can be proposed during a hand-over, and an idle group has nothing else to prompt one.
func TestIdleGroupFinishesAChangeAfterAFailedHandOver(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		removal := swapOfVoters()
		c.wait(2 * sec)
		c.hold(removal.acknowledged, kind(consensus.TimeoutNow))
		c.move(c.n1, c.n2)
		c.reach(removal)
		c.move(c.n2, c.n1)
		c.wait(50 * ms)
		c.hold(kind(consensus.TimeoutNow))
		c.take()()
		c.wait(100 * ms)
		c.expect(c.joint(c.n1) && !c.status(c.n1).Serving, "the script is stuck: no hand-over in a joint configuration")
		c.take()
		c.wait(sec)
		c.take()
		c.release()
		c.awaitSettled()
	})
}

// Once a move is reported over, the old members may be switched off, and the leader may die.
func TestMoveIsOverOnlyOnceFollowersKnowIt(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		n4 := c.spare()
		c.move(c.n1, c.n2, n4)
		for leader := c.n1; !c.status(leader).Settled || !slices.Contains(c.status(leader).Voters, n4.id); c.wait(ms / 10) {
			c.expect(c.now < time.Minute, "the move never ended")
		}
		c.split(c.n1, c.n3)
		c.set(c.elected(c.n2, n4), "without the old members")
	})
}
