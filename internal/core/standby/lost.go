package standby

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file finds what a fenced site has in its logs after the cut at which the other took over (S10).

// A Remnant is part of what one replica has left of its group's log.
type Remnant struct {
	Mode kv.Mode        `json:"mode"`
	Mark placement.Mark `json:"mark"` // This is the highest in all of the log.
	group.Excerpt
	// Staged lists the slots of which the group has only a copy.
	Staged []uint16 `json:"staged,omitempty"`
}

// RemnantOf returns the entries after an index, or the earliest that there are.
// It returns nil unless the site is fenced and the replica has applied that, since one that lags may seem closed from an earlier turn.
func RemnantOf(site *placement.Site, g *group.Group, after uint64) *Remnant {
	if g == nil || site.Role != placement.Fenced || g.State().Duty().Turn != site.Turn {
		return nil
	}
	state := g.State()
	r := &Remnant{Mode: state.Mode(), Mark: state.Mark(), Excerpt: g.Tail(after, batchBytesMax)}
	for tx := range state.Used() {
		if tx.Tenure().Stage == kv.Staged {
			r.Staged = append(r.Staged, tx.Slot())
		}
	}
	return r
}

// A Loss gathers the changes to keys that one replica of a fenced group has after a cut. It is given that one's remnants, in order.
type Loss struct {
	Cut placement.Mark // It is 0 if it is not known.

	last     Remnant
	passed   bool // The entries have reached the cut,
	covered  bool // and show where it is.
	changes  []kv.Effect
	given    map[uint16]int  // For each slot that the group has given away, so many changes came before that.
	dropping bool            // The next flush only ends a handoff.
	outcomes []kv.LedgerItem // These have yet to reach their lenders.
}

// Add takes in the next remnant. If that begins later than the last one ended, the entries between are gone.
func (l *Loss) Add(r Remnant) {
	if l.last.Last.Index != 0 && len(r.Entries) > 0 && r.After != l.last.Last.Index {
		l.covered = false
	} else if l.last.Last.Index == 0 && len(r.Entries) > 0 && r.After <= archive.FoundedAt {
		l.covered = true
	}
	l.last = r
	for e := range r.Effects() {
		if e.Kind != kv.Mark || l.passed {
			l.note(e)
			continue
		}
		l.passed, l.covered = placement.Mark(e.N) >= l.Cut, l.covered || placement.Mark(e.N) <= l.Cut
		if l.covered { // Otherwise the entries so far may be from after the cut too.
			l.changes, l.given, l.outcomes = nil, nil, nil
		}
	}
}

// note leaves out what a handoff does, since the giver's own log has the writes that it copies.
func (l *Loss) note(e kv.Effect) {
	switch stage, moves := e.Stage(); {
	case e.Kind == kv.Enter:
		l.outcomes = slices.DeleteFunc(l.outcomes, func(item kv.LedgerItem) bool { return string(item.Name) == string(e.Key) })
		if len(e.Value) > 0 {
			l.outcomes = append(l.outcomes, kv.LedgerItem{Name: e.Key, Value: e.Value})
		}
	case moves && (stage == kv.Given || stage == kv.Paused):
		if l.given == nil {
			l.given = map[uint16]int{}
		}
		l.given[e.Slot] = len(l.changes)
	case e.Kind == kv.Retime:
		l.dropCopy(e.Slot)
	case moves && stage == kv.Dropped:
		l.dropping = true
	case e.Kind == kv.Flush && l.dropping:
		l.dropping = false
	case e.ChangesUsersKey():
		l.changes = append(l.changes, e)
	}
}

// dropCopy forgets the changes to a slot since the group last served it. They keep their places, so that given stays right.
func (l *Loss) dropCopy(slot uint16) {
	for i := l.given[slot]; i < len(l.changes); i++ {
		if l.changes[i].Slot == slot {
			l.changes[i].Kind = 0
		}
	}
}

// Complete reports whether no change is missing. A mirror has none of its own, and nor has a group that never reached the cut.
func (l *Loss) Complete() bool {
	return l.last.Mode == kv.Mirror || l.last.Mode == kv.Fenced && l.Cut != 0 && (l.covered || l.last.Mark < l.Cut)
}

// Changes returns them in the order of the log. Last come those of writes across groups that had yet to reach the other groups' keys.
func (l *Loss) Changes() []kv.Effect {
	if l.last.Mode == kv.Mirror || l.last.Mark < l.Cut {
		return nil
	}
	for _, slot := range l.last.Staged {
		l.dropCopy(slot)
	}
	all := slices.DeleteFunc(slices.Clone(l.changes), func(e kv.Effect) bool { return e.Kind == 0 })
	for _, o := range command.OutcomesAmong(l.outcomes) {
		all = append(all, o.Effects()...)
	}
	return all
}
