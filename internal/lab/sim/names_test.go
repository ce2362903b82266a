package sim

import "testing"

// takeOver starts an empty machine under the name of another, which alone is not told.
func (c stage) takeOver(old *machine) *machine {
	next := c.plan.Next()
	_ = next.Add(node(int(old.id)))
	next.Replace(old.id, next.Nodes[len(next.Nodes)-1].ID)
	c.publish(next)
	each(func(m *machine) { m.tell(next) }, c.allBut(old)...)
	return c.addMachine()
}

// succeed kills a machine, and returns its successor once the group has moved to that.
func (c stage) succeed(old *machine) *machine {
	old.kill()
	successor := c.takeOver(old)
	successor.start()
	c.await("the move to end", func() bool { return c.ledgers[0].config.Arrived() && c.ledgers[0].config.Target.Has(successor.id) })
	return successor
}

// With two others down the group needs the successor, which is restarted just as the old machine wakes.
func TestTheOldMachineWakesFirst(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "free")
		successor := c.succeed(c.n3)
		c.set(c.n1, "sold")
		each((*machine).kill, c.n1, c.n2, successor)
		c.n3.start()
		c.leaderless(c.n3, c.n4, c.n5)
		successor.start()
		c.do(c.elected(c.n4, c.n5, successor), reading)
	})
}

// The empty directory has voted, and is then hidden by the old one, whose replica still thinks that it votes.
func TestAReplacedDirectoryTakesItsPlaceBack(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "free")
		successor := c.succeed(c.n3)
		each((*machine).kill, c.n4, c.n5)
		c.set(c.elected(c.n1, c.n2, successor), "sold")
		each((*machine).kill, c.n1, c.n2, successor)
		next := c.plan.Next()
		next.Replace(successor.id, c.n3.id)
		c.publish(next)
		each(func(m *machine) { m.start(); m.tell(next) }, c.n3, c.n4, c.n5)
		c.leaderless(c.n3, c.n4, c.n5)
	})
}

// The successors never came, and the map wants none of the three that are left.
func TestReplacedMachinesServeForAsLongAsTheyAreNeeded(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "sold")
		replaced := []*machine{c.n3, c.n4, c.n5}
		for _, m := range replaced {
			c.takeOver(m)
		}
		c.wait(sec)
		each((*machine).kill, c.n1, c.n2)
		each(func(m *machine) { m.tell(c.plan) }, replaced...)
		for range 5 {
			c.set(c.elected(replaced...), "sold again")
			c.wait(4 * sec)
		}
	})
}
