package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/disk"
)

// copyElsewhere stops the node, and has its next start be on a copy of its directory, on another machine.
// The first machine keeps the original, and a witness that vouches for it.
func (m *machine) copyElsewhere() (goBack func()) {
	m.kill()
	directory, witness, plan, home := m.fs.find(dataRoot).copy(), m.fs.find(witnessRoot), m.plan, m.home
	m.fs.root.put(witnessRoot[1:], newDirectory())
	m.becomeCopy()
	return func() {
		m.tamper("went back to its first machine", everyGroup)
		m.fs.root.put(witnessRoot[1:], witness)
		m.fs.root.put(dataRoot[1:], directory)
		m.plan, m.home = plan, home
		m.noteReturn()
	}
}

// If the copy served, the original would then give a stale read, for it sees just what a restarted process sees.
func TestASingleNodeIsCopiedAndGoesBack(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.set(c.n1, "old")
		goBack := c.n1.copyElsewhere()
		_, _, err := disk.Open(c.n1.diskConfig(c.plan))
		c.expect(err != nil && strings.Contains(err.Error(), "tappet salvage"), "the copy starts, or does not say what to do: %v", err)
		goBack()
		c.n1.start()
		c.do(c.elected(c.n1), reading)
	})
}

// The copies of a majority are given every word that an operator has. Then their originals start, beside the node that has seen nothing.
func TestAMajorityIsCopiedAndGoesBack(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "old")
		c.n5.kill()
		copied := c.allBut(c.n5)
		var returns []func()
		for _, m := range copied {
			returns = append(returns, m.copyElsewhere())
		}
		for _, m := range copied {
			m.start()
			m.process.forceVouch()
		}
		c.leaderless(copied...)
		for _, goBack := range returns {
			goBack()
		}
		each((*machine).start, c.machines...)
		c.do(c.elected(c.machines...), reading)
	})
}

// B1756. A copy counts for nothing, so four nodes that are up may not be the four that a reboot calls for.
func TestRebootedNodesSayThatACopyDoesNotCount(t *testing.T) {
	t.Parallel()
	powerCut := func(c stage, copied ...*machine) {
		c.set(c.n1, "before")
		each((*machine).reboot, c.machines...)
		each((*machine).becomeCopy, copied...)
		each((*machine).start, c.allBut(c.n5)...)
		c.leaderless(c.allBut(c.n5)...)
	}
	says := func(c stage, m *machine, want string) {
		waiting := c.status(m).Waiting
		c.expect(strings.Contains(waiting, want), "%v waits %q, which does not say %q", m, waiting, want)
	}
	scenario(t, five, func(c stage) {
		powerCut(c, c.n4)
		for _, m := range []*machine{c.n1, c.n2, c.n3} {
			says(c, m, "for 4 of the group's 5 nodes to be up, not counting 1 with a copied, old or damaged disk")
		}
		says(c, c.n4, "start the group's other nodes")
		c.n5.start()
		c.set(c.elected(c.machines...), "after")
	})
	scenario(t, five, func(c stage) {
		powerCut(c, c.n3, c.n4)
		c.n5.start()
		c.leaderless(c.machines...)
		for _, m := range []*machine{c.n1, c.n2, c.n5} {
			says(c, m, "for an operator, as the group's 5 nodes, not counting 2")
		}
		for _, m := range []*machine{c.n1, c.n2, c.n5} {
			m.process.vouch(m.process.engine.Vouch)
		}
		c.set(c.elected(c.machines...), "after")
	})
}

// Clones could not do this, as only one of those may go back at a time.
func TestTwoNodesAreCopiedTogetherAndBothGoBack(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		returns := []func(){c.n2.copyElsewhere(), c.n3.copyElsewhere()}
		each((*machine).start, c.n2, c.n3)
		each(c.awaitVoting, c.n2, c.n3)
		each((*machine).kill, c.n4, c.n5)
		c.set(c.elected(c.n1, c.n2, c.n3), "acknowledged")
		c.n1.kill()
		for _, goBack := range returns {
			goBack()
		}
		each((*machine).start, c.allBut(c.n1)...)
		c.leaderless(c.allBut(c.n1)...)
	})
}

// A service file starts what was left behind at each old machine's next boot. As mere suspects, the three would be a quorum.
func TestOriginalsThatRebootAfterAMoveServeNothing(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.set(c.n1, "old")
		var returns, movesOn []func()
		for _, m := range c.machines {
			returns = append(returns, m.copyElsewhere())
			m.start()
			c.awaitVoting(m)
			c.wait(100 * ms)
		}
		c.set(c.elected(c.machines...), "acknowledged")
		for i, m := range c.machines {
			movesOn = append(movesOn, m.copyElsewhere())
			returns[i]()
		}
		for _, m := range c.machines {
			for range 3 { // each start draws a higher generation
				m.reboot()
				m.start()
				c.wait(100 * ms)
			}
		}
		c.leaderless(c.machines...)
		for _, moveOn := range movesOn {
			moveOn()
		}
	})
}

// The judge gives it no operator, though it once needed one.
func TestASoleNodeThatKeepsItsWitnessRestartsUnaided(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.n1.reboot()
		c.startAndVouch(c.n1)
		c.awaitSettled()
		c.n1.kill()
		c.n1.start()
		c.do(c.n1, reading)
		c.awaitSettled()
	})
}

// It sees just what it would see had it only rebooted, so it waits in both cases.
func TestASoleNodeThatIsRolledBackWaits(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		c.set(c.n1, "old")
		c.n1.backUp()
		c.set(c.n1, "acknowledged")
		c.n1.kill()
		newest := c.n1.fs.find(dataRoot).copy()
		c.rollBackUnseen(c.n1)
		c.leaderless(c.n1)
		c.asksToBeVouchedFor(c.n1)
		c.putBackAndVouch(c.n1, newest)
	})
}

// The group moves off n3 and back, and n3 keeps its replica. Then n3 forgets both moves, and hears only n2, which knows of the first.
func TestAnOldDiskKeepsItsReplicaOnOldWord(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		n4 := c.spare()
		c.n3.backUp()
		c.hold(kind(consensus.Report).to(c.n3))
		c.move(c.n1, c.n2, n4)
		c.await("the move", func() bool { return c.status(c.n2).Arrived == c.plan.Version })
		c.wait(100 * ms)
		c.n2.kill()
		c.move(c.n1, c.n2, c.n3)
		c.await("the move back", func() bool { return c.status(c.n3).Arrived == c.plan.Version })
		c.take()
		c.release()

		c.split(c.n2, c.n3)
		c.rollBackUnseen(c.n3)
		c.n2.start()
		c.await("n3 to be misled", c.n3.replica(0).Replica().MovedOff)
		c.wait(2 * sec)
		c.expect(slices.Contains(c.ledgers[0].config.Voters, c.n3.replica(0).Replica().ID()), "n3 has lost its voter")
	})
}
