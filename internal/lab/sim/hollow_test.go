package sim

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk"
)

// While a group is lost, a node keeps the log that it found, and deletes what it has added since.

var shortSegments = with(three, func(s *settings) { s.groups, s.logBytes = 4, 1<<10 })

// loseGroup starts n1 and n2 without a group's snapshots.
func (c stage) loseGroup(g int) (putBack func()) {
	harmed, files := c.machines[:2], map[*machine]map[string]*inode{}
	each((*machine).kill, c.machines...)
	for _, m := range harmed {
		m.tamper("lost snapshots", everyGroup)
		dir := m.fs.find(storeDir)
		files[m] = map[string]*inode{}
		for _, name := range dir.names() {
			if strings.HasPrefix(name, fmt.Sprint(g, "-")) {
				files[m][name] = dir.take(name)
			}
		}
	}
	each((*machine).start, c.machines...)
	c.wait(2 * sec)
	leader, _ := c.leader(g)
	c.expect(leader == nil, "the script is stuck: group %d serves", g)
	return func() {
		for _, m := range harmed {
			m.kill()
			for name, file := range files[m] {
				m.fs.find(storeDir).put(name, file)
			}
		}
	}
}

func (c stage) offerRounds(n int) {
	for i := range n * c.groups {
		c.offer(i % c.groups)
	}
}

// hollows counts the breaks in the numbers of the machine's segments.
func (m *machine) hollows() (n int) {
	var last, number uint64
	for _, name := range m.segments() {
		if _, _ = fmt.Sscanf(name, "%x.log", &number); last != 0 && number != last+1 {
			n++
		}
		last = number
	}
	return n
}

// stored is what a start would find, if it came now and the log had been harmed so.
func (c stage) stored(m *machine, harm func(store *inode)) []*group.Stored {
	f := &fileSystem{dice: c.dice, root: m.fs.root.copy()}
	harm(f.find(storeDir))
	config := m.diskConfig(c.plan)
	config.FS, config.Log = f, slog.New(slog.DiscardHandler)
	d, stored, err := disk.Open(config)
	c.expect(err == nil, "it does not start: %v", err)
	aside, _ := d.SetAside()
	c.expect(len(aside) == 0, "it cost the whole directory")
	return stored
}

// The steps span the first hollow, or the return to a whole log.
func TestCrashAtEveryStepOfHollowing(t *testing.T) {
	t.Parallel()
	const never = 1 << 20
	for _, mended := range []bool{false, true} {
		// play goes on until n1 dies or, if it never does, until the change.
		play := func(step int) (steps int, changed bool) {
			scenario(t, shortSegments, func(c stage) {
				c.offerRounds(10)
				putBack := c.loseGroup(3)
				if mended {
					c.offerRounds(15)
					putBack()
					each(c.restartWhole, c.n1, c.n2)
					c.allServe()
				}
				before := c.n1.hollows()
				for c.n1.dieAfter(step, deaths[step%2]); c.n1.process != nil && (step != never || !changed); changed = c.n1.hollows() != before {
					c.offerRounds(1)
				}
				steps = step - c.n1.fs.fuse
				if c.n1.dieAfter(0, nil); !mended {
					c.n1.start()
					c.wait(sec)
					c.offerRounds(10)
					putBack()
				}
				each(c.restartWhole, c.n1, c.n2)
				c.allServe()
			})
			return steps, changed
		}
		last, _ := play(never)
		outcomes := map[bool]bool{}
		for step := max(1, last-60); step <= last+10; step++ {
			_, changed := play(step)
			outcomes[changed] = true
		}
		if len(outcomes) != 2 {
			t.Errorf("mended: %v: the script is stuck: the steps miss the change", mended)
		}
	}
}

// The second group's only copies are in what the first start would have deleted.
func TestALaterStartLosesAnotherGroup(t *testing.T) {
	t.Parallel()
	scenario(t, shortSegments, func(c stage) {
		c.offerRounds(10)
		first := c.loseGroup(3)
		c.offerRounds(30)
		second := c.loseGroup(2)
		c.offerRounds(30)
		c.expect(c.n1.hollows() == 2, "it has %d hollows: %v", c.n1.hollows(), c.n1.segments())
		first()
		second()
		each(c.restartWhole, c.n1, c.n2)
		c.allServe()
		c.offerRounds(30)
		c.expect(c.n1.hollows() == 0, "it still keeps %v", c.n1.segments())
	})
}

// A gap that looks like a hollow may be none. No replica is believed that has forgotten something.
func TestABridgeSparesOnlyThoseThatLostNothing(t *testing.T) {
	t.Parallel()
	scenario(t, shortSegments, func(c stage) {
		c.offerRounds(10)
		putBack := c.loseGroup(3)
		c.n1.saveTime = 5 * sec // so no file is released
		c.offerRounds(10)
		for range 20 { // nothing after those shows what the other groups have lost
			c.offer(0)
		}
		c.wait(100 * ms)
		c.n1.kill()
		putBack()
		whole, spared := c.stored(c.n1, func(*inode) {}), 0
		try := func(what string, harm func(*inode)) {
			for _, s := range c.stored(c.n1, harm) {
				if s.Standing() != recovery.Amnesiac {
					c.expect(remembered(s) == remembered(whole[s.Group]), "without %s, group %d has forgotten something", what, s.Group)
					spared++
				}
			}
		}
		segments := c.n1.segments()
		for from, name := range segments {
			for to := from + 1; to <= len(segments); to++ {
				try(fmt.Sprint(segments[from:to]), func(store *inode) {
					for _, name := range segments[from:to] {
						store.take(name)
					}
				})
			}
			for at := 0; at < len(c.n1.fs.find(storeDir).entries[name].cached); at += sectorBytes {
				try(fmt.Sprint(name, "@", at), func(store *inode) { store.entries[name].cached[at] ^= 1 })
			}
		}
		c.expect(spared > 0, "the script is stuck")
	})
}

// The kept log has the group's replica, and the hollow had its end. A forced vouch would make a voter of it again.
func TestAReplicaThatWasDroppedInAHollowStaysDropped(t *testing.T) {
	t.Parallel()
	scenario(t, with(shortSegments, func(s *settings) { s.groups = 5 }), func(c stage) {
		const moved = 4
		snapshots := map[string]*inode{} // as if none could be deleted
		c.spare()
		rounds := func(n int) {
			for i := range n * moved {
				c.offer(i % moved)
				for name, file := range c.n1.fs.find(storeDir).entries {
					if strings.HasPrefix(name, fmt.Sprint(moved, "-")) {
						snapshots[name] = file.copy()
					}
				}
			}
		}
		rounds(10)
		putBack := c.loseGroup(3)
		rounds(10)
		next := c.plan.Next()
		next.Groups[moved] = placement.Group{Leader: 2, Epoch: next.Version, Members: []placement.NodeID{2, 3, 4}, Former: []placement.NodeID{1}}
		c.publish(next)
		each(func(m *machine) { m.tell(next) }, c.machines...)
		c.await("n1 to retire", func() bool { return c.n1.replica(moved) == nil })
		rounds(30)
		c.expect(c.n1.hollows() == 1, "the script is stuck: %v", c.n1.segments())
		c.n1.kill()
		stored := c.stored(c.n1, func(store *inode) { maps.Copy(store.entries, snapshots) })
		c.expect(!slices.ContainsFunc(stored, func(s *group.Stored) bool { return s.Group == moved }), "the replica is back")
		putBack()
	})
}
