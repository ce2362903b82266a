package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/wire"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk"
)

// Parts of a directory that go missing, and come back.

// The witness may name the last frame but one. Here the last frame does not follow that one.
func TestTheWitnessDoesNotVouchAcrossAGap(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.onThreeDisks() // n1, n2, n3
		each((*machine).kill, c.n1, c.n2, c.n3)
		c.wait(20 * ms)

		name := fmt.Sprintf("%016x.log", 1)
		store := c.n3.fs.find(storeDir)
		second := slices.Clone(store.entries[name].cached[sectorBytes : 2*sectorBytes]) // it has a base record
		c.n3.tamper("lost its log", everyGroup)
		store.take(name)
		// Its identity goes back too, so that it begins a file of that name again.
		var early bytes.Buffer
		text, _ := io.ReadAll(wire.ReadChecked(bytes.NewReader(store.entries["identity"].cached), "identity"))
		_ = wire.WriteChecked(&early, "identity", bytes.NewReader(bytes.Replace(text, []byte(`"newest":1`), []byte(`"newest":0`), 1)))
		store.put("identity", &inode{cached: early.Bytes(), stored: slices.Clone(early.Bytes())})
		c.n3.start()
		c.n3.kill()

		log := store.entries[name] // one sector has its old contents again, as on a mirror whose halves differ
		copy(log.cached[sectorBytes:], second)
		copy(log.stored[sectorBytes:], second)
		c.n3.start()
		c.wait(4 * sec)
		for _, m := range c.machines[2:] {
			c.end(c.begin(m, reading))
		}
	})
}

// n3 is started, for a moment, while an old copy is still being copied in. Then the rest arrives.
func TestADoubtReachesAReplicaThatWasOutOfSight(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		first, second := fmt.Sprintf("%016x.log", 1), fmt.Sprintf("%016x.log", 2)
		for c.n3.fs.find(storeDir+"/"+second) == nil {
			c.set(c.n1, fmt.Sprint(c.calls))
			c.wait(5 * ms)
		}
		c.onThreeDisks() // n1, n2, n3
		each((*machine).kill, c.n1, c.n2)
		c.wait(20 * ms)

		c.n3.rollBack()
		store := c.n3.fs.find(storeDir)
		late := store.entries[first]
		delete(store.entries, first)
		c.n3.start()
		c.n3.kill() // before its first turn is on disk
		store.put(first, late)
		c.n3.start()
		c.wait(4 * sec)
		for _, m := range c.machines[2:] {
			c.end(c.begin(m, reading))
		}
	})
}

// A part picks some of a store's files.
var parts = map[string]func(segments, snapshots []string) []string{
	"oldest segment": func(s, _ []string) []string { return s[:1] },
	"middle segment": func(s, _ []string) []string { return s[len(s)-2:][:1] },
	"newest segment": func(s, _ []string) []string { return s[len(s)-1:] },
	"whole log":      func(s, _ []string) []string { return s },
	"snapshots":      func(_, s []string) []string { return s[:len(s)/2] },
}

// hide reboots or kills the machine, and takes a part away until the result is called.
func (m *machine) hide(part string, stop func(*machine)) (putBack func()) {
	m.tamper("lost its "+part, everyGroup)
	stop(m)
	dir := m.fs.find(storeDir)
	ending := func(suffix string) []string {
		return slices.DeleteFunc(dir.names(), func(name string) bool { return !strings.HasSuffix(name, suffix) })
	}
	files := map[string]*inode{}
	for _, name := range parts[part](ending(".log"), ending(".snapshot")) {
		files[name] = dir.take(name)
	}
	return func() {
		m.kill()
		for name, file := range files {
			dir.put(name, file)
		}
	}
}

// manyGroups has a snapshot or two, and bases in each of several segments, after fillLog.
var manyGroups = with(five, func(s *settings) { s.groups, s.logBytes = 12, 4<<10 })

// offer sends a write to a group's leader, if it has one, and waits for the outcome.
func (c stage) offer(g int) {
	if leader, _ := c.leader(g); leader != nil {
		call := c.newCall(g, history.Op{Kind: history.Set, Keys: []string{key(g, "a")}, Values: []string{fmt.Sprint(c.calls)}}, false)
		c.try(leader, call)
		c.end(call)
	}
}

func (c stage) fillLog() {
	for i := 0; c.machines[0].fs.find(fmt.Sprintf("%s/%016x.log", storeDir, 3)) == nil || i%c.groups != 0; i++ {
		c.offer(i % c.groups)
	}
	c.wait(50 * ms)
}

func (c stage) allServe() {
	for g := range c.groups {
		c.expect(c.within(5*sec, ms, func() bool { leader, _ := c.leader(g); return leader != nil }), "group %d does not serve", g)
	}
}

func TestASoleNodeWaitsForAMissingFile(t *testing.T) {
	t.Parallel()
	for part := range parts {
		t.Run(part, func(t *testing.T) {
			scenario(t, with(manyGroups, func(s *settings) { s.nodes = 1 }), func(c stage) {
				c.fillLog()
				putBack := c.n1.hide(part, (*machine).reboot)
				_, _, err := disk.Open(c.n1.diskConfig(c.plan))
				c.expect(err != nil, "it started without its %s", part)
				putBack()
				c.startAndVouch(c.n1)
				c.allServe()
			})
		})
	}
}

// Most of the nodes, or all, start from the same incomplete copy. The groups that are whole go on for a good while.
func TestAFileThatIsPutBackHelps(t *testing.T) {
	t.Parallel()
	for part := range parts {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(part, ", ", nodes), func(t *testing.T) {
				scenario(t, manyGroups, func(c stage) {
					c.fillLog()
					each((*machine).kill, c.machines...)
					var putBack []func()
					for _, m := range c.machines[:nodes] {
						putBack = append(putBack, m.hide(part, (*machine).kill))
					}
					each((*machine).start, c.machines...)
					c.wait(3 * sec)
					c.expect(slices.ContainsFunc(c.n1.process.engine.Status().Groups, func(g group.Status) bool { return g.Leader == 0 }), "the script is stuck: nothing was lost")
					for i := range 50 * c.groups {
						c.offer(i % c.groups)
					}
					for i, m := range c.machines[:nodes] {
						putBack[i]()
						if m.start(); part == "newest segment" || part == "whole log" { // the witness has followed the shorter log
							m.process.forceVouch()
						}
					}
					c.allServe()
				})
			})
		}
	}
}

// Once it has copied its groups, it has no reason to keep the log.
func TestANodeThatHasCaughtUpLetsGoOfItsDamagedLog(t *testing.T) {
	t.Parallel()
	scenario(t, manyGroups, func(c stage) {
		c.fillLog()
		c.n3.hide("oldest segment", (*machine).kill)
		c.n3.start()
		c.wait(3 * sec)
		for i := range 50 * c.groups {
			c.offer(i % c.groups)
		}
		c.n3.kill()
		c.n3.start()
		c.expect(!c.n3.process.disk.Incomplete(), "the damage is still there")
	})
}

func (m *machine) segments() []string {
	return slices.DeleteFunc(m.fs.find(storeDir).names(), func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

// A start that its witness exposes begins a new file. Two nodes catch up and vote again. Later they reboot without that file.
func TestAMissingNewestFileAfterAFork(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		for _, m := range []*machine{c.n2, c.n3} {
			m.backUp()
			c.set(c.n1, fmt.Sprint("old", m))
			c.wait(50 * ms)
			m.rollBack()
			m.start()
			c.awaitVoting(m)
		}
		c.wait(sec)
		c.onThreeDisks() // n1, n2, n3
		c.n1.kill()
		for _, m := range []*machine{c.n2, c.n3} {
			m.fs.root = m.fs.root.copy() // the page cache has long been written back
			m.hide("newest segment", (*machine).reboot)
		}
		each((*machine).start, c.n2, c.n3)
		c.wait(4 * sec)
		for _, m := range c.machines[1:] {
			c.end(c.begin(m, reading))
		}
	})
}

// Power fails soon after the file was begun.
func TestAMissingNewestFileAfterAPowerCut(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 4 << 10 }), func(c stage) {
		c.cut([]*machine{c.n1}, []*machine{c.n4, c.n5})
		for len(c.n2.segments()) < 2 || len(c.n3.segments()) < 2 {
			c.set(c.n1, fmt.Sprint(c.calls))
		}
		c.set(c.n1, "acknowledged")
		c.n1.kill()
		for _, m := range []*machine{c.n2, c.n3} {
			m.kill()
			m.fs.losePower(m.fs.root, 0)
			m.hide("newest segment", (*machine).reboot)
			m.start()
		}
		c.leaderless(c.machines[1:]...)
	})
}

// The write is on n1, n2 and n3. Two of them start with a bad sector, and hear n1 once before it dies for good.
func TestAHeartbeatWritesOverNothing(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
		c.set(c.n1, "old")
		c.wait(50 * ms)
		harmed, at := []*machine{c.n2, c.n3}, map[*machine][]byte{}
		c.cut([]*machine{c.n1}, []*machine{c.n4, c.n5})
		for _, m := range harmed {
			at[m] = slices.Clone(m.fs.find(storeDir).entries[m.segments()[0]].cached)
		}
		for range 3 {
			c.set(c.n1, fmt.Sprint("acknowledged ", c.calls))
		}
		c.wait(20 * ms)
		c.cut(harmed, []*machine{c.n1}) // as if it died before its snapshots were through
		var putBack []func()
		for _, m := range harmed {
			m.tamper("has a bad sector", everyGroup)
			file := m.fs.find(storeDir).entries[m.segments()[0]]
			i := 0
			for file.cached[i] == at[m][i] {
				i++
			}
			file.cached[i] ^= 1
			putBack = append(putBack, func() { m.kill(); file.cached[i] ^= 1; m.start() })
			m.start()
		}
		c.wait(150 * ms)
		c.n1.kill()
		c.wait(sec)
		for _, f := range putBack {
			f()
		}
		for _, m := range harmed {
			r := m.replica(0).Replica()
			c.expect(r.Standing() == recovery.Sound, "%v has every byte back, and standing %d, and a log up to %d of %d committed", m, r.Standing(), r.LogEnd().Index, c.ledgers[0].top)
		}
		c.elected(c.machines[1:]...)
	})
}

// n1 starts without its log, n2 and n3 without some snapshots. Those groups stop, and the rest go on.
// n1's log is put back, as the guide says.
func TestALogThatIsPutBackIsNotDeleted(t *testing.T) {
	t.Parallel()
	scenario(t, manyGroups, func(c stage) {
		c.fillLog()
		c.fillLog()
		each((*machine).kill, c.machines...)
		old := c.n1.segments()
		putBack := c.n1.hide("whole log", (*machine).kill)
		for _, m := range []*machine{c.n2, c.n3} { // the same groups' snapshots
			m.tamper("lost snapshots", everyGroup)
			dir := m.fs.find(storeDir)
			for _, name := range dir.names() {
				if strings.HasSuffix(name, ".snapshot") && strings.HasPrefix(name, "0-") {
					dir.take(name)
				}
			}
		}
		each((*machine).start, c.machines...)
		c.wait(3 * sec)
		leader, _ := c.leader(0)
		c.expect(leader == nil, "the script is stuck: group 0 serves")
		putBack()
		c.n1.start()
		had := c.n1.replica(0).Replica().LogEnd()
		c.wait(2 * sec)
		for i := range 10 * c.groups {
			c.offer(i % c.groups)
		}
		left := c.n1.segments()
		c.n1.kill()
		c.n1.start()
		has := c.n1.replica(0).Replica().LogEnd()
		c.expect(has == had, "group 0 has had no leader, yet n1's copy went from %v to %v; put back %v, left %v", had, has, old, left)
		c.n1.process.forceVouch()
		c.allServe()
	})
}

// As TestAHeartbeatWritesOverNothing, but the heartbeat is a paused and deposed leader's.
func TestADeposedLeadersHeartbeatWritesOverNothing(t *testing.T) {
	t.Parallel()
	for _, wakes := range []string{"after the put-back (control)", "before the put-back", "before, and the guide is followed"} {
		t.Run(wakes, func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
				c.set(c.n1, "old")
				c.wait(300 * ms)
				harmed, at := []*machine{c.n2, c.n3}, map[*machine][]byte{}
				for _, m := range harmed {
					at[m] = slices.Clone(m.fs.find(storeDir).entries[m.segments()[0]].cached)
				}
				c.n1.pause()
				c.n5.kill()
				c.split(c.n1, c.n5)
				c.hold(rivalsOf(c.n4))
				c.set(c.elected(c.n4), "acknowledged") // on n4, n2 and n3
				c.wait(20 * ms)
				c.n4.kill() // for good
				var putBack []func()
				for _, m := range harmed {
					m.tamper("has a bad sector", everyGroup)
					file := m.fs.find(storeDir).entries[m.segments()[0]]
					i := 0
					for file.cached[i] == at[m][i] {
						i++
					}
					file.cached[i] ^= 1
					putBack = append(putBack, func() { m.kill(); file.cached[i] ^= 1; m.start() })
				}
				c.take()
				c.release()
				c.wait(100 * ms)
				c.links = network{}.links
				each((*machine).start, c.n2, c.n3, c.n5)
				if strings.HasPrefix(wakes, "before") {
					c.hold(kind(consensus.Append, consensus.Install).from(c.n1)) // heartbeats alone do it
					c.n1.resume()
					c.wait(250 * ms)
					c.n1.pause()
					c.take()
					c.release()
				}
				for _, f := range putBack {
					f()
				}
				if strings.HasSuffix(wakes, "followed") { // nothing was served meanwhile, and nothing is missing
					each(func(m *machine) { m.process.forceVouch() }, harmed...)
					c.do(c.elected(c.n2, c.n3, c.n5), reading)
					return
				}
				for _, m := range harmed {
					r := m.replica(0).Replica()
					c.expect(r.Standing() == recovery.Sound, "%v has every byte back, and standing %d, and a log up to %d of %d committed", m, r.Standing(), r.LogEnd().Index, c.ledgers[0].top)
				}
				c.n1.resume()
				c.elected(c.n1, c.n2, c.n3, c.n5)
			})
		})
	}
}

// A leader that outlives the damage hears from replicas that have written nothing. It must not hold that against their disks.
func TestABitThatIsPutBackHelpsThoughTheLeaderStayedUp(t *testing.T) {
	t.Parallel()
	for _, lagged := range []bool{false, true} {
		t.Run(fmt.Sprint("lagged=", lagged), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.logBytes = 1 << 20 }), func(c stage) {
				harmed := []*machine{c.n2, c.n3, c.n4}
				log := func(m *machine) []byte { return m.fs.find(storeDir).entries[m.segments()[0]].cached }
				c.set(c.n1, "old")
				c.wait(300 * ms)
				before := map[*machine][]byte{}
				for _, m := range harmed {
					before[m] = slices.Clone(log(m))
				}
				for i := range 3 {
					c.set(c.n1, fmt.Sprint("acknowledged", i))
					c.wait(20 * ms)
				}
				c.wait(300 * ms)
				if lagged {
					each((*machine).kill, c.n2, c.n3)
					c.set(c.n1, "on n1, n4 and n5")
					c.wait(300 * ms)
				}
				at := map[*machine]int{}
				for _, m := range harmed {
					m.tamper("has a bad sector", everyGroup)
					for log(m)[at[m]] == before[m][at[m]] {
						at[m]++
					}
					log(m)[at[m]] ^= 1
				}
				top := c.ledgers[0].top
				each((*machine).start, harmed...)
				c.wait(5 * sec)
				c.expect(c.ledgers[0].top == top, "the script is stuck: something was committed")
				for _, m := range harmed {
					m.kill()
					log(m)[at[m]] ^= 1
					m.start()
					c.wait(sec)
				}
				c.allServe()
			})
		})
	}
}
