package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/known"
)

const memoryLimit, storedBytes = 80_000, 1000

// shareOnlyN1 has n2 lead group 1 and n4 group 2. Only n1 has both, so their leaders have room when it has none.
func shareOnlyN1(t *testing.T, group0 []placement.NodeID, script func(c stage)) {
	scenario(t, with(five, func(s *settings) { s.groups = 3 }), func(c stage) {
		next := c.plan.Next()
		for g, members := range [][]placement.NodeID{group0, {1, 2, 3}, {1, 4, 5}} {
			next.Groups[g] = placement.Group{Members: members, Former: c.plan.Groups[g].Members, Leader: members[1], Epoch: next.Version}
		}
		c.publish(next)
		each(func(m *machine) { m.tell(next) }, c.machines...)
		c.wait(10 * sec)
		each(func(m *machine) { m.process.engine.MemoryBytesMax = memoryLimit }, c.machines...)
		script(c)
	})
}

// joining makes the two leaders neighbours.
var joining = []placement.NodeID{2, 3, 4}

func (c stage) servesKey(m *machine, group, i int, op history.Op) bool {
	c.wait(100 * ms)
	op.Keys = []string{key(group, fmt.Sprint(i))}
	call := c.newCall(group, op, false)
	c.try(m, call)
	return c.end(call).Answered()
}

func (c stage) storesKey(m *machine, group, i int) bool {
	return c.servesKey(m, group, i, setting(fmt.Sprint(group, i, strings.Repeat("x", storedBytes))))
}

// fillGroup stores 70 values, or as many as it may.
func (c stage) fillGroup(m *machine, group int) (bytes int) {
	for i := 0; i < 70 && c.storesKey(m, group, i); i++ {
		bytes += storedBytes
	}
	return bytes
}

func (c stage) fillsN1To(limit int) {
	stored := c.fillGroup(c.n2, 1) + c.fillGroup(c.n4, 2)
	c.expect(limit <= stored && stored <= limit*5/4, "n1 has to hold %d bytes, and its limit is %d", stored, limit)
}

func TestALeaderRefusesForAFollowerThatIsFull(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]bool{"up": false, "down": true} {
		t.Run(name, func(t *testing.T) {
			shareOnlyN1(t, joining, func(c stage) {
				if down {
					c.n1.kill()
				}
				c.fillsN1To(memoryLimit)
				c.expect(c.n4.process.engine.Status().Groups[1].OutOfMemory, "the signals do not show it")

				for i := range 20 {
					c.expect(c.servesKey(c.n2, 1, i, history.Op{Kind: history.Del}), "a delete was refused")
				}
				c.wait(sec)
				c.expect(c.storesKey(c.n4, 2, 70), "deletes in one group made no room in the other")
			})
		})
	}
}

// n3 misses the deletes, and goes on telling n4 how large the group was.
func TestAFollowerThatIsBehindCausesNoOOM(t *testing.T) {
	t.Parallel()
	shareOnlyN1(t, joining, func(c stage) {
		c.fillsN1To(memoryLimit)
		c.cut([]*machine{c.n1, c.n2}, []*machine{c.n3})
		for i := range 70 {
			c.expect(c.servesKey(c.n2, 1, i, history.Op{Kind: history.Del}), "a delete was refused")
		}
		c.wait(5 * sec)
		c.expect(c.storesKey(c.n4, 2, 70), "a write was refused for data that had been deleted")
	})
}

func TestLeadersThatNeverMeetRefuseForANodeThatIsDown(t *testing.T) {
	t.Parallel()
	shareOnlyN1(t, []placement.NodeID{1, 2, 3}, func(c stage) {
		next := c.plan.Next()
		for g := range next.Groups {
			next.Groups[g].Former = nil // those are neighbours too
		}
		c.publish(next)
		each(func(m *machine) { m.tell(next) }, c.machines...)
		c.n1.kill()
		c.fillsN1To(memoryLimit)
	})
}

func TestALowerLimitStopsWritesOnlyWhileItsNodeCanTakeNoMore(t *testing.T) {
	t.Parallel()
	shareOnlyN1(t, joining, func(c stage) {
		c.n1.process.engine.MemoryBytesMax = memoryLimit / 10
		for i := range 20 {
			c.expect(c.storesKey(c.n2, 1, i), "a write was refused, though n1 could take it")
		}
		c.n1.process.engine.ShortOfMemory = true
		c.wait(sec)
		c.expect(!c.storesKey(c.n2, 1, 20), "n1 is near its bound, and was given more")
		c.n1.kill()
		c.wait(3 * sec)
		c.expect(c.storesKey(c.n2, 1, 21), "n1 is down, and its limit still stops the group")
		c.n1.start()
		c.n1.process.engine.MemoryBytesMax = memoryLimit
	})
}

func TestANodeThatCanTakeNoMoreIsGivenNoGroup(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(c stage){
		"it has room again": func(c stage) { c.n2.process.engine.ShortOfMemory = false },
		"keys are deleted": func(c stage) {
			for i := range 15 {
				c.expect(c.servesKey(c.n4, 2, i, history.Op{Kind: history.Del}), "a delete was refused")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			shareOnlyN1(t, joining, func(c stage) {
				for i := range 20 {
					c.storesKey(c.n4, 2, i)
				}
				n2 := c.n2.process.engine
				n2.MemoryBytesMax, n2.ShortOfMemory = memoryLimit/10, true
				c.wait(sec)
				next := c.plan.Next()
				next.Groups[2] = placement.Group{Members: []placement.NodeID{2, 4, 5}, Former: c.plan.Groups[2].Members, Leader: 4, Epoch: next.Version}
				c.publish(next)
				each(func(m *machine) { m.tell(next) }, c.machines...)
				moved := func() bool { return c.n2.replica(2) != nil && c.n2.replica(2).Bytes() > storedBytes }
				c.expect(!c.within(10*sec, 100*ms, moved), "n2 is near its bound, and was given another group")
				end(c)
				c.expect(c.within(10*sec, 100*ms, moved), "the move still waits")
				n2.MemoryBytesMax, n2.ShortOfMemory = memoryLimit, false
			})
		})
	}
}

func (c stage) leaveN1Behind() {
	c.n1.kill()
	c.fillGroup(c.n2, 1)
	for range 100 { // more than the log keeps
		c.storesKey(c.n2, 1, 0)
	}
}

// startN1Short has n1 say that it is near its bound before it can be sent anything.
func (c stage) startN1Short() *engine.Engine {
	c.cut([]*machine{c.n2, c.n3}, []*machine{c.n1})
	c.n1.start()
	n1 := c.n1.process.engine
	n1.MemoryBytesMax, n1.ShortOfMemory = memoryLimit/10, true
	c.wait(sec)
	each(c.mendLinks, c.machines...)
	c.wait(5 * sec)
	return n1
}

func TestANodeThatCanTakeNoMoreCatchesUpOnlyIfItIsNeeded(t *testing.T) {
	t.Parallel()
	shareOnlyN1(t, joining, func(c stage) {
		c.leaveN1Behind()
		n1 := c.startN1Short()
		c.expect(c.n1.replica(1).Bytes() < storedBytes, "n1 is near its bound, and was sent a snapshot")
		c.n3.kill()
		c.wait(3 * sec)
		c.expect(c.servesKey(c.n2, 1, 0, history.Op{Kind: history.Del}), "the group needs n1, and has stopped")
		n1.MemoryBytesMax, n1.ShortOfMemory = memoryLimit, false
	})
}

// B30. Whatever happens while n1 has neither its old keys nor the new ones, it must end with those of its peers.
func TestAReplicaWithNoRoomForTwoStatesDropsItsOwnFirst(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(c stage){
		"writes go on": func(c stage) {
			for i := 0; c.n1.replica(1).Vacated(); i++ {
				c.expect(i < 50 && c.servesKey(c.n2, 1, 0, setting(fmt.Sprint(i, strings.Repeat("y", 5*storedBytes)))), "a write was refused")
			}
			c.expect(!c.within(3*sec, 10*ms, c.n1.replica(1).Vacated), "the leader has not kept the entries that n1 needs next")
		},
		"it restarts":      func(c stage) { c.n1.kill(); c.n1.start() },
		"its leader dies":  func(c stage) { c.n2.kill() },
		"both others stop": func(c stage) { c.n2.kill(); c.n3.kill(); c.wait(3 * sec); c.n3.start() },
	} {
		t.Run(name, func(t *testing.T) {
			shareOnlyN1(t, []placement.NodeID{1, 4, 5}, func(c stage) {
				for i := range 40 {
					c.expect(c.storesKey(c.n2, 1, i), "a write was refused")
				}
				c.leaveN1Behind()
				c.n1.start()
				c.n1.process.engine.RoomBytes = memoryLimit * 5 / 4
				dropped := func() bool { return c.n1.replica(1).Vacated() && c.n1.replica(1).State().Keys() == 0 }
				c.expect(c.within(5*sec, 10*ms, dropped), "n1 has kept its old state beside the new one")
				meanwhile(c)
				caughtUp := func() bool { return c.n1.replica(1).State().Keys() == c.n3.replica(1).State().Keys() }
				c.expect(c.within(10*sec, 100*ms, caughtUp), "n1 has not caught up")
			})
		})
	}
}

// A removal leaves n1 more than it can take, and the operator answers with another node.
func TestMovesThatWaitForRoomHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	const groups = 24
	s := newSimulation(newDice(*first), with(cramped, func(s *settings) { s.nodes, s.groups, s.scripted = 6, 1+groups, false }), audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.startOperator()
		c, n1, n6 := stage{simulation: s}, s.machine(1), s.machine(6)
		for g := 1; g <= groups; g++ {
			for i := range 10 {
				leader, _ := s.leader(g)
				c.expect(c.storesKey(leader, g, i), "a write was refused")
			}
		}
		c.wait(sec)
		e := n1.process.engine
		e.MemoryBytesMax, e.ShortOfMemory = e.Status().Bytes*11/12, true
		c.wait(sec)
		s.removeNode(n6)
		removed := func() bool { return s.plan.Node(n6.id).State == placement.Removed }
		c.expect(!c.within(20*sec, 100*ms, removed), "n1 was given groups that it has no room for")
		s.addNode()
		c.expect(c.within(60*sec, 100*ms, removed), "the new node has room, and the removal still waits")
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The simulator has no fixed allowance, so here the bound is three times the limit.
func TestNoSnapshotTakesANodePastItsBound(t *testing.T) {
	t.Parallel()
	known.Bug(t, 30, `n1 holds \d+ bytes`)
	for name, needed := range map[string]bool{"it is large": false, "the group needs it": true} {
		t.Run(name, func(t *testing.T) {
			shareOnlyN1(t, joining, func(c stage) {
				c.leaveN1Behind()
				c.n1.start()
				n1 := c.n1.process.engine
				n1.MemoryBytesMax, n1.ShortOfMemory = memoryLimit/10, needed
				if needed {
					c.n3.kill()
				}
				c.wait(5 * sec)
				c.expect(c.n1.replica(1).Bytes() <= 3*n1.MemoryBytesMax, "n1 holds %d bytes", c.n1.replica(1).Bytes())
				n1.MemoryBytesMax, n1.ShortOfMemory = memoryLimit, false
			})
		})
	}
}

// The leader keeps a quarter of a group's size in its log, and entries ask for no room.
func TestNoBacklogOfEntriesTakesANodePastItsBound(t *testing.T) {
	t.Parallel()
	known.Bug(t, 30, `n1 holds \d+ bytes`)
	shareOnlyN1(t, joining, func(c stage) {
		for i := range 60 {
			if i == 50 {
				c.n1.kill()
			}
			c.expect(c.storesKey(c.n2, 1, i), "a write was refused")
		}
		c.startN1Short()
		c.expect(c.n1.replica(1).Bytes() <= 55*storedBytes, "n1 holds %d bytes", c.n1.replica(1).Bytes())
		c.n1.process.engine.MemoryBytesMax, c.n1.process.engine.ShortOfMemory = memoryLimit, false
	})
}

// n1 is a suspect until it has caught up, and only a leader can send it what it lacks. So that cannot wait until it is needed.
func TestARebootedNodeThatIsKeptBehindHelpsToElect(t *testing.T) {
	t.Parallel()
	shareOnlyN1(t, joining, func(c stage) {
		c.leaveN1Behind()
		c.n1.reboot()
		n1 := c.startN1Short()
		c.n2.kill()
		c.wait(3 * sec)
		c.expect(c.servesKey(c.n3, 1, 0, history.Op{Kind: history.Del}), "two of three voters are up, and the group has stopped")
		n1.MemoryBytesMax, n1.ShortOfMemory = memoryLimit, false
	})
}
