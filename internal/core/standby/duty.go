package standby

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Each leader moves its own group towards the role that the map gives the site:
//
//	Open <--> Fenced --> Mirror --> Open
//
// A group's log has the turn of its latest step, so a leader with an older map does nothing (S4).

// directiveFor returns the group's next step, if it has one. The group must be Directable.
func (n *Node) directiveFor(m *placement.Map, id placement.GroupID, g *group.Group) (d kv.Directive) {
	site, state := &m.Site, g.State()
	founded := m.Groups[id].Founding == nil
	switch duty := state.Duty(); {
	case duty.Turn > site.Turn:
		return nil
	case site.Open() && duty.Mode != kv.Open:
		return opening(site, g)
	case !site.Open() && duty.Mode == kv.Open:
		return fencing(site, duty, founded)
	case site.Role == placement.Yielding && duty.Mode == kv.Fenced && duty.Turn < site.Turn && duty.Era == site.Era: // It has missed a calling off.
		return fencing(site, duty, founded)
	case site.Role == placement.Fenced && duty.Turn < site.Turn: // It was closed before, and no leader with an older map may open it now.
		duty.Turn = site.Turn
		return d.Appoint(duty)
	case site.Role != placement.Standby:
		return nil
	case duty.Mode == kv.Fenced || duty.Turn < site.Turn:
		return mirroring(site, state)
	case n.target.Turn == site.Turn:
		return d.Advance(state, n.target.Mark)
	}
	return nil
}

// fencing ends the log of a group that is part of the final cut with that cut's mark (S5).
func fencing(site *placement.Site, duty kv.Duty, founded bool) (d kv.Directive) {
	if site.Role == placement.Yielding && founded {
		d = d.Mark(site.Final)
	}
	return d.Appoint(kv.Duty{Mode: kv.Fenced, Turn: site.Turn, Era: site.Era, OpenedAt: duty.OpenedAt})
}

// mirroring keeps the data of a group that has just yielded, since the new primary's log goes on from that. It erases keys only if asked to.
func mirroring(site *placement.Site, state *kv.State) (d kv.Directive) {
	duty := kv.Duty{Mode: kv.Mirror, Turn: site.Turn, Era: site.Era}
	switch {
	case site.Cut != 0 && state.Mark() == site.Cut && state.Mode() == kv.Fenced:
		duty.Seeded, duty.Floor, duty.Reached = true, site.Cut-1, site.Cut
		return d.Appoint(duty).Receive(0, d.Mark(site.Cut)) // The mark holds back all that follows, until there is a later cut.
	case site.Erases || state.Count() == 0:
		return d.Appoint(kv.Duty{Mode: kv.Fenced}).Erase().Appoint(duty) // The first empties any inbox.
	}
	return nil
}

// opening first brings a mirror to the cut at which the era begins. After a promotion, the other site may have gone on from that cut,
// so no token of that time may run unseen, and no reader of a feed may keep its position (S7).
// A change to the functions carries no mark, so the cut may have it in only some groups (L9 of spec/functions.md).
func opening(site *placement.Site, g *group.Group) (d kv.Directive) {
	state := g.State()
	duty := state.Duty()
	if d = d.Advance(state, site.Cut); len(d) > 0 {
		return d
	}
	if duty.Era == site.Era { // A switch has been called off.
		return d.Appoint(kv.Duty{Turn: site.Turn, Era: site.Era, OpenedAt: duty.OpenedAt})
	}
	d = d.Appoint(kv.Duty{Turn: site.Turn, Era: site.Era, OpenedAt: g.Replica().LogEnd().Index + 1}).Mark(max(site.Cut, state.Mark()))
	if at := site.Takeover.At; at != 0 {
		d = append(d.SpendUntil(at).ReplaceCatalog(command.Staged(state.Catalog())), command.NewEras(state, at)...)
	}
	return d
}
