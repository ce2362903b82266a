package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// As TestAnOldDirectoryBesideOneDeceiver, but the old disks are from when the group had two voters. It has five by now.
// Neither holds the record that disowns the directory, so two of two must be no quorum with a suspect in it (B12).
func TestAnOldDirectoryBesideOneDeceiverOfTwoVoters(t *testing.T) {
	t.Parallel()
	for _, founders := range []int{3, 2} { // 3 is the control
		t.Run(fmt.Sprint(founders), func(t *testing.T) {
			scenario(t, with(five, func(s *settings) { s.nodes = founders }), func(c stage) {
				c.set(c.n1, "old")
				c.wait(100 * ms)
				c.n1.backUp()
				c.n2.kill()
				directory, witness, plan := c.n2.fs.find(dataRoot).copy(), c.n2.fs.find(witnessRoot), c.n2.plan
				c.n2.restartWith(newDirectory()) // on another machine
				if !c.within(10*sec, ms, func() bool { return c.status(c.n2).Voting }) {
					c.expect(founders == 2, "three voters need an operator")
					c.asksToBeVouchedFor(c.n2) // who then promises not to go back
					return
				}
				for len(c.machines) < 5 {
					c.spare()
				}
				c.move(c.machines...)
				c.awaitSettled()
				c.set(c.elected(c.machines...), "acknowledged")
				c.wait(sec)

				c.split(c.n1, c.n2)
				c.n2.kill()
				c.n2.fs.root.put(witnessRoot[1:], witness) // on its first machine again
				c.n2.plan = plan
				c.n2.noteReturn()
				c.n2.swapDirectory(directory)
				c.rollBackUnseen(c.n1) // the one deceiver
				c.wait(4 * sec)
				c.end(c.begin(c.n1, reading))
				c.end(c.begin(c.n2, reading))
			})
		})
	}
}

// An earlier release ran such groups. The voters at the log's end decide, as no snapshot need have been saved since the group grew.
func TestADirectoryOpensOnlyOnceItsGroupHasThreeVoters(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.nodes = 2 }), func(c stage) {
		open := func() error {
			c.n1.kill()
			defer c.n1.start()
			config := c.n1.diskConfig(c.plan)
			config.VotersMin = placement.VotersMin
			_, _, err := disk.Open(config)
			return err
		}
		for _, members := range [][]*machine{{c.n1, c.n2}, {c.n1, c.n2, c.spare()}, {c.n1, c.n2}} {
			c.move(members...)
			c.wait(sec)
			c.awaitSettled()
			err := open()
			c.expect(errors.Is(err, placement.ErrTooFewNodes) == (len(members) < 3), "with %d voters it opens with %v", len(members), err)
		}
	})
}
