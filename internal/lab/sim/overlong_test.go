package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/recovery"
)

// A replica that has lost records, and whose log is too long for one record, saves a snapshot before its base.

// lengthenLog has m save no snapshot while group 0 is written to.
func (c stage) lengthenLog(m *machine) {
	m.saveTime = time.Hour
	for i := range 60 {
		c.pour(c.n1, 0, i, 200)
		c.wait(5 * ms)
	}
	c.set(c.n1, "acknowledged")
	c.wait(200 * ms)
}

// loseItsWord leaves m with all of its files, and a witness that names another history.
func (c stage) loseItsWord(m *machine, old *inode) {
	m.swapDirectory(m.swapDirectory(old))
	c.wait(ms)
}

func (m *machine) sound() bool { return m.replica(0).Replica().Standing() == recovery.Sound }

// The node has the only copy. Group 1 has its base at once, and goes on writing while group 0 waits.
func TestCrashAtEveryStepOfAVouchThatWaits(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]bool{}
	for step := 1; step <= 150; step++ {
		scenario(t, with(one, func(s *settings) { s.groups, s.logBytes = 2, 1<<10 }), func(c stage) {
			old := c.n1.fs.find(dataRoot).copy()
			c.lengthenLog(c.n1)
			c.loseItsWord(c.n1, old)
			c.wait(3 * sec)
			c.n1.saveTime = 3 * sec
			c.n1.process.forceVouch()
			c.n1.dieAfter(step, deaths[step%2])
			for c.n1.process != nil {
				c.pour(c.n1, 1, 0, 100)
				c.wait(150 * ms)
			}
			c.n1.saveTime = 0
			c.n1.start()
			c.expect(c.n1.process != nil && c.n1.replica(0).Replica().LogEnd().Index > 60, "its only copy is gone")
			outcomes[c.n1.replica(0).Replica().BaseBatch() != 0] = true
			c.n1.process.forceVouch()
			c.allServe()
		})
	}
	if len(outcomes) != 2 {
		t.Errorf("the script is stuck: %v", outcomes)
	}
}

// The group is written to throughout, and the disk is full for a while.
func TestCrashAtEveryStepOfShorteningALog(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]bool{}
	for step := 1; step <= 40; step++ {
		scenario(t, with(three, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
			old := c.n3.fs.find(dataRoot).copy()
			c.lengthenLog(c.n3)
			c.n3.saveTime = 100 * ms
			c.loseItsWord(c.n3, old)
			c.await("a log that is too long", c.n3.replica(0).Replica().WantsCheckpoint)
			c.n3.fs.full = step%3 == 0
			c.n3.dieAfter(step, deaths[step%2])
			for i := 0; c.n3.process != nil; i++ {
				c.n3.fs.full = c.n3.fs.full && i < 20
				c.busy(c.n1, 1)
			}
			c.n3.fs.full = false
			c.n3.start()
			c.expect(c.n3.replica(0).Replica().LogEnd().Index > 60, "it has less than it had")
			outcomes[c.n3.replica(0).Replica().BaseBatch() != 0] = true
			for i := 0; !c.n3.sound(); i++ {
				c.expect(i < 100, "it is not cleared")
				c.busy(c.n1, 1)
			}
		})
	}
	if len(outcomes) != 2 {
		t.Errorf("the script is stuck: %v", outcomes)
	}
}

// It writes nothing, so no disk holds it back, and all that it took would stay in its memory.
func TestAReplicaThatCannotSaveItsSnapshotTakesNoMoreEntries(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		old := c.n3.fs.find(dataRoot).copy()
		c.lengthenLog(c.n3)
		c.loseItsWord(c.n3, old)
		c.n3.saveTime, c.n3.fs.full = 0, true
		r := c.n3.replica(0).Replica()
		c.await("a log that is too long", r.WantsCheckpoint)
		end := r.LogEnd().Index
		for i := range 1000 {
			c.pour(c.n1, 0, i%10, 200)
			c.wait(5 * ms)
		}
		c.expect(r.LogEnd().Index == end, "it keeps %d more entries in memory", r.LogEnd().Index-end)
		c.n3.fs.full = false
		c.awaitVoting(c.n3)
	})
}
