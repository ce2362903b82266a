package sim

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// The runs that showed B109. Any change to the core makes a seed another run.
func TestASeedInWhichADiskIsDisownedJustAfterAnotherMoves(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7300025328, 8100078616} {
		if _, err := Run(seed, audience()); err != nil {
			t.Error(err)
		}
	}
}

// n3 goes back to a directory with a write that is then committed. The next entry records its copy, and cannot be (B109).
func TestADirectoryHasNotRecoveredWhileItLacksTheRecordOfItsCopy(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.nodes = 4 }), func(c stage) {
		c.hold(kind(consensus.AppendReply))
		write := c.begin(c.n1, setting("before the move"))
		c.wait(20 * ms)
		commit := c.take()
		c.release()
		c.n2.diskHangs = true

		c.n3.kill()
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
		c.n3.restartWith(newDirectory())
		var entries pattern = func(m *consensus.Message) bool { return len(m.Entries) > 0 }
		c.hold(kind(consensus.AppendReply).from(c.n2, c.n4), entries.to(c.n3))
		c.await("the record", func() bool { return len(c.ledgers[0].proposals) > 0 })
		c.n3.kill()
		c.n3.fs.root.put(witnessRoot[1:], witness)
		c.n3.swapDirectory(directory)
		c.n3.noteReturn()
		commit()
		c.await("n3 to apply the write", func() bool { return write.Answered() && c.status(c.n3).Applied == c.status(c.n1).Commit })

		c.expect(c.status(c.n3).Voting && slices.Contains(c.margin().Lacks, c.n3.id), "the script is stuck: n3 knows, or n1 counts on it")
		c.expect(!c.n3.recovered(), "another disk may be lost while n3 counts for nothing")
		c.release()
	})
}

// n3 moves while only three of five can store, and goes back. The record of its copy disowns it, so the group waits for a fourth, and n3 must be told (B126).
func TestADisownedDirectoryDoesNotPassForSound(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.set(c.n1, "before the move")
		c.n5.kill()
		c.n4.diskHangs = true // it answers, so n1 goes on leading, and no election tells n3

		c.n3.kill()
		directory, witness := c.n3.fs.find(dataRoot).copy(), c.n3.fs.find(witnessRoot)
		c.n3.restartWith(newDirectory())
		c.await("the record", func() bool { return len(c.ledgers[0].proposals) > 0 })
		c.wait(100 * ms)
		c.n3.kill()
		c.n3.fs.root.put(witnessRoot[1:], witness)
		c.n3.swapDirectory(directory)
		c.n3.noteReturn()

		c.startJudge()
		for range 7 {
			c.begin(c.n1, counting)
			c.wait(sec)
			c.expect(slices.Contains(c.margin().Lacks, c.n3.id), "n1 counts on a directory that is disowned")
		}
		c.lulled = true
	})
}

// Any change to the core makes a seed another run.
func TestASeedInWhichAnOldDiskDeletesItsReplica(t *testing.T) {
	t.Parallel()
	if _, err := Run(8700041121, audience()); err != nil {
		t.Error(err)
	}
}
