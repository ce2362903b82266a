package consensus

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// This file founds a group again that has lost its majority for good. It is rules F1, F3 and F4 of spec/recover.md.

// A Survivor is a replica that runs, as far as that matters to founding its group again.
type Survivor struct {
	ID       membership.ID     `json:"id"`
	Term     uint64            `json:"term"`
	End      Position          `json:"end"` // of its log
	Config   membership.Config `json:"config"`
	Standing recovery.Standing `json:"standing,omitempty"`
	// These are the members that it knows to be odd, and those whose latest round it knows to have been a tie.
	Odd      []membership.ID `json:"odd,omitempty"`
	Disputed []membership.ID `json:"disputed,omitempty"`
}

// Survivor describes the replica.
func (r *Replica) Survivor() Survivor {
	s := Survivor{ID: r.id, Term: r.term, End: r.log.last(), Config: r.config, Standing: r.standing}
	for _, f := range r.findings {
		if f.Odd {
			s.Odd = append(s.Odd, f.ID)
		} else if f.Disputed() {
			s.Disputed = append(s.Disputed, f.ID)
		}
	}
	return s
}

// HasLog reports whether the replica has ever been given anything.
func (s Survivor) HasLog() bool { return s.End != Position{} }

// Newest returns the survivor with the newest log. Of equal ones it returns the first, and of none a blank one.
func Newest(survivors []Survivor) (newest Survivor) {
	for _, s := range survivors {
		if newest.ID == 0 || newest.End.behind(s.End) {
			newest = s
		}
	}
	return newest
}

// Missed returns the voters that a group lacks, and whether it has a majority without them (F1).
func Missed(survivors []Survivor) (missed []membership.ID, hasMajority bool) {
	var latest membership.Config
	for _, s := range survivors {
		if s.Config.Index > latest.Index {
			latest = s.Config
		}
	}
	absent := func(id membership.ID) bool {
		return !slices.ContainsFunc(survivors, func(s Survivor) bool { return s.ID == id })
	}
	hasMajority = len(latest.Voters) > 0
	for _, voters := range [][]membership.ID{latest.Voters, latest.Outgoing, latest.Former} {
		before := len(missed)
		for _, id := range voters {
			if absent(id) {
				missed = append(missed, id)
			}
		}
		if present := len(voters) - (len(missed) - before); len(voters) > 0 && present < membership.Majority(len(voters)) {
			hasMajority = false
		}
	}
	return missed, hasMajority
}

// A Refounding is an order to one replica, the source, to begin its group's history anew.
type Refounding struct {
	Group  placement.GroupID `json:"group"`
	Source membership.ID     `json:"source"`
	Config membership.Config `json:"config"` // whose position is that of the snapshot
}

// Refound plans that for the survivors, which must include a replica on each of the planned nodes. The term is the highest that gossip knows.
func Refound(group placement.GroupID, planned placement.Group, survivors []Survivor, term uint64) Refounding {
	source := Newest(survivors)
	c := membership.Config{
		Term: max(term, foundingPosition.Term), Index: foundingPosition.Index,
		Target: membership.Target{Epoch: planned.Epoch, Nodes: planned.Members},
	}
	for _, s := range survivors {
		c.Term, c.Index = max(c.Term, s.Term), max(c.Index, s.End.Index)
		if s.ID == source.ID || planned.Has(s.ID.Node()) {
			c.Voters = append(c.Voters, s.ID)
		}
	}
	c.Term, c.Index = c.Term+1, c.Index+1
	slices.Sort(c.Voters)
	return Refounding{group, source.ID, c}
}

// Install returns the message that goes with the snapshot. It is from nobody.
func (f Refounding) Install() *Message {
	c := f.Config
	return &Message{Kind: Install, Group: f.Group, To: f.Source, Term: c.Term, LogTerm: c.Term, Index: c.Index, Config: &c}
}

// configOf returns the configuration at a snapshot. One that begins a new history records the source's generation,
// which ends any doubt of its disk, and outdates its original if it is a copy (F4).
func (r *Replica) configOf(m *Message) membership.Config {
	c := *m.Config
	if m.refounds() {
		c.Generations = r.recorded.With(r.id, r.generation)
	}
	return c
}

func (m *Message) refounds() bool { return m.From == 0 }

// revivedBefore reports whether the group has come back by itself since the order was made (F3).
func (r *Replica) revivedBefore(m *Message) bool {
	return m.refounds() && (r.term >= m.Term || r.log.last().Index >= m.Index)
}
