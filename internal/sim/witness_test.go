package sim

import "testing"

// Ways to make a witness say the wrong thing of a disk.

func (m *machine) swapDirectory(other *inode) (was *inode) {
	was = m.fs.find(dataRoot)
	m.tamper("given another directory", false)
	m.fs.root.put(dataRoot[1:], other)
	m.start()
	return was
}

// Two of three are started on old copies by mistake. The operator then does as the guide says.
func TestTheNewerDirectoryIsPutBack(t *testing.T) {
	scenario(t, three, func(c stage) {
		old2, old3 := c.n2.fs.find(dataRoot).copy(), c.n3.fs.find(dataRoot).copy()
		c.busy(c.n1, 5)
		each((*machine).kill, c.machines...)
		new2, new3 := c.n2.swapDirectory(old2), c.n3.swapDirectory(old3)
		c.wait(sec)
		c.n2.swapDirectory(new2)
		c.n3.swapDirectory(new3)
		c.n1.start()
		each(func(m *machine) { m.process.input(m.process.engine.Vouch) }, c.n2, c.n3)
		c.elected(c.machines...)
	})
}

// n2 never reboots. It is restored to an early backup, recovers, takes a write, and is restored
// to a later backup. That log's batches are all numbered above the witness's.
func TestWitnessExposesARestoreOfALaterBackup(t *testing.T) {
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
	})
}
