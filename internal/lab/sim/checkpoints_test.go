package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk"
)

var deaths = []func(*machine){(*machine).kill, (*machine).reboot}

// pour writes one of a group's keys, and does not wait.
func (c stage) pour(m *machine, g, k, bytes int) {
	op := history.Op{Kind: history.Set, Keys: []string{key(g, fmt.Sprint(k))}, Values: []string{fmt.Sprintf("%*d", bytes, c.calls)}}
	c.try(m, c.newCall(g, op, false))
}

// logBytes is what the machine's log takes of its disk.
func (m *machine) logBytes() (bytes int64) {
	for name, file := range m.fs.find(storeDir).entries {
		if strings.HasSuffix(name, ".log") {
			bytes += int64(len(file.cached))
		}
	}
	return bytes
}

// restartWhole starts a machine whose disk nobody has touched.
func (c stage) restartWhole(m *machine) {
	m.start()
	for _, g := range m.process.engine.Status().Groups {
		c.expect(m.replica(int(g.Group)).Replica().BaseBatch() != 0, "%v has no replica of group %d on its disk", m, g.Group)
	}
}

// The node has the only copy. It logs several segments during each snapshot, and with many groups it saves two at once.
func TestCrashAtEveryStepOfSlowCheckpoints(t *testing.T) {
	t.Parallel()
	for _, groups := range []int{1, savedInPairs} {
		for step := 1; step <= 100; step++ {
			scenario(t, with(one, func(s *settings) { s.groups, s.logBytes = groups, 512 }), func(c stage) {
				c.n1.saveTime = 30 * ms
				for i := 0; c.n1.process != nil; i++ {
					if i == 60+step/2 {
						c.n1.dieAfter(step, deaths[step%2])
					}
					c.pour(c.n1, i%groups, i%3, 100)
					c.wait(5 * ms)
				}
				c.restartWhole(c.n1)
				c.wait(3 * sec)
				c.n1.reboot() // with the checkpoint that was cut short in the midst of its log
				c.restartWhole(c.n1)
			})
		}
	}
}

const savedInPairs = 16 // groups

func TestCheckpointsFailOnAFullDisk(t *testing.T) {
	t.Parallel()
	for writes := 40; writes < 70; writes++ {
		scenario(t, with(one, func(s *settings) { s.logBytes = 512 }), func(c stage) {
			c.n1.saveTime = 30 * ms
			for i := range writes + 20 {
				c.n1.fs.full = i >= writes && i < writes+16
				c.pour(c.n1, 0, i, 100)
				c.wait(5 * ms)
			}
			c.n1.saveTime = sec
			c.wait(100 * ms)
			deaths[writes%2](c.n1)
			c.restartWhole(c.n1)
		})
	}
}

func TestCrashAtEveryStepOfASnapshotThatOvertakesACheckpoint(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 80; step++ {
		scenario(t, cramped, func(c stage) {
			c.n3.saveTime = 700 * ms
			c.busy(c.n1, 3)
			c.split(c.n3)
			c.busy(c.n1, 10)
			c.n3.dieAfter(step, deaths[step%2])
			c.reconnect()
			for base := uint64(0); c.n3.process != nil; c.wait(50 * ms) {
				c.expect(c.status(c.n3).Snapshot >= base, "its base went back")
				base = c.status(c.n3).Snapshot
				c.busy(c.n1, 1)
			}
			c.restartWhole(c.n3)
		})
	}
}

// A checkpoint needs the frames from its beginning on, and none before.
func TestAFrameIsLostDuringACheckpoint(t *testing.T) {
	t.Parallel()
	scenario(t, with(three, func(s *settings) { s.logBytes = 2 << 10 }), func(c stage) {
		c.n3.saveTime = 100 * ms
		for c.marks["snapshot saved"] < 30 {
			c.busy(c.n1, 1)
		}
		c.n3.kill()
		open := func(f *fileSystem) []*group.Stored {
			config := c.n3.diskConfig(c.plan)
			config.FS, config.Log = f, slog.New(slog.DiscardHandler)
			d, stored, err := disk.Open(config)
			c.expect(err == nil, "it does not start: %v", err)
			aside, _ := d.SetAside()
			c.expect(len(aside) == 0, "one frame cost it the whole directory")
			return stored
		}
		clone := func() *fileSystem { return &fileSystem{dice: c.dice, root: c.n3.fs.root.copy()} }
		want, outcomes := remembered(open(clone())[0]), map[bool]int{}
		store := c.n3.fs.find(storeDir)
		for _, name := range slices.DeleteFunc(store.names(), func(name string) bool { return !strings.HasSuffix(name, ".log") }) {
			for at := 0; at < len(store.entries[name].cached); at += sectorBytes {
				f := clone()
				f.find(storeDir + "/" + name).cached[at] ^= 1
				stored := open(f)
				whole := len(stored) > 0 && stored[0].Standing() != recovery.Amnesiac
				c.expect(!whole || remembered(stored[0]) == want, "without %s@%d, it has forgotten something", name, at)
				outcomes[whole]++
			}
		}
		c.expect(len(outcomes) == 2, "the script is stuck: %v", outcomes)
	})
}

// A burst leaves a long log. Then nothing more is asked of the node, which may die at any step, or never.
func TestAnIdleLogShrinks(t *testing.T) {
	t.Parallel()
	const keys, valueBytes = 40, 1000
	for step := 0; step <= 60; step++ {
		scenario(t, with(one, func(s *settings) { s.groups, s.logBytes = 4, 1<<10 }), func(c stage) {
			c.n1.saveTime = 2 * sec
			for i := range 4 * keys {
				c.pour(c.n1, i%c.groups, i%keys, valueBytes)
				c.wait(3 * ms)
			}
			c.wait(50 * ms)
			c.expect(c.n1.logBytes() > 4*keys*valueBytes, "the script is stuck: the log is short")
			c.n1.saveTime = 0
			c.n1.dieAfter(step, deaths[step%2])
			c.wait(8 * sec)
			c.n1.dieAfter(0, nil)
			c.restartWhole(c.n1)
			c.wait(8 * sec)
			c.expect(c.n1.logBytes() < 2*keys*valueBytes, "dying at step %d, it keeps %d bytes of log", step, c.n1.logBytes())
		})
	}
}

// One group is busy, and all the others are written to now and then.
func TestTheLogIsShortWithManyGroups(t *testing.T) {
	t.Parallel()
	scenario(t, with(one, func(s *settings) { s.groups, s.logBytes = 200, 64<<10 }), func(c stage) {
		for i := range 1500 {
			c.pour(c.n1, 0, 0, 2000)
			c.pour(c.n1, i%c.groups, 1, 1)
			c.wait(4 * ms)
			c.expect(c.n1.logBytes() < 6*4*c.logBytes, "it keeps %d bytes of log", c.n1.logBytes())
		}
	})
}

// The log may have the only copy of the lost group. But what is logged after the start has nothing of it.
func TestALostGroupDoesNotFillTheDisks(t *testing.T) {
	t.Parallel()
	scenario(t, manyGroups, func(c stage) {
		c.fillLog()
		each((*machine).kill, c.machines...)
		var putBack []func()
		for _, m := range c.machines[:3] {
			putBack = append(putBack, m.hide("snapshots", (*machine).kill))
		}
		each((*machine).start, c.machines...)
		c.wait(3 * sec)
		before := c.n1.logBytes()
		for i := range 100 * c.groups {
			c.offer(i % c.groups)
		}
		c.expect(c.n1.logBytes() < before+8*4*c.logBytes, "n1 has %d bytes of log, and began with %d", c.n1.logBytes(), before)
		for i, m := range c.machines[:3] {
			putBack[i]()
			m.start()
		}
		c.allServe()
	})
}

// Every group writes in the founding frame, and in the one after a reboot. Two nodes can lose either, and nobody need notice.
func TestTwoNodesLoseAFrameOfEveryGroup(t *testing.T) {
	t.Parallel()
	for _, reboots := range []bool{false, true} {
		scenario(t, with(five, func(s *settings) { s.groups = 6 }), func(c stage) {
			victims, name := []*machine{c.n4, c.n5}, fmt.Sprintf("%s/%016x.log", storeDir, 1)
			for _, m := range victims {
				at := sectorBytes // after the frame that begins a run
				if reboots {
					m.reboot()
					for log := m.fs.find(name).stored; at < len(log) && slices.Max(log[at:]) != 0; {
						at += sectorBytes
					}
					at += sectorBytes
					m.start()
					c.wait(2 * sec)
				}
				c.writeEachGroup()
				m.tamper("had a bit flipped", everyGroup)
				m.fs.find(name).cached[at] ^= 1
				m.fs.find(name).stored[at] ^= 1
			}
			each((*machine).start, victims...)
			whole := func(g group.Status) bool { return g.Voting }
			c.expect(c.n5.process.disk.Incomplete() && !slices.ContainsFunc(c.n5.process.engine.Status().Groups, whole), "the script is stuck: it did not cost every group")
			c.writeEachGroup()
			c.wait(5 * sec)
			for _, m := range victims {
				c.expect(!slices.ContainsFunc(m.process.engine.Status().Groups, func(g group.Status) bool { return !whole(g) }), "%v has not caught up", m)
			}
		})
	}
}
