package sim

import "testing"

// tailEntries counts the applied entries that the machine has in memory.
func (m *machine) tailEntries() (n int) {
	for range m.replica(0).Replica().Tail(0).All() {
		n++
	}
	return n
}

func (c stage) pourKeys(from, to int) {
	for k := from; k < to; k++ {
		c.pour(c.n1, 0, k, 1000)
		c.wait(5 * ms)
	}
}

func TestAGroupAtRestKeepsATailOnlyForAMemberThatLags(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.pourKeys(0, 200)
		c.wait(5 * sec)
		c.expect(c.n1.tailEntries() > 30 && c.n2.tailEntries() > 30, "the script is stuck: there is no tail")
		c.wait(7 * sec)
		for _, m := range c.machines {
			c.expect(m.tailEntries() <= 1, "%v keeps %d entries that nobody needs", m, m.tailEntries())
		}
		c.n3.kill()
		c.pourKeys(200, 220)
		c.wait(30 * sec)
		c.expect(c.n2.tailEntries() >= 20, "n2 could not help n3 to catch up")
		c.n3.start()
		c.await("n3 to catch up", func() bool { return c.status(c.n3).Applied == c.status(c.n1).Applied })
		c.expect(c.marks["took in a snapshot"] == 0, "n3 needed a snapshot")
	})
}

func TestASingleNodeKeepsNoTail(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.pourKeys(0, 200)
		c.wait(100 * ms)
		c.expect(c.n1.tailEntries() <= 1, "it keeps %d entries", c.n1.tailEntries())
	})
}
