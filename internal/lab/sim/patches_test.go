package sim

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/wire"
)

// With these, a checkpoint follows every few writes, and a whole snapshot every few patches.
const patchedKeys, patchedValueBytes = 24, 100

func patched(s settings) settings { return with(s, func(s *settings) { s.logBytes = 512 }) }

// pourRound writes so many keys in turn, and stops if the machine dies.
func (c stage) pourRound(m *machine, writes int) {
	for i := 0; i < writes && m.process != nil; i++ {
		c.pour(m, 0, c.calls%patchedKeys, patchedValueBytes)
		c.wait(5 * ms)
	}
}

// readBack leaves it to the checker whether every key has its last value.
func (c stage) readBack(m *machine) {
	for k := range patchedKeys {
		c.do(m, history.Op{Kind: history.Get, Keys: []string{key(0, strconv.Itoa(k))}})
	}
}

// checkpointFiles returns the names of the machine's whole snapshots, and of its patches.
func (m *machine) checkpointFiles() (snapshots, patches []string) {
	store := m.fs.find(storeDir)
	for _, name := range store.names() {
		if !strings.HasSuffix(name, ".snapshot") {
			continue
		}
		if parent, _, _ := kv.ParentOf(wire.ReadChecked(bytes.NewReader(store.entries[name].cached), name)); parent == 0 {
			snapshots = append(snapshots, name)
		} else {
			patches = append(patches, name)
		}
	}
	return snapshots, patches
}

// restOnAChain leaves the machine with a snapshot and three patches or more, and nothing else to do.
func (c stage) restOnAChain(m *machine) (files []string) {
	c.finishUpgrade()
	c.pourRound(c.n1, 2*patchedKeys)
	for range 100 {
		c.pourRound(c.n1, 4)
		c.wait(200 * ms)
		if snapshots, patches := m.checkpointFiles(); len(snapshots) == 1 && len(patches) >= 3 {
			return append(snapshots, patches...)
		}
	}
	c.expect(false, "the script is stuck: %v has no chain", m)
	return nil
}

// The node has the only copy. The steps begin at the upgrade, and take it through its first patches, a new snapshot, and the deletion of the old chain.
func TestCrashAtEveryStepOfPatchesAndTheirCleaning(t *testing.T) {
	t.Parallel()
	diedWhile := map[string]bool{}
	for step := 1; step <= 300; step++ {
		for _, death := range deaths {
			scenario(t, patched(one), func(c stage) {
				c.pourRound(c.n1, 2*patchedKeys)
				_, patches := c.n1.checkpointFiles()
				c.expect(len(patches) == 0, "it has saved %v before the upgrade was finished", patches)
				c.finishUpgrade()
				c.n1.dieAfter(step, death)
				c.pourRound(c.n1, 1000)
				if _, patches := c.n1.checkpointFiles(); len(patches) > 0 {
					for _, what := range []string{"saving a snapshot", "discarding"} {
						diedWhile[what] = diedWhile[what] || c.marks["died while "+what] > 0
					}
				}
				c.restartWhole(c.n1)
				c.n1.process.vouch(c.n1.process.engine.Vouch)
				c.elected(c.n1)
				c.readBack(c.n1)
				c.pourRound(c.n1, 12) // on top of what the crash has left
				c.n1.kill()
				c.restartWhole(c.n1)
				c.elected(c.n1)
				c.readBack(c.n1)
			})
		}
	}
	if !diedWhile["saving a snapshot"] || !diedWhile["discarding"] {
		t.Errorf("beside patches, it died only while %v", diedWhile)
	}
}

func TestPatchesFailOnAFullDisk(t *testing.T) {
	t.Parallel()
	for writes := range 40 {
		scenario(t, patched(one), func(c stage) {
			c.restOnAChain(c.n1)
			c.pourRound(c.n1, writes)
			c.n1.fs.full = true
			c.pourRound(c.n1, 16)
			c.n1.fs.full = false
			c.pourRound(c.n1, writes%20)
			c.n1.kill()
			c.restartWhole(c.n1)
			c.elected(c.n1)
			c.readBack(c.n1)
		})
	}
}

func TestAChainStaysSmall(t *testing.T) {
	t.Parallel()
	scenario(t, patched(one), func(c stage) {
		c.restOnAChain(c.n1)
		for range 50 {
			c.pourRound(c.n1, 7)
			c.wait(100 * ms)
			var bytes int64
			for _, name := range slices.Concat(c.n1.checkpointFiles()) {
				bytes += int64(len(c.n1.fs.find(storeDir + "/" + name).cached))
			}
			c.expect(bytes < 21*c.n1.replica(0).Bytes()/10, "its checkpoints take %d bytes", bytes)
		}
	})
}

// n3 must not start from the rest of its chain. It copies the group, and then serves it with n2.
func TestADamagedLinkOfAChainIsMendedFromAPeer(t *testing.T) {
	t.Parallel()
	for link := range 4 {
		for _, missing := range []bool{false, true} {
			scenario(t, patched(three), func(c stage) {
				name := c.restOnAChain(c.n3)[link]
				c.n3.tamper("had a checkpoint damaged", everyGroup)
				if store := c.n3.fs.find(storeDir); missing {
					store.take(name)
				} else {
					c.n3.fs.flipBit(&inode{entries: map[string]*inode{name: store.entries[name]}})
				}
				c.n3.start()
				c.expect(c.n3.process.disk.Incomplete(), "it has not noticed %s", name)
				c.awaitVoting(c.n3)
				c.wait(sec)
				c.n1.kill()
				c.readBack(c.elected(c.n2, c.n3))
			})
		}
	}
}

// The node has the only copy, and nothing more to write.
func TestADamagedLinkOfAChainIsReplacedFromMemory(t *testing.T) {
	t.Parallel()
	for link := range 4 {
		scenario(t, patched(one), func(c stage) {
			name, p := c.restOnAChain(c.n1)[link], c.n1.process
			files := p.disk.Files(p.engine, p.engine.Status().Groups)
			at := slices.IndexFunc(files, func(f disk.File) bool { return strings.HasSuffix(f.Path, "/"+name) })
			c.expect(at >= 0, "it would not reread %s", name)
			p.input(func() { p.rot(files[at]) })
			c.wait(2 * sec)
			c.expect(c.marks["replaced a damaged snapshot"] == 1, "it has not replaced %s", name)
			c.n1.kill()
			c.restartWhole(c.n1)
			c.elected(c.n1)
			c.readBack(c.n1)
		})
	}
}
