package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/history"
)

// Ways to make a witness say the wrong thing of a disk, and to damage one.

func (m *machine) swapDirectory(other *inode) (was *inode) {
	was = m.fs.find(dataRoot)
	m.tamper("given another directory", 0)
	m.fs.root.put(dataRoot[1:], other)
	m.start()
	return was
}

// Two of three are started on old copies by mistake. The operator then does as the guide says.
func TestTheNewerDirectoryIsPutBack(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		old2, old3 := c.n2.fs.find(dataRoot).copy(), c.n3.fs.find(dataRoot).copy()
		c.busy(c.n1, 5)
		each((*machine).kill, c.machines...)
		new2, new3 := c.n2.swapDirectory(old2), c.n3.swapDirectory(old3)
		c.wait(sec)
		c.n2.swapDirectory(new2)
		c.n3.swapDirectory(new3)
		c.n1.start()
		each(func(m *machine) { m.process.forceVouch() }, c.n2, c.n3)
		c.elected(c.machines...)
	})
}

// n2 never reboots. It is restored to an early backup, recovers, takes a write, and is restored
// to a later backup. That log's batches are all numbered above the witness's.
func TestWitnessExposesARestoreOfALaterBackup(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 256 }), func(c stage) {
		early := c.n2.fs.find(dataRoot).copy()
		c.busy(c.n1, 100)
		later := c.n2.swapDirectory(early)
		c.awaitSettled()
		c.onThreeDisks() // n1, n2, n3
		c.n1.kill()
		c.n2.swapDirectory(later)
		c.rollBackUnseen(c.n3) // the one deceiver
		c.wait(6 * sec)
		for _, m := range c.allBut(c.n1) {
			c.end(c.begin(m, reading))
		}
	})
}

// Two histories of one directory end in the same batch.
func TestAnotherHistoryOfTheSameLength(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		early := c.n2.fs.find(dataRoot).copy()
		c.busy(c.n1, 20)
		length := c.n2.syncedBatch
		later := c.n2.swapDirectory(early)
		for c.awaitVoting(c.n2); c.n2.syncedBatch < length; {
			c.busy(c.n1, 1)
		}
		c.n2.swapDirectory(later)
		c.expect(c.status(c.n2).Doubted, "the witness vouched for another history")
	})
}

// A reboot must not make mere suspects of two disks that are known to be old.
func TestExposedRollbacksThenReboot(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n2.backUp()
		c.onThreeDisks()
		c.n1.kill()
		for _, do := range []func(*machine){(*machine).rollBack, (*machine).start, (*machine).reboot, (*machine).start} {
			each(do, c.n2, c.n3)
		}
		c.leaderless(c.n2, c.n3, c.n4, c.n5)
	})
}

// As TestRolledBackNodeConfirmsTheOldLeader, with the witness.
func TestAmnesiacConfirmsTheOldLeader(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.n3.backUp()
		c.n1.pause()
		c.split(c.n1, c.n2)
		c.set(c.elected(c.n3, c.n4, c.n5), "new")
		c.links = network{}.links
		c.split(c.n4, c.n5)
		c.wait(10 * ms)
		c.n3.rollBack()
		c.n3.start()
		c.keepReading(c.n1, 300*ms)
		c.n1.resume()
		c.wait(sec)
	})
}

// Of four, one sound replica, one suspect and one amnesiac are up.
func TestThreeOfFourWithAnAmnesiac(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.nodes = 4 }), func(c stage) {
		each((*machine).backUp, c.n2, c.n3)
		c.cut([]*machine{c.n1}, []*machine{c.n4})
		c.set(c.n1, "acknowledged")
		c.n1.kill()
		c.wait(10 * ms)
		c.n2.rollBack()
		c.n2.start()
		c.rollBackUnseen(c.n3)
		c.leaderless(c.n2, c.n3, c.n4)
		c.mendLinks(c.n1)
		c.n1.start()
		c.leaderless(c.machines...)
		c.n3.process.vouch(c.n3.process.engine.Vouch) // which is safe only as every quorum now has n1
	})
}

// damageFrame flips a bit at an offset into the log's frame that holds the text.
func (m *machine) damageFrame(text string, offset int) {
	m.tamper("had a bit flipped", 0)
	dir := m.fs.find(storeDir)
	for _, name := range dir.names() {
		file := dir.entries[name]
		if at := bytes.Index(file.stored, []byte(text)); at >= 0 && strings.HasSuffix(name, ".log") {
			at += offset - at%sectorBytes
			file.stored[at] ^= 1
			file.cached[at] ^= 1
			return
		}
	}
	m.sim.violated("the script is stuck: %v has no frame with %q", m, text)
}

func (c stage) writeEachGroup() {
	for g := range c.groups {
		call := c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, "a")}, Values: []string{fmt.Sprint("value ", g, ".")}}, false)
		c.try(c.n1, call)
		c.expect(c.end(call).Answered(), "group %d does not serve", g)
		c.wait(20 * ms)
	}
}

// Three of five have a damaged log, each in another place.
func TestADamagedFrameCostsOnlyItsOwnGroups(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]int{"header": 2, "data": 30} {
		t.Run(name, func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.groups = 6 }), func(c stage) {
				c.writeEachGroup()
				each((*machine).kill, c.machines...)
				for g, m := range c.machines[2:] {
					m.damageFrame(fmt.Sprint("value ", g, "."), offset)
					m.start()
					for h := range c.groups {
						c.expect(m.replica(h).Status().Doubted == (h == g), "%v misjudges group %d", m, h)
					}
				}
				each((*machine).start, c.n1, c.n2)
				c.wait(3 * sec)
				c.writeEachGroup()
			})
		})
	}
}

// The second of two damaged frames held the only word of what was in the first.
func TestTwoDamagedFramesInARowCostEveryGroup(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 4 }), func(c stage) {
		c.writeEachGroup()
		c.n3.damageFrame("value 1.", 30)
		c.n3.damageFrame("value 2.", 30)
		c.n3.start()
		c.expect(c.n3.replica(1).Status().Doubted, "n3 trusts a replica that has lost a record")
	})
}

// What n3 lost is the one write that n4 and n5 lack, and its later records must not paper over that.
func TestAReplicaThatLostARecordDoesNotCount(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks()
		c.do(c.n1, counting)
		each((*machine).kill, c.n1, c.n2)
		c.n3.damageFrame("acknowledged", 30)
		for range 2 {
			c.n3.start()
			c.leaderless(c.n3, c.n4, c.n5)
			c.n3.kill()
		}
	})
}

// Nobody rolled n3 back, so the operator is right about what the node asks.
func TestVouchingLeavesKnownDamageAlone(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 2 }), func(c stage) {
		c.onThreeDisks()
		c.do(c.n1, counting)
		each((*machine).reboot, c.machines...)
		c.n3.damageFrame("acknowledged", 30)
		c.reconnect()
		each((*machine).start, c.n3, c.n4, c.n5)
		c.wait(3 * sec)
		c.vouch() // the simulator's own operator
		c.wait(3 * sec)
		for _, m := range c.machines[2:] {
			c.end(c.begin(m, reading))
		}
	})
}

// The second is the frame after the first, and is damaged once a start has skipped that.
func TestTwoFramesDamagedInTurn(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 2 }), func(c stage) {
		c.n2.backUp()
		c.onThreeDisks()
		c.wait(20 * ms)
		call := c.newCall(1, history.Op{Kind: history.Set, Keys: []string{key(1, "a")}, Values: []string{"other group"}}, false)
		c.try(c.n1, call)
		c.end(call)
		c.wait(20 * ms)
		c.n1.kill()
		c.n2.kill()
		c.n3.reboot()
		c.n3.damageFrame("acknowledged", 30)
		c.n3.start()
		c.n3.kill() // before its first turn is on disk
		c.n3.damageFrame("other group", 30)
		c.n3.start()
		c.rollBackUnseen(c.n2) // the one deceiver
		c.reconnect()
		c.wait(4 * sec)
		for _, m := range c.machines[1:] {
			c.end(c.begin(m, reading))
		}
	})
}

func TestSoleVoterHeedsItsWitness(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		old := c.n1.fs.find(dataRoot).copy()
		c.set(c.n1, "acknowledged")
		newer := c.n1.swapDirectory(old)
		c.leaderless(c.n1)
		c.n1.swapDirectory(newer)
		c.n1.process.forceVouch()
	})
}

func TestAFailedAppendIsNotSummarised(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.groups = 3 }), func(c stage) {
		c.writeEachGroup()
		c.n3.fs.full = true
		c.set(c.n1, strings.Repeat("x", 8<<10))
		c.await("a failed append", func() bool { return c.marks["found its disk full"] > 0 })
		c.n3.fs.full = false
		c.wait(200 * ms)
		c.n3.damageFrame("value 2.", 30)
		c.n3.start()
		c.expect(!c.n3.replica(1).Status().Doubted, "one damaged frame cost a group that it did not hold")
	})
}

// A start's frame of doubts was the same each time that one backup was started. So the witness of this
// boot named a frame of the history that was given up, and vouched for whatever frame followed it there.
func TestTheWitnessDoesNotVouchForAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"vouched", "late frames"} {
		t.Run(how, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				c.set(c.n1, "old")
				c.wait(300 * ms)
				c.n3.reboot()
				first := c.n3.fs.find(dataRoot).copy()
				var late *tape
				if how == "vouched" {
					c.split(c.n3)
					c.n3.start()
					c.wait(sec)
					c.asksToBeVouchedFor(c.n3)
					c.vouchFor(c.n3) // and that is the truth
				} else {
					c.record()
					c.n3.start()
					c.awaitVoting(c.n3)
					late = c.stopRecording()
				}
				c.wait(sec)
				second := c.n3.fs.find(dataRoot).copy()
				c.reconnect()
				c.wait(sec)

				c.onThreeDisks() // n1, n2, n3
				each((*machine).kill, c.n1, c.n2)
				c.wait(20 * ms)

				// n3 is the only disk that is ever touched: restored, rebooted, and restored to the later backup.
				c.n3.tamper("rolled back", everyGroup)
				c.n3.fs.root.put(dataRoot[1:], first)
				c.n3.reboot()
				c.n3.start()
				if late != nil {
					c.replay(late, c.n3)
				}
				c.wait(2 * sec)
				c.n3.swapDirectory(second)
				c.wait(4 * sec)
				for _, m := range c.machines[2:] {
					c.end(c.begin(m, reading))
				}
			})
		})
	}
}

// The same cause, by way of the starts file: a rollback with no reboot since passed for one that the witness cannot see.
func TestARepeatedStartExcusesNoRollback(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		first := c.n2.fs.find(dataRoot).copy()
		c.busy(c.n1, 5)
		c.split(c.n2)
		c.n2.swapDirectory(first.copy())
		c.n2.reboot()
		c.reconnect()
		c.n2.start()
		c.awaitSettled()
		second := c.n2.fs.find(dataRoot).copy()
		c.onThreeDisks()
		c.n1.kill()
		c.wait(20 * ms)
		c.n2.swapDirectory(first.copy())
		c.n2.swapDirectory(second)
		c.rollBackUnseen(c.n3) // the one deceiver
		c.wait(6 * sec)
		for _, m := range c.allBut(c.n1) {
			c.end(c.begin(m, reading))
		}
	})
}

func TestADirectoryWithNoReplicasForksUniquelyToo(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.split(c.n3)
		c.n3.wipe()
		c.n3.start()
		c.n3.reboot()
		first := c.n3.fs.find(dataRoot).copy()
		c.n3.start()
		c.reconnect()
		c.await("a frame", func() bool { return c.n3.syncedBatch > 2 })
		second := c.n3.fs.find(dataRoot).copy()
		c.awaitVoting(c.n3)
		c.awaitSettled()
		c.wait(sec)
		c.onThreeDisks()
		each((*machine).kill, c.n1, c.n2)
		c.wait(20 * ms)
		c.n3.tamper("rolled back", everyGroup)
		c.n3.fs.root.put(dataRoot[1:], first)
		c.n3.reboot()
		c.n3.start()
		c.n3.swapDirectory(second)
		c.wait(4 * sec)
		for _, m := range c.machines[2:] {
			c.end(c.begin(m, reading))
		}
	})
}
