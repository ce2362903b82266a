package sim

import "testing"

// The run that first showed it. Any change to the core makes the seed another run.
func TestANodeMayNoticeLateWhatItsCopyAcknowledged(t *testing.T) {
	if _, err := Run(5200092689, audience()); err != nil {
		t.Error(err)
	}
}

func TestAHeartbeatIsExcusedOnlyWhileTheLogLacksWhatTheCopyAcknowledged(t *testing.T) {
	scenario(t, five, func(c stage) {
		c.n3.kill()
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
		c.n3.restartWith(newDirectory())
		c.awaitVoting(c.n3)
		c.n3.kill()
		c.n3.fs.root.put(witnessRoot[1:], witness)
		c.n3.swapDirectory(directory)
		c.n3.noteReturn()
		c.expect(c.n3.lacksWhatItsCopyAcknowledged(0), "a true complaint would be blamed")
		c.wait(5 * sec)
		c.expect(!c.n3.lacksWhatItsCopyAcknowledged(0), "it has caught up, and a false complaint would be excused")
	})
}
