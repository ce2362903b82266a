package group

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// refuse has the engine turn a request away before the group sees it.
func (r *rig) refuse(slot uint16) *Request {
	req := &Request{Session: r.session, Batch: command.Batch{Slot: slot}, Caller: make(Signal, 1)}
	r.pipelines[r.session].Add(req)
	req.Answer(Busy, 0)
	return req
}

func TestABarStandsUntilItsErrorWasSeen(t *testing.T) {
	r := newRig(t, false)
	p := &r.pipelines[0]
	refused := r.refuse(slotOfK)
	p.Lift()
	r.ended(Busy, r.get())
	p.Replied(refused)
	barred := r.get()
	r.ended(Busy, barred)
	p.Lift()
	r.ended(0, r.get())
	p.Replied(barred)
	r.expect(!p.Barred() && p.HeldBytes() == 0, "it keeps %+v", p)
}

func TestABarIsForOneSlotOfOneConnection(t *testing.T) {
	r := newRig(t, false)
	r.refuse(1)
	r.session = 1
	r.refuse(slotOfK)
	r.session = 0
	r.ended(0, r.get())
}

func TestALiftedBarHoldsForWhatWasSentBefore(t *testing.T) {
	r := newRig(t, false)
	r.elect()
	refused, before := r.refuse(slotOfK), r.add(1)
	r.seen(refused)
	after := r.add(10)
	r.acknowledge()
	r.commit()
	r.ended(Busy, before)
	r.ended(Done, after)
}

func TestEachErrorOfASlotMustBeSeen(t *testing.T) {
	r := newRig(t, false)
	first := r.refuse(slotOfK)
	r.pipelines[0].Replied(first)
	second := r.refuse(slotOfK)
	r.pipelines[0].Lift()
	r.ended(Busy, r.get())
	r.seen(second)
	r.ended(0, r.get())
}

type noBudget struct{}

func (noBudget) Spend(int) bool { return false }

func TestNothingRunsBehindAReplyThatSaysToTryAgain(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		r := newRig(t, false)
		r.submit(commandtest.Batch("set", "k", make([]byte, 2*reply.FreeBytes)))
		if !ahead {
			r.commit()
		}
		read := &Request{Batch: commandtest.Batch("get", "k"), Caller: make(Signal, 1)}
		read.Reply.Budget = noBudget{}
		r.pipelines[0].Add(read)
		r.Submit(read)
		r.ended(Busy, r.remove(0))
	}

	r := newRig(t, false)
	r.submit(commandtest.Restoring(1, commandtest.Batch(command.Close)))
	r.commit()
	r.get()
	r.ended(Busy, r.add(1))
}

func TestALeasedReadDoesNotPassOneThatWaitsForItsRound(t *testing.T) {
	r := newRig(t, true)
	r.get()
	r.Flush()
	first := r.get()
	r.step(r.confirmation())
	r.ended(Done, r.get(), first)
}

func TestOnlyAReadWithAWriteBehindItOutlastsItsReign(t *testing.T) {
	r := newRig(t, false)
	read, write := r.get(), r.add(1)
	r.session = 1
	other := r.get()
	r.Flush()
	r.depose()
	r.ended(Moved, other)
	r.ended(0, read, write)
	r.overwrite(true)
	r.Flush()
	r.ended(Moved, read, write)
}

// The write may yet be committed, and the read would see it if it were sent again.
func TestAReadThatTimesOutWithAWriteBehindItIsUncertain(t *testing.T) {
	for _, deposed := range []bool{false, true} {
		r := newRig(t, false)
		read, refusal, write, last := r.get(), r.remove(0), r.add(1), r.get()
		if r.Flush(); deposed {
			r.depose()
		}
		r.now += Deadline
		r.tick()
		r.ended(Uncertain, read, refusal, write)
		r.ended(Unavailable, last)
	}
}

// It learns of its loss with no leader known, and joins requests that came later.
func TestALostWriteIsAnsweredByItsOwnDeadline(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.Flush()
	r.now += Deadline / 2
	r.session = 1
	read := r.get()
	r.step(r.overwriting(true))
	r.replica.Flush()
	r.hear(consensus.Message{Kind: consensus.Vote, Term: r.term() + 1, Transfer: true})
	r.now += Deadline / 2
	r.tick()
	r.ended(Unavailable, write)
	r.ended(0, read)
}
