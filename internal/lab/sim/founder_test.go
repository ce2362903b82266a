package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// growToFive leaves a write that no disk from before it has.
func (c stage) growToFive() {
	for len(c.machines) < 5 {
		c.spare()
	}
	c.move(c.machines...)
	c.awaitSettled()
	c.set(c.elected(c.machines...), "acknowledged")
	c.wait(sec)
}

// keepOnly ends a move to one machine as the controller would, by removing all the others.
func (c stage) keepOnly(m *machine) {
	next := c.plan.Next()
	next.Groups[0].Former = nil
	for _, other := range c.allBut(m) {
		next.Node(other.id).State = placement.Removed
	}
	c.publish(next)
	m.tell(next)
}

// The founder goes back to when it was alone, and is reached. If it has since been vouched for, its old log is of another lineage.
func TestAnOldFounderHearsOfItsCluster(t *testing.T) {
	t.Parallel()
	for _, reboots := range []int{0, 1} {
		t.Run(fmt.Sprint(reboots), func(t *testing.T) {
			scenario(t, one, func(c stage) {
				c.set(c.n1, "old")
				c.n1.backUp()
				for range reboots {
					c.n1.reboot()
					c.startAndVouch(c.n1)
					c.elected(c.n1)
				}
				c.growToFive()
				c.rollBackUnseen(c.n1)
				c.keepReading(c.n1, 4*sec)
				c.wait(4 * sec) // gossip is slow, so only the frames tell it
				c.n1.tell(c.plan)
				c.awaitVoting(c.n1)
			})
		})
	}
}

func (c stage) leaveAndGoBack() (newer *inode) { return c.goBackAfter(c.growToFive) }

// goBackAfter has the founder move while it is alone, and later go back to its first machine, whose witness vouches for what was left there.
// That breaks the promise of whoever vouched for the move. It returns the directory that has gone on.
func (c stage) goBackAfter(meanwhile func()) (newer *inode) {
	c.set(c.n1, "old")
	c.n1.kill()
	directory, witness, plan := c.n1.fs.find(dataRoot).copy(), c.n1.fs.find(witnessRoot), c.n1.plan
	c.n1.restartWith(newDirectory())
	c.n1.process.vouch(c.n1.process.engine.Vouch)
	c.elected(c.n1)
	meanwhile()

	c.n1.kill()
	newer = c.n1.fs.find(dataRoot).copy()
	c.n1.fs.root.put(witnessRoot[1:], witness)
	c.n1.plan = plan
	c.n1.noteReturn()
	c.n1.swapDirectory(directory)
	return newer
}

func TestAFounderGoesBackToTheMachineWhereItWasAlone(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.leaveAndGoBack()
		c.keepReading(c.n1, 4*sec)
		c.wait(sec)
		c.n1.tell(c.plan)
		c.wait(4 * sec)
	})
}

// Likewise, but it reaches nobody, and so sees just what a restarted process sees: see journal/bugs/02-old-founder.md.
func TestAFounderGoesBackToItsMachineAndReachesNobody(t *testing.T) {
	t.Parallel()
	known.Bug(t, 2, `a stale read`)
	scenario(t, one, func(c stage) {
		c.leaveAndGoBack()
		c.split(c.n1)
		c.keepReading(c.n1, 4*sec)
		c.leaderless(c.n1)
	})
}

// The judge gives it no operator, though it once needed one.
func TestASoleNodeThatKeepsItsWitnessRestartsUnaided(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.n1.reboot()
		c.startAndVouch(c.n1)
		c.awaitSettled()
		c.n1.kill()
		c.n1.start()
		c.awaitSettled()
	})
}

// It sees just what it would see had it only rebooted, and never grown, so it waits in both cases: see journal/bugs/02-old-founder.md.
func TestAnOldFounderThatNobodyReaches(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.set(c.n1, "old")
		c.n1.backUp()
		c.growToFive()
		c.split(c.n1)
		c.rollBackUnseen(c.n1)
		c.leaderless(c.n1)
	})
}

// With a newcomer in its map it is no longer the only node, though no group has begun to move.
func TestAFounderThatKnowsOfAnotherNodeDoesNotTakeItsOwnWord(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.spare().kill()
		c.n1.tell(c.plan)
		c.n1.reboot()
		c.n1.start()
		c.leaderless(c.n1)
		c.asksToBeVouchedFor(c.n1)
	})
}

// It hears the others at once, but a slow disk keeps it from saving their map, and so from knowing whom to ask.
func TestAFounderThatHearsOfANewerMapGoesOnListening(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.leaveAndGoBack()
		c.keepReading(c.n1, 8*sec)
		c.wait(5 * sec)
		c.n1.tell(c.plan)
		c.awaitVoting(c.n1)
	})
}

// Likewise, but it was left with a newcomer in its map, whom no group had yet; or it is cut off before the map has come.
func TestAFounderThatHasHeardOfANewerMapWaitsForIt(t *testing.T) {
	t.Parallel()
	for story, newcomer := range map[string]bool{"a newcomer": true, "cut off": false} {
		t.Run(story, func(t *testing.T) {
			scenario(t, one, func(c stage) {
				if newcomer {
					c.spare()
					c.n1.tell(c.plan)
				}
				c.leaveAndGoBack()
				c.keepReading(c.n1, 6*sec)
				c.wait(sec)
				if !newcomer {
					c.split(c.n1)
				}
				c.wait(5 * sec)
				c.reconnect()
				c.n1.tell(c.plan)
				c.awaitVoting(c.n1)
			})
		})
	}
}

// Likewise, but it is cut off just as the map has come, so none of those that it asks can answer.
func TestAFounderWhoseMapShowsThatItsGroupsGrewDoesNotStand(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.leaveAndGoBack()
		c.keepReading(c.n1, 6*sec)
		c.wait(sec)
		c.split(c.n1)
		c.n1.tell(c.plan)
		c.wait(5 * sec)
		c.heal()
		c.awaitVoting(c.n1)
	})
}

// Likewise, and a restart with that map changes nothing.
func TestAFounderRemembersThatItsMapIsAheadOfItsLog(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.leaveAndGoBack()
		c.split(c.n1)
		c.n1.tell(c.plan)
		c.wait(sec)
		c.n1.kill()
		c.n1.start()
		c.keepReading(c.n1, 6*sec)
		c.wait(6 * sec)
		c.asksToBeVouchedFor(c.n1)
		c.heal()
		c.awaitVoting(c.n1)
	})
}

// Only group 0 has grown. What the other has sold since is in the directory that is gone, and nobody has a replica to say so.
func TestAnOldFounderServesNoGroupThatHasYetToGrow(t *testing.T) {
	t.Parallel()
	scenario(t, with(one, func(s *settings) { s.groups = 2 }), func(c stage) {
		newer := c.leaveAndGoBack()
		c.wait(sec)
		c.n1.tell(c.plan)
		c.expect(!c.within(10*sec, ms, c.n1.replica(1).Replica().Leads), "it leads a group whose last writes it may lack")
		c.n1.swapDirectory(newer)
		c.n1.process.forceVouch()
	})
}

// Likewise, but it is killed as soon as group 0 has noted that the disk is old. That group then catches up, and shows nothing again.
func TestAnOldFounderForgetsNoSignInACrash(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		scenario(t, with(one, func(s *settings) { s.groups = 2 }).seeded(seed+1), func(c stage) {
			newer := c.leaveAndGoBack()
			c.wait(sec + c.upTo(20*ms))
			c.n1.tell(c.plan)
			noted := func() bool {
				return c.n1.replica(0).Replica().Standing() == recovery.Amnesiac && !c.n1.process.appending
			}
			c.expect(c.within(5*sec, 100*µs, noted), "nobody tells it")
			c.n1.kill()
			c.n1.start()
			c.expect(!c.within(10*sec, ms, c.n1.replica(1).Replica().Leads), "it leads a group whose last writes it may lack")
			c.n1.swapDirectory(newer)
			c.n1.process.forceVouch()
		})
	}
}

var storing = with(one, func(s *settings) { s.storesMaps = true })

// storeMap leaves group 0 as if its controller had made the maps up to a version.
func (c stage) storeMap(version uint64) {
	req := c.submitMap(version)
	c.await("the map to be stored", func() bool { return req.Outcome == group.Done })
}

func (c stage) submitMap(version uint64) *group.Request {
	made, _ := placement.Found("sim", []placement.Node{node(1)}, 1)
	made.Version = version
	set := commandtest.Batch("set", placement.MetaKey, made.Encode())
	req, p := &group.Request{Group: placement.Meta, Batch: set, Caller: answered(func() {})}, c.n1.process
	c.expectWrite(req, &call{Op: mapWrite(&set), attempts: 1})
	p.input(func() { p.engine.Submit(req) })
	return req
}

// No other node has a replica that could show the disk to be old. But they have a map that it never made.
func TestAFounderThatIsGivenAMapThatItNeverMadeIsOld(t *testing.T) {
	t.Parallel()
	for story, meanwhile := range map[string]func(c stage){
		"a newcomer":   func(c stage) { c.spare() },
		"a move begun": func(c stage) { n2 := c.spare(); c.n1.kill(); c.move(c.n1, n2) },
		"shrunk to one": func(c stage) {
			c.growToFive()
			c.move(c.n1)
			c.await("the others to give up their replicas", func() bool {
				return !slices.ContainsFunc(c.allBut(c.n1), func(m *machine) bool { return m.replica(0) != nil })
			})
		},
	} {
		t.Run(story, func(t *testing.T) {
			scenario(t, with(storing, func(s *settings) { s.groups = 2 }), func(c stage) {
				c.storeMap(c.plan.Version)
				newer := c.goBackAfter(func() {
					c.set(c.n1, "acknowledged")
					c.storeMap(99) // all that the story makes
					meanwhile(c)
				})
				c.wait(sec)
				c.n1.tell(c.plan)
				leads := func() bool { return c.n1.replica(0).Replica().Leads() || c.n1.replica(1).Replica().Leads() }
				c.expect(!c.within(10*sec, ms, leads), "it leads a group whose last writes it lacks")
				c.n1.swapDirectory(newer)
				c.n1.process.forceVouch()
			})
		})
	}
}

// It was left before its controller had stored any map.
func TestAFounderFromBeforeItsSecondMapIsOld(t *testing.T) {
	t.Parallel()
	scenario(t, storing, func(c stage) {
		newer := c.goBackAfter(func() {
			c.set(c.n1, "acknowledged")
			c.spare()
			c.storeMap(c.plan.Version)
		})
		c.wait(sec)
		c.n1.tell(c.plan)
		c.expect(!c.within(10*sec, ms, c.n1.replica(0).Replica().Leads), "it leads a group whose last writes it lacks")
		c.n1.swapDirectory(newer)
		c.n1.process.forceVouch()
	})
}

// It leads when it hears of the map, and its controller makes the next from that one before the node has saved either.
func TestAnOldFounderCannotWriteOverTheSign(t *testing.T) {
	t.Parallel()
	scenario(t, storing, func(c stage) {
		c.n1.process.MapHeard(c.plan.Version + 1)
		c.n1.lost = true
		c.submitMap(c.plan.Version + 2)
		c.wait(sec)
		c.expect(!c.status(c.n1).Serving, "it leads a group whose last writes it lacks")
		c.n1.process.forceVouch()
		c.set(c.elected(c.n1), "acknowledged")
	})
}

// It crashes once it has told of a map, and before the commit of that is on its disk.
func TestAFounderKnowsItsOwnMapInEntriesThatItHasYetToApply(t *testing.T) {
	t.Parallel()
	scenario(t, storing, func(c stage) {
		for range 2 {
			c.spare()
			c.storeMap(c.plan.Version)
		}
		c.n1.kill()
		c.n1.plan = c.plan
		c.n1.start()
		c.set(c.elected(c.n1), "acknowledged")
	})
}

// The move changed course while n2 was down, so that never made a replica. It must say so.
func TestASoleVoterDoesNotWaitForANodeThatHasNoReplica(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		n2, n3 := c.spare(), c.spare()
		each((*machine).kill, c.n1, n2)
		c.move(c.n1, n2)
		c.move(c.n1, n3)
		c.n1.plan, n2.plan = c.plan, c.plan
		each((*machine).start, c.n1, n2)
		c.expect(c.within(5*sec, ms, func() bool { return c.status(c.n1).Serving }), "n1 does not serve 5 s after its start")
	})
}

// The directory was left behind just as it had itself begun a move, so it has all that a crash would leave. No other map is ever made.
func TestAFounderThatMadeItsMapMayStillBeOld(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		n2, n3 := c.spare(), c.spare()
		c.n1.kill()
		c.move(c.n1, n2, n3)
		c.n1.plan = c.plan
		directory, witness := c.n1.fs.find(dataRoot).copy(), c.n1.fs.find(witnessRoot)
		c.n1.restartWith(newDirectory())
		c.n1.process.vouch(c.n1.process.engine.Vouch)
		c.awaitSettled()
		c.set(c.elected(c.machines...), "acknowledged")
		c.split(c.n1)
		c.n1.kill()
		c.n1.fs.root.put(witnessRoot[1:], witness)
		c.n1.noteReturn()
		c.n1.swapDirectory(directory)
		c.leaderless(c.n1)
		c.heal()
		c.awaitVoting(c.n1)
	})
}

// It has its own disk, but cannot know that.
func TestASoleVoterSaysWhyItWaitsAndTakesAVouch(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		n2 := c.spare()
		c.n1.tell(c.plan)
		c.wait(sec)
		c.n1.kill()
		c.move(c.n1, n2)
		c.n1.start()
		c.wait(500 * ms)
		n2.kill()
		c.wait(3 * sec)
		c.asksToBeVouchedFor(c.n1)
		c.expect(c.survey().waits[0], "the judge would blame it")
		c.n1.process.vouch(c.n1.process.engine.Vouch)
		c.set(c.elected(c.n1), "acknowledged")
	})
}

// In each story the newcomer is down, and n1 has no reason to wait for it.
func TestTheJudgeExcusesNoNeedlessWaitOfASoleVoter(t *testing.T) {
	t.Parallel()
	for story, start := range map[string]func(c stage, n2 *machine){
		"it has heard of no newer map": func(c stage, n2 *machine) {
			n2.kill()
			c.n1.start()
		},
		"it has been answered": func(c stage, n2 *machine) {
			c.n1.plan = c.plan
			c.n1.start()
			c.wait(sec)
			n2.kill()
		},
		"it has been vouched for": func(c stage, n2 *machine) {
			n2.kill()
			c.n1.plan = c.plan
			c.n1.start()
			c.n1.process.vouch(c.n1.process.engine.Vouch)
		},
	} {
		t.Run(story, func(t *testing.T) {
			scenario(t, one, func(c stage) {
				n2 := c.spare()
				c.n1.tell(c.plan)
				c.n1.kill()
				c.move(c.n1, n2)
				start(c, n2)
				c.startJudge()
				for range 7 {
					c.begin(c.n1, counting)
					c.begin(c.n1, reading)
					c.wait(sec)
				}
				c.lulled = true
			})
		})
	}
}

// The guide lets an operator vouch for the old one of two, beside a current one that runs.
func TestTheOldOneOfTwoMayBeVouchedFor(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"it led", "it followed"} {
		t.Run(story, func(t *testing.T) {
			scenario(t, with(three, func(s *settings) { s.nodes = 2 }), func(c stage) {
				old := map[string]*machine{"it led": c.n1, "it followed": c.n2}[story]
				old.backUp()
				c.n1.kill() // so that it forgets a vote too
				c.n1.start()
				c.await("n1 to lead", func() bool { return c.status(c.n1).Serving })
				c.set(c.n1, "acknowledged")
				c.rollBackUnseen(old)
				c.leaderless(c.machines...)
				old.process.vouch(old.process.engine.Vouch)
				c.do(c.elected(c.machines...), reading)
			})
		})
	}
}

// n1 has its own disk and is its group's only voter, so it is a quorum. Only n2 has the newest map, and its frames say so.
func TestASoleVoterThatHearsOfANewerMapServesWithin5s(t *testing.T) {
	t.Parallel()
	for story, then := range map[string]func(c stage, n2 *machine){
		"the map never comes": func(c stage, n2 *machine) { n2.kill() },
		"the map comes late":  func(c stage, n2 *machine) { c.after(3*sec, func() { c.n1.tell(c.plan) }) },
	} {
		t.Run(story, func(t *testing.T) {
			if story == "the map never comes" { // see journal/bugs/69-a-sole-voter-waits-for-a-map.md
				known.Bug(t, 69, `n1 does not serve 5 s after its start`)
			}
			scenario(t, one, func(c stage) {
				c.set(c.n1, "acknowledged")
				n2 := c.spare()
				c.n1.tell(c.plan)
				c.wait(sec)
				c.n1.kill()
				c.move(c.n1, n2)
				c.n1.start()
				c.wait(500 * ms)
				then(c, n2)
				c.expect(c.within(4500*ms, ms, func() bool { return c.status(c.n1).Serving }), "n1 does not serve 5 s after its start")
			})
		})
	}
}
