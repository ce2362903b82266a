package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// handOff submits a step of passing the rig's slot to group 9, on a connection of its own.
func (r *rig) handOff(step string) *Request { return r.handOffWith(step, 0) }

func (r *rig) handOffWith(step string, n uint64) *Request {
	r.session = 2
	defer func() { r.session = 0 }()
	order := placement.Handoff{SlotRange: placement.SlotRange{First: slotOfK, Last: slotOfK, Group: 7}, To: 9, Version: 3}
	return r.submit(command.Step{Name: step, Handoff: order, N: n}.Batch())
}

func TestRequestsBehindAGiveWaitAndHoldUpNoOtherSlot(t *testing.T) {
	for name, tc := range map[string]struct {
		then    func(*rig)
		outcome Outcome
		movedTo placement.GroupID
	}{
		"the taker has taken":   {func(r *rig) { r.handOff(command.Drop); r.Flush() }, Moved, 9},
		"the leader is deposed": {(*rig).depose, Moved, 0},
		"the taker is silent":   {func(r *rig) { r.now += Deadline; r.tick() }, Unavailable, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			before, pause, give, write, read := r.add(1), r.handOff(command.Pause), r.handOff(command.Give), r.add(1), r.get()
			other := &Request{Batch: command.New("incr", "another slot"), Caller: make(Signal, 1)}
			r.Submit(other)
			r.commit()
			r.ended(Done, before, pause, give, other)
			r.ended(0, write, read)
			tc.then(r)
			r.ended(tc.outcome, write, read)
			r.expect(write.MovedTo == tc.movedTo, "the write was sent to group %d", write.MovedTo)
		})
	}
}

func TestRequestsThatWerePausedAreServedInOrderAfterAResume(t *testing.T) {
	for _, pauseCommits := range []bool{true, false} {
		r := newRig(t, false)
		r.handOff(command.Pause)
		first := r.add(1)
		if pauseCommits {
			r.commit()
		}
		r.handOff(command.Resume)
		second := r.add(10)
		r.commit()
		third := r.add(100)
		r.commit()
		r.commit()
		r.ended(Done, first, second, third)
		got := []int64{first.Reply.First().Int, second.Reply.First().Int, third.Reply.First().Int}
		r.expect(got[0] == 1 && got[1] == 11 && got[2] == 111, "the counter went through %v", got)
	}
}

// braked returns a rig whose slot is being copied, and has used up its credit.
func braked(t *testing.T) *rig {
	r := newRig(t, false)
	r.handOff(command.Copy)
	r.handOffWith(command.Pace, 1)
	spender := r.add(1)
	r.commit()
	r.ended(Done, spender)
	return r
}

// B1370.
func TestBrakedWritesAreServedInOrderAndHoldUpNoOtherRequest(t *testing.T) {
	for name, release := range map[string]func(*rig){
		"the copy goes on":       func(r *rig) { r.handOffWith(command.Pace, 1000) },
		"the copy begins again":  func(r *rig) { r.handOff(command.Survey) },
		"a pause comes and goes": func(r *rig) { r.handOff(command.Pause); r.handOff(command.Resume) },
		"the brake lapses":       func(r *rig) { r.now += time.Second; r.tick() },
	} {
		t.Run(name, func(t *testing.T) {
			r := braked(t)
			r.now += 2 * time.Second
			first, second := r.add(10), r.add(100)
			r.session = 1
			read, other := r.get(), &Request{Batch: command.New("incr", "another slot"), Caller: make(Signal, 1)}
			r.Submit(other)
			r.commit()
			r.confirm()
			r.ended(Done, read, other)
			r.ended(0, first, second)
			release(r)
			r.commit()
			r.commit()
			r.ended(Done, first, second)
			r.expect(first.Reply.First().Int == 11 && second.Reply.First().Int == 111, "they ran out of order")
		})
	}
}

func TestABrakedWriteIsRefusedOnceItHasNoTimeToCommit(t *testing.T) {
	r := braked(t)
	late := r.add(10)
	r.now += Deadline - brakeMargin
	r.handOffWith(command.Pace, 1000)
	r.Flush()
	r.ended(Busy, late)
}
