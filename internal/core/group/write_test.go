package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func (r *rig) commit() {
	r.Flush()
	r.acknowledge()
}

func (r *rig) remove(token byte) *Request {
	return r.submit(commandtest.Once(kv.Token{15: token}, commandtest.Batch("del", "k")))
}

func TestARefusalWithNoTokenCostsARoundAndNoEntry(t *testing.T) {
	r := newRig(t, false)
	refused := r.remove(0)
	r.Flush()
	r.ended(0, refused)
	r.confirm()
	r.ended(Done, refused)
	r.expect(len(r.log) == 1, "the log has %d entries", len(r.log))
}

func TestALeaseStandsForTheRoundButNotForTheEntriesBefore(t *testing.T) {
	r := newRig(t, true)
	r.get()
	r.Flush()
	r.confirm()
	read := r.add(0) // its caller will use it again
	r.commit()
	r.add(1)
	r.Flush()
	read.Batch, read.Outcome = commandtest.Batch("get", "k"), 0
	r.Submit(read)
	r.Flush()
	r.ended(0, read)
	r.acknowledge()
	r.found(read, "1")
}

func TestALeaseAnswersNoRefusal(t *testing.T) {
	r := newRig(t, true)
	r.get()
	r.Flush()
	r.confirm()
	refusal := r.submit(commandtest.Batch("del", "absent"))
	r.Flush()
	r.ended(0, refusal)
	r.confirm()
	r.ended(Done, refusal)
}

func TestAReadBehindACommittedWriteWaitsForItsRoundUntilItsDeadline(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.Flush()
	read := r.get()
	r.commit()
	r.ended(Done, write)
	r.ended(0, read)
	r.now += Deadline
	r.tick()
	r.ended(Unavailable, read)
}

// Were it sent elsewhere, its client would send it again, after a write that it came before.
func TestARefusalIsAnsweredWithTheWriteThatFollowedIt(t *testing.T) {
	r := newRig(t, false)
	refused, write := r.remove(0), r.add(1)
	r.commit()
	r.ended(Done, refused, write)
}

func TestARefusalThatTimesOutIsCertain(t *testing.T) {
	r := newRig(t, false)
	write, refused := r.add(1), r.submit(commandtest.Batch("delifeq", "k", ""))
	r.now += Deadline
	r.tick()
	r.ended(Uncertain, write)
	r.ended(Unavailable, refused)
}

func TestACommandAboutTheWholeGroupRunsAlone(t *testing.T) {
	r := newRig(t, false)
	closing := commandtest.Restoring(1, commandtest.Batch(command.Close))
	r.add(1)
	count, early := r.submit(commandtest.Batch(command.Count)), r.submit(closing)
	r.remove(0)
	closed, late := r.submit(closing), r.add(1)
	for range 3 {
		r.commit()
	}
	r.confirm()
	r.ended(Done, count, early, closed, late)
	r.expect(count.Reply.First().Int == 1 && early.Reply.Err == command.NotEmpty, "they missed an uncommitted key")
	r.expect(closed.Reply.Err == command.OK && late.Reply.Err == command.Restoring, "a write got past an uncommitted Close")
}

func TestAFullNodeDiscardsAWriteWhole(t *testing.T) {
	r := newRig(t, false)
	once := commandtest.Once(kv.Token{15: 1}, commandtest.Batch("incrby", "k", 10))
	r.add(1)
	r.expect(r.Bytes() > 0, "the overlay takes no memory")
	r.full = true
	refused := r.submit(once)
	r.full = false
	next, again := r.add(100), r.submit(once)
	r.commit()
	r.ended(Full, refused)
	r.expect(next.Reply.First().Int == 101 && again.Reply.First().Int == 111, "they were told %d and %d", next.Reply.First().Int, again.Reply.First().Int)
}

// Were they to count for more, a restore would need more memory than its data.
func TestUncommittedEffectsCountForWhatTheyWillTake(t *testing.T) {
	r := newRig(t, false)
	r.submit(commandtest.Once(kv.Token{15: 1}, commandtest.Batch("incrby", "k", 0)))
	before := r.Bytes()
	r.commit()
	r.expect(before == r.Bytes(), "they counted for %d bytes, and take %d", before, r.Bytes())
}

func TestAFullNodeKeepsOnlySoManyRetryRecords(t *testing.T) {
	r := newRig(t, false)
	r.full = true
	r.ended(0, r.remove(1))
	for token := range byte(30) {
		r.remove(2 + token)
	}
	r.ended(Full, r.remove(100))
	r.full = false
	r.remove(101)
	r.full = true
	r.ended(0, r.remove(0), r.remove(1)) // these need no new record
}

func TestALateWriteOfARestoreDoesNotPassAnUncommittedOpen(t *testing.T) {
	r := newRig(t, false)
	r.submit(commandtest.Restoring(1, commandtest.Batch(command.Close)))
	r.commit()
	r.submit(commandtest.Restoring(1, commandtest.Batch(command.Open)))
	req := &Request{Batch: commandtest.Restoring(1, commandtest.Batch("set", "k", "k")), Caller: make(Signal, 1)}
	r.Submit(req)
	r.commit()
	r.confirm()
	r.expect(req.Outcome == Done && req.Reply.Err == command.Restored, "it got %d, %v", req.Outcome, req.Reply.Err)
}

func TestALateMarkDoesNotCloseAGroupAgain(t *testing.T) {
	r := newRig(t, false)
	r.submit(commandtest.Restoring(1, commandtest.Batch(command.Close)))
	r.commit()
	for _, n := range []int64{5, 3} {
		r.Submit(&Request{Batch: commandtest.Restoring(1, commandtest.Batch(command.Mark, n)), Caller: make(Signal, 1)})
	}
	r.commit()
	r.commit()
	r.expect(r.State().Restoration().Progress == 5, "its progress went back")
	for _, step := range []command.Batch{commandtest.Batch(command.Open), commandtest.Batch(command.Mark, 0)} {
		r.Submit(&Request{Batch: commandtest.Restoring(1, step), Caller: make(Signal, 1)})
	}
	r.now += time.Millisecond
	r.commit()
	r.commit()
	r.expect(!r.State().Restoration().Closed, "it is closed again")
}

// The overlay has nothing that a count could miss, and could not answer one.
func TestACountBehindARefusalReadsWhatIsCommitted(t *testing.T) {
	r := newRig(t, false)
	refused, count := r.remove(0), r.submit(commandtest.Batch(command.Count))
	r.Flush()
	r.confirm()
	r.ended(Done, refused, count)
	r.expect(count.Reply.Err == command.OK, "it got %v", count.Reply.Err)
}

func TestReadsDoNotWaitForTheWritesOfOtherStreamsOrOnesThatAreAnswered(t *testing.T) {
	r := newRig(t, false)
	r.add(1)
	r.commit()
	r.session = 2
	r.add(1)
	r.session = 0
	read, count := r.get(), r.submit(commandtest.Batch(command.Count))
	r.Flush()
	r.confirm()
	r.found(read, "1")
	r.ended(Done, count)
	r.expect(r.Status().Ops == 3, "it counted %d requests", r.Status().Ops)
}

func TestEntriesAndTheOverlayAreBounded(t *testing.T) {
	r := newRig(t, false)
	set := commandtest.Batch("set", "k", make([]byte, entryBytesMax))
	for range overlayBytesMax / entryBytesMax {
		r.ended(0, r.submit(set))
		r.expect(r.reign.overlay.Open() == 0, "a full entry was left open")
	}
	refused := r.submit(set)
	r.ended(Busy, refused)
	r.seen(refused)
	r.ended(0, r.get())
	r.expect(r.Status().Ops == 0, "a refusal was counted as served")
}

func TestAFullNodeStillWritesTheMap(t *testing.T) {
	r := newRig(t, false)
	r.Group = New(r, Load(consensus.Founding(placement.Meta, 1, plan), kv.New()), plan)
	r.elect()
	r.acknowledge()
	r.full = true
	r.ended(0, r.add(1))
}

// Its first copy may yet be committed, or lost with this leader, so its reply rests on that.
func TestARepeatIsNotAnsweredFromARecordThatIsNeverCommitted(t *testing.T) {
	r := newRig(t, false)
	first := r.remove(1)
	r.Flush()
	repeat, other := r.remove(1), r.add(1)
	r.Flush()
	r.confirm()
	r.ended(0, first, repeat, other)
	r.overwrite(true)
	r.Flush()
	r.ended(Moved, first, repeat, other)
	r.seen(first, repeat, other)

	r.elect()
	r.acknowledge()
	next := r.add(10)
	r.remove(1)
	r.commit()
	r.expect(next.Reply.First().Int == 10 && r.Status().Keys == 0, "the old overlay outlived its term: %d, %+v", next.Reply.First().Int, r.Status())
}

// To be sent to the node that it came from, a client would spin. To run it now could put it after a later one.
func TestAWriteThatWasLostIsRefusedByALeaderThatIsBack(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.Flush()
	r.overwrite(false)
	r.elect()
	r.ended(0, write)
	r.acknowledge()
	r.Flush()
	r.ended(Busy, write)
}

// Another client's write is uncommitted, so the state looks empty.
func TestAGroupDoesNotCloseOverAWriteOfAnotherStream(t *testing.T) {
	r := newRig(t, false)
	r.add(1)
	r.session = 2
	closing := r.submit(commandtest.Restoring(1, commandtest.Batch(command.Close)))
	r.commit()
	r.confirm()
	r.expect(closing.Outcome == Done && closing.Reply.Err == command.NotEmpty, "it got %d, %v", closing.Outcome, closing.Reply.Err)
}

// A client takes many refusals for being busy as overload, and gives its calls up.
func TestALeaderIsBusyOnlyWhileItCommits(t *testing.T) {
	r := newRig(t, false)
	r.add(1)
	r.Flush()
	first := r.acknowledgement()
	r.add(1)
	for r.Flush(); !r.replica.Stalled(); r.ticks++ {
		r.now += consensus.TickInterval
		r.step(consensus.Message{Kind: consensus.HeartbeatReply})
		r.tick()
	}
	r.session = 0
	stopped := r.add(1)
	r.ended(Unavailable, stopped)
	r.seen(stopped)
	r.hear(first)
	r.ended(Busy, r.add(1))
}

func TestAWriteThatIsTooLargeIsRefusedUnlessItIsARepeat(t *testing.T) {
	r := newRig(t, false)
	set := func(token byte) *Request {
		return r.submit(commandtest.Once(kv.Token{15: token}, commandtest.Batch("set", "k", make([]byte, 2000))))
	}
	first := set(1)
	r.thin = true
	repeat, other := set(1), set(2)
	r.commit()
	r.ended(Done, first, repeat)
	r.ended(TooLarge, other)
}
