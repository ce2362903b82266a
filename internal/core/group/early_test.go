package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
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
	r.expect(write.Reply.First().Int == 11, "the write has outcome %d, and was told %d", write.Outcome, write.Reply.First().Int)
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
	count := r.submit(commandtest.Batch(command.Count))
	r.Flush()
	r.expect(r.waiting.head == count, "a command about the whole group has run on the overlay")

	r, _ = slowRig(t, false)
	write := r.add(10)
	r.Flush()
	r.expect(r.waiting.head == write, "it has passed a request that may yet be turned away")
}

// succeed makes the leader its own successor, among slow disks. The clients of what it has not committed have given up.
func (r *rig) succeed(inherited ...*Request) {
	r.Flush()
	r.sync, r.now = 500*time.Millisecond, r.now+Deadline
	r.tick()
	r.seen(inherited...)
	r.elect()
}

func (r *rig) waits(req *Request, why string) {
	r.t.Helper()
	r.Flush()
	r.expect(r.waiting.head == req, "it has run, though %s", why)
}

func TestALeaderWaitsIfItCannotInheritAllOfItsLog(t *testing.T) {
	r := newRig(t, false)
	r.succeed(r.submit(commandtest.Restoring(1, commandtest.Batch(command.Close))))
	write := r.add(1)
	r.waits(write, "the log closes the group")
	r.resend()
	r.acknowledge()
	r.confirm()
	r.expect(write.Outcome == Done && write.Reply.Err == command.Restoring, "it got %d, %v", write.Outcome, write.Reply.Err)

	// The record refers to the old value, and the new one comes after it in the entry.
	r = newRig(t, false)
	r.submit(commandtest.Batch("set", "k", make([]byte, 2000)))
	r.commit()
	r.succeed(r.submit(commandtest.Once(kv.Token{15: 1}, commandtest.Batch("set", "k", "1", "get"))))
	r.waits(r.get(), "a record in the log has a large value")

	r = newRig(t, false)
	quarter := commandtest.Batch("set", "k", make([]byte, overlayBytesMax/4))
	r.succeed(r.submit(quarter), r.submit(quarter), r.submit(quarter), r.submit(quarter))
	r.waits(r.get(), "the log is too long for an overlay")
	allocations := testing.AllocsPerRun(100, func() { r.reignsEarly() })
	r.expect(allocations == 0, "it reads its log again in each turn")
}

func TestOnlyASlowLeaderThatMayCommitRunsRequestsEarly(t *testing.T) {
	r := newRig(t, false)
	r.succeed()
	r.waits(r.submit(commandtest.Batch(command.Count)), "no overlay shows the whole group")

	r = newRig(t, false)
	r.elect()
	r.waits(r.add(1), "the disks are quick")

	r = newRig(t, false)
	r.sync = 500 * time.Millisecond
	r.HandOver(2)
	r.waits(r.add(1), "the leader is handing over")

	r = newRig(t, false)
	for r.succeed(); !r.replica.Stalled(); r.ticks++ {
		r.now += consensus.TickInterval
		r.tick()
		r.resend()
	}
	r.waits(r.add(1), "the leader has stalled")
}

// No leader of the three commits anything until the last does.
func TestATokenRunsOnceThroughTwoEarlyReigns(t *testing.T) {
	r, once := newRig(t, false), commandtest.Once(kv.Token{15: 1}, commandtest.Batch("incrby", "k", 10))
	r.succeed(r.submit(once))
	repeat, write := r.submit(once), r.add(1)
	r.succeed(repeat, write)
	r.ended(Uncertain, repeat, write)
	repeat, read := r.submit(once), r.get()
	r.Flush()
	r.expect(r.waiting.head == nil, "they wait for the first commit")
	r.resend()
	r.acknowledge()
	r.found(read, "11")
	r.expect(repeat.Outcome == Done && repeat.Reply.First().Int == 10, "the repeat has outcome %d, and was told %d", repeat.Outcome, repeat.Reply.First().Int)
}

func TestAnEarlyReignGoesOnFromTheTimeThatItInherits(t *testing.T) {
	r := newRig(t, false)
	r.now += time.Minute
	r.succeed(r.submit(commandtest.Batch("set", "k", "ann", "px", 100)))
	first := r.get()
	r.Flush()
	r.now += 99 * time.Millisecond
	held := r.get()
	r.Flush()
	r.now += 3 * time.Millisecond
	ended := r.get()
	r.Flush()
	r.resend()
	r.acknowledge()
	r.found(first, "ann")
	r.found(held, "ann")
	r.found(ended, "")
}

func TestAPopThatBlocksInAnEarlyReignIsWokenInIt(t *testing.T) {
	r, _ := slowRig(t, true)
	waiter := r.send("blpop {k}jobs 0")
	r.send("rpush {k}jobs a")
	late := r.send("lpop {k}jobs")
	r.Flush()
	r.resend()
	r.acknowledge()
	r.settle()
	r.got(late, "")
	r.got(waiter, "{k}jobs a")
}
