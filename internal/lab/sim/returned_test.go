package sim

import "testing"

// The run that first showed it. Any change to the core makes the seed another run.
func TestANodeMayNoticeLateWhatItsCopyAcknowledged(t *testing.T) {
	t.Parallel()
	if _, err := Run(5200092689, audience()); err != nil {
		t.Error(err)
	}
}

func TestAHeartbeatIsExcusedOnlyWhileTheLogLacksWhatTheCopyAcknowledged(t *testing.T) {
	t.Parallel()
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

func TestAnExcuseIsGivenBackOnlyIfItsNoteWasNeverSynced(t *testing.T) {
	t.Parallel()
	for _, synced := range []bool{false, true} {
		scenario(t, three, func(c stage) {
			c.n2.noteReturn()
			c.auditComplaint(c.n2, 0, "a copy of this disk has run since; it will not count until it has caught up")
			c.n2.lost = false // only the judge was told
			if synced {
				c.set(c.n1, "acknowledged")
				c.wait(100 * ms)
			}
			for range 2 {
				c.n2.kill()
				c.n2.start()
			}
			c.expect(c.n2.disownings == map[bool]int{false: 1}[synced], "synced: %v, and it has %d excuses", synced, c.n2.disownings)
		})
	}
}
