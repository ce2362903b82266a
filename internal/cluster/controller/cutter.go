package controller

import (
	"errors"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// The cutter issues marks, and keeps splits and merges from tearing a cut. These are C1 and C5 of spec/marks.md.
// A standby needs only C1, since it passes over the cuts that C5 would protect.

// CutEvery is how often the host calls Cut.
const CutEvery = 250 * time.Millisecond

var errMapBehind = errors.New("this node's map is older than that of the latest cut")

// A cutter knows only what this node has seen. A successor learns the same within a cut or two, and until then only waits.
type cutter struct {
	marked map[placement.GroupID]bool // It has committed the mark of a cut that lists it.
	// emptyIn has the merging groups that were seen to be empty, each with the first cut that was issued afterwards, or 0.
	emptyIn  map[placement.GroupID]placement.Mark
	archived placement.Mark
}

// An Issue commits the next cut in the meta group, unless someone else has meanwhile. It may be abandoned at any step.
type Issue struct {
	// One of these is set once Next has returned nil.
	Cut marks.Cut
	Err error

	controller *Controller
	dates      marks.Dates
	emptied    []placement.GroupID // These were seen to be empty before it began.
	request    *group.Request      // the latest
	next       marks.Cut           // being written
	swap       *group.Request      // It waits until a page that has ended is saved.
}

// Cut returns the next issue, or nil if there are no marks or another node leads the meta group. The host has the cut's groups log its mark.
func (c *Controller) Cut(p marks.Progress) *Issue {
	v := c.host.View()
	if !v.Map.MayMark() || v.Leaders[placement.Meta] != v.Self {
		return nil
	}
	c.noteProgress(p)
	i := &Issue{controller: c, dates: p.Dates}
	for id, mark := range c.cutter.emptyIn {
		if mark == 0 {
			i.emptied = append(i.emptied, id)
		}
	}
	return i
}

// Next is like that of an Update.
func (i *Issue) Next() *group.Request {
	switch last := i.request; {
	case last == nil:
		i.request = metaRequest("get", []byte(marks.Key))
		return i.request
	case last.Outcome != group.Done || last.Reply.Err != command.OK:
		i.Err = errNoLeader
	case i.next.Mark == 0:
		i.request, i.Err = i.follow(last.Reply.First())
		return i.request
	case last.Reply.First().Kind != reply.Status:
		i.Err = errNoLeader
	case i.swap != nil:
		i.request, i.swap = i.swap, nil
		return i.request
	default:
		i.Cut = i.next
		for _, id := range i.emptied {
			i.controller.cutter.emptyIn[id] = i.Cut.Mark
		}
	}
	return nil
}

// follow returns the first request of those that put the next cut in place of the stored one.
func (i *Issue) follow(stored reply.Item) (_ *group.Request, err error) {
	var latest marks.Cut
	if stored.Kind != reply.Null {
		if latest, err = marks.Decode(stored.Bytes); err != nil {
			return nil, err
		}
	}
	m := i.controller.host.News().Map
	if latest.IsAhead(m) || !m.MayMark() { // It may lack a group that has slots by now, or a switch may have begun.
		return nil, errMapBehind
	}
	i.next = latest.Next(m, i.dates)
	write := Swap([]byte(marks.Key), stored.Bytes, stored.Kind != reply.Null, i.next.Encode())
	if latest.Mark == 0 || latest.Page == i.next.Page {
		return write, nil
	}
	i.swap = write
	return metaRequest("set", latest.PageKey(), stored.Bytes), nil
}

func (c *Controller) noteProgress(p marks.Progress) {
	for _, id := range p.Marked {
		if !c.cutter.marked[id] {
			c.cutter.marked[id], c.content = true, knowledge{}
		}
	}
	c.cutter.archived = max(c.cutter.archived, p.Settled)
}

// mayHandOver keeps slots from a group until no cut that lacks it could show them gone from their giver.
func (c *cutter) mayHandOver(m *placement.Map, id placement.GroupID) bool {
	return !m.IssuesMarks() || c.marked[id]
}

// holdRetirements keeps each emptied group until an archived cut shows it empty. Afterwards nodes answer for it, with no mark.
func (c *cutter) holdRetirements(m *placement.Map, seen []placement.Sighting) {
	for id := range placement.GroupID(len(seen)) {
		if m.IssuesMarks() && m.Drained(id, seen[id]) {
			mark := c.emptyIn[id]
			c.emptyIn[id], seen[id].AwaitsCut = mark, mark == 0 || c.archived < mark
		}
	}
}
