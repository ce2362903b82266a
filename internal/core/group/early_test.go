package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// slowRig is a new leader among slow disks, whose log ends with a write that it has not applied. That write's client has given up, or still waits.
func slowRig(t *testing.T, givenUp bool) (r *rig, inherited *Request) {
	r = newRig(t, false)
	r.sync = 500 * time.Millisecond
	inherited = r.add(1)
	if r.Flush(); givenUp {
		r.now += Deadline
		r.tick()
		r.seen(inherited)
	}
	r.elect()
	return r, inherited
}

// resend has node 2 sent all that there is.
func (r *rig) resend() { r.hear(consensus.Message{Kind: consensus.HeartbeatReply}) }

func TestRequestsShareTheWaitForASlowLeadersFirstEntry(t *testing.T) {
	r, _ := slowRig(t, true)
	read, write := r.get(), r.add(10)
	r.Flush()
	r.resend()
	r.ended(0, read, write)
	r.acknowledge()
	r.found(read, "1")
	r.expect(write.Reply.Int == 11, "the write has outcome %d, and was told %d", write.Outcome, write.Reply.Int)
}

func TestOnlyAnEntryAfterItAnswersAnEarlyRead(t *testing.T) {
	r, _ := slowRig(t, true)
	onlyTheFirst, read := r.acknowledgement(), r.get()
	r.Flush()
	r.hear(onlyTheFirst)
	r.expect(read.Outcome == 0 && read.round == noRound, "it has outcome %d, and waits for round %d", read.Outcome, read.round)
	r.acknowledge()
	r.found(read, "1")
}

func TestAnEarlyWriteThatIsOverwrittenIsSentOn(t *testing.T) {
	r, _ := slowRig(t, true)
	write := r.add(10)
	r.Flush()
	r.overwrite(true)
	r.ended(Moved, write)
}

func TestSomeRequestsWaitForTheFirstCommit(t *testing.T) {
	r, _ := slowRig(t, true)
	count := r.submit(command.Command{Verb: command.Count})
	r.Flush()
	r.expect(r.waiting.head == count, "a command about the whole group has run on the overlay")

	r, _ = slowRig(t, false)
	write := r.add(10)
	r.Flush()
	r.expect(r.waiting.head == write, "it has passed a request that may yet be turned away")
}
