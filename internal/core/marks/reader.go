package marks

import (
	"fmt"
	"iter"
	"slices"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Replay brings a copy of a group's state up to the cut. The entries are the committed ones that follow that state.
func (c Cut) Replay(state *kv.State, entries iter.Seq[[]byte]) error {
	if state.Mark() >= c.Mark {
		return fmt.Errorf("the state has reached mark %d, so it is too late for cut %d", state.Mark(), c.Mark)
	}
	for entry := range entries {
		before, reached := kv.BeforeMark(entry, c.Mark)
		if state.Apply(before); reached {
			return nil
		}
	}
	return fmt.Errorf("the log ends at mark %d, before cut %d", state.Mark(), c.Mark)
}

// A Reader settles a cut as a restore settles a salvaged backup (C4). It is given each data group's state twice, so only one need
// be in memory at a time: first to Note, and after Check to Slots.
type Reader struct {
	Cut Cut

	noted    []placement.GroupID
	cover    kv.Cover
	outcomes []*command.Outcome
	latest   *kv.LatestCopies
}

// Note takes in a state that Replay has brought up to the cut.
func (r *Reader) Note(group placement.GroupID, state *kv.State) error {
	switch {
	case group == placement.Meta || !slices.Contains(r.Cut.Groups, group):
		return fmt.Errorf("cut %d has no data group %d", r.Cut.Mark, group)
	case state.Restoration().Closed:
		return fmt.Errorf("group %d was being restored at cut %d", group, r.Cut.Mark)
	}
	r.noted, r.outcomes = append(r.noted, group), append(r.outcomes, command.OutcomesIn(state)...)
	r.cover.Note(group, state)
	return nil
}

// Check fails unless the states that have been noted are all of the cut.
func (r *Reader) Check() error {
	for _, group := range r.Cut.Groups {
		if group != placement.Meta && !slices.Contains(r.noted, group) {
			return fmt.Errorf("cut %d lacks group %d", r.Cut.Mark, group)
		}
	}
	if takers := r.cover.Lacking(); len(takers) > 0 {
		return fmt.Errorf("cut %d lacks the slots that were handed to groups %v", r.Cut.Mark, takers)
	}
	r.latest = r.cover.Latest()
	return nil
}

// Slots ends the state's loans by the cut's outcomes, and returns the slots that the cut takes from it. Check must have succeeded.
func (r *Reader) Slots(group placement.GroupID, state *kv.State) (slots []kv.Tx) {
	command.Settle(state, group, r.outcomes)
	for tx := range state.Used() {
		if r.latest.Has(tx.Slot(), tx.Tenure()) {
			slots = append(slots, tx)
		}
	}
	return slots
}
