package standby

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is how a primary makes a cut. It does so only when its standby asks, so one that is down costs it nothing but its tails.

// A CutRequest asks the primary's steward for the next cut.
type CutRequest struct {
	// Confirmed is the latest whole cut that the standby has committed, or 0. If it is the final one, the primary yields.
	Confirmed placement.Mark `json:"confirmed,omitempty"`
	Progress  Progress       `json:"progress"`
}

// A Marking has a node's groups log a mark. It also tells the node what the standby has confirmed.
type Marking struct {
	CutRequest
	Era   uint64         `json:"era"`
	Mark  placement.Mark `json:"mark"`
	Lag   time.Duration  `json:"lag,omitempty"`
	Final bool           `json:"final,omitempty"` // The fences log that one, so the node only says which groups have.
	// After is the node's latest that the steward has. A marking may come late, so only that is sure to be from before the cut.
	After Reading `json:"after,omitzero"`
}

// A Reading is a time by the monotonic clock of one process.
type Reading struct {
	Node    placement.NodeID `json:"node"`
	Process uint64           `json:"process"`
	At      time.Duration    `json:"at"`
}

// A marked is what a node had when it was given a mark.
type marked struct {
	mark    placement.Mark
	at, lag time.Duration // The standby was given the cut after that time.
	applied map[placement.GroupID]uint64
}

// undated is the time of a mark that has come with no Reading of this process.
const undated = time.Duration(math.MinInt64)

// source is what a node of a primary keeps for the standby.
type source struct {
	process  uint64                       // It is drawn at random, once there is a marking.
	readings map[placement.NodeID]Reading // These are for when the node is the steward.

	era uint64
	// marks begins with the latest two that the standby has confirmed, if it has.
	marks []marked
	// keptAfter has the index after which each replica's entries may still be needed. Of any other, all may be.
	keptAfter map[placement.GroupID]uint64
	bases     map[placement.GroupID]*outgoingBase
}

// feeds fails unless the map's site is the speaker's primary.
func feeds(m *placement.Map, standby Speaker) error {
	if site := &m.Site; !site.Leads() || site.Other != standby.Cluster || site.Era != standby.Site.Era {
		return errNotOurs
	}
	return nil
}

func (n *Node) answerCut(q *Question, a *Answer) error {
	v := n.host.View()
	m, site := v.Map, v.Map.Site
	if err := feeds(m, q.From); err != nil {
		return err
	}
	if site.Role == placement.Yielding && q.Cut.Confirmed == site.Final {
		return n.yield(site, a)
	}
	a.Sources = sourcesOf(v)
	cut := &Cut{Mark: site.Final, Shape: m.Shape(), Lineage: site.Lineage, Final: site.Role == placement.Yielding}
	if !cut.Final {
		cut.Issued = n.host.Time()
		if cut.Mark = n.nextMark(m); cut.Mark == 0 {
			return errors.New("the primary's group 0 has no settled leader")
		}
	}
	if err := n.markAll(v, cut, q.Cut); err != nil {
		return err
	}
	// The shape was read before the mark was issued, and this after every group had it (S3).
	later, err := n.host.Change(controller.Change{Read: true})
	if err == nil && later.Site.Turn == site.Turn && later.Site.Lineage == site.Lineage && cut.Shape.HoldsUntil(later) {
		a.Cut = cut
	}
	return err
}

// yield makes this site the standby, which is never undone (S6).
func (n *Node) yield(site placement.Site, a *Answer) error {
	standby := placement.Site{Role: placement.Standby, Turn: site.Turn + 1, Era: site.Era + 1, Name: site.Name, Other: site.Other, Addrs: site.Addrs, Cut: site.Final}
	standby.Since, standby.Dropped = n.host.Time(), site.Dropped
	m, err := n.change(placement.SiteChange{From: site, To: standby})
	if err == nil {
		a.From = SpeakerOf(placement.NewView(m, 0))
	}
	return err
}

func sourcesOf(v *placement.View) Sources {
	sources := Sources{}
	for _, id := range v.Map.Shape().Listed() {
		addrs := []string{v.Peer(v.Leaders[id]).Peer}
		for _, node := range v.Map.Groups[id].Members {
			if node != v.Leaders[id] && !v.Peer(node).Down {
				addrs = append(addrs, v.Peer(node).Peer)
			}
		}
		sources[id] = addrs
	}
	return sources
}

// nextMark returns one that is issued after the call, or 0. If there is an archive it waits for that one's, since the archive counts cuts to tell time.
func (n *Node) nextMark(m *placement.Map) placement.Mark {
	if !m.IssuesMarks() {
		return n.host.Issue()
	}
	before, err := n.read(marks.Key)
	for due := n.host.Now() + 2*controller.CutEvery; err == nil && n.host.Now() < due && n.host.Sleep(busyRest); {
		var stored []byte
		if stored, err = n.read(marks.Key); err == nil && !bytes.Equal(stored, before) {
			cut, _ := marks.Decode(stored) // One that is damaged has no mark.
			n.host.Sleep(marks.Lead)       // A group that logged it before it is due would make the archive's cut loose.
			return cut.Mark
		}
	}
	return 0
}

// markAll returns nil once every group of the cut has committed its mark.
func (n *Node) markAll(v *placement.View, cut *Cut, request *CutRequest) error {
	var readings map[placement.NodeID]Reading
	if !n.host.Visit(func(*engine.Engine) { readings = maps.Clone(n.readings) }) {
		return errStopping
	}
	question := func(node placement.NodeID) Question {
		return Question{Marking: &Marking{*request, v.Map.Site.Era, cut.Mark, cut.Shape.Lag, cut.Final, readings[node]}}
	}
	done := map[placement.GroupID]bool{}
	for _, a := range n.callNodes(v, question) {
		for _, id := range a.Marked {
			done[id] = true
		}
	}
	for _, id := range cut.Shape.Listed() {
		if !done[id] {
			return fmt.Errorf("the primary's group %d does not commit", id)
		}
	}
	return nil
}

// logMark answers with those of the node's groups that it leads, and that have committed the mark.
func (n *Node) logMark(m *Marking, a *Answer) error {
	var requests []*group.Request
	now := n.host.Now()
	if !n.host.Visit(func(e *engine.Engine) {
		if e.Map.Site.Era != m.Era || !e.Map.Site.Leads() {
			return
		}
		n.process = cmp.Or(n.process, e.Random()|1)
		a.Reading = Reading{e.Self, n.process, e.Monotonic()}
		n.hear(e, m.Progress, now)
		n.noteMark(e, m)
		for _, id := range hosted(e) {
			switch g := e.Group(id); {
			case !g.Replica().Leads():
			case g.State().Mark() >= m.Mark:
				a.Marked = append(a.Marked, id)
			case !m.Final:
				req := &group.Request{Group: id, Batch: command.New[string](command.LogMark)}
				req.Mark, requests = m.Mark, append(requests, req)
			}
		}
	}) || !n.host.Submit(requests...) {
		return errStopping
	}
	for _, req := range requests {
		if succeeded(req) {
			a.Marked = append(a.Marked, req.Group)
		}
	}
	return nil
}

func succeeded(req *group.Request) bool {
	return req.Outcome == group.Done && req.Reply.Err == command.OK
}

// noteMark renews the node's permit from before the confirmed mark was given out, by its own clock (S8).
func (n *Node) noteMark(e *engine.Engine, m *Marking) {
	if n.era != m.Era {
		n.era, n.marks, n.keptAfter = m.Era, nil, nil
	}
	if len(n.marks) == 0 || n.marks[len(n.marks)-1].mark < m.Mark {
		now := marked{m.Mark, undated, m.Lag, map[placement.GroupID]uint64{}}
		if m.After.Process == n.process {
			now.at = m.After.At
		}
		for _, id := range hosted(e) {
			now.applied[id] = e.Group(id).Replica().Applied().Index
		}
		n.marks = append(thinned(n.marks), now)
	}
	confirmed := slices.IndexFunc(n.marks, func(later marked) bool { return later.mark > m.Confirmed })
	if confirmed < 1 {
		return
	}
	if latest := n.marks[confirmed-1]; latest.at != undated && (!n.permit.Confirmed || latest.at >= n.permit.MarkedAt) { // A steward that has led before has old readings.
		n.permit.Confirmed, n.permit.MarkedAt, n.permit.Lag = true, latest.at, latest.lag
		e.SetPermit(n.permit)
	}
	if confirmed > 1 { // A letter may have brought a group the mark before the node was given it, so the tails begin one earlier.
		n.marks = n.marks[confirmed-2:]
		n.keptAfter = n.marks[0].applied
	}
}

// keepTails has the logs keep what the standby may lack, as far as there is room. At a site that is fenced, those are its lost writes.
func (n *Node) keepTails(e *engine.Engine, bytes int64) {
	site, ids := &e.Map.Site, hosted(e)
	room := consensus.NewTailRoom(bytes, len(ids))
	if !site.KeepsTails() {
		room = nil
	}
	for _, id := range ids {
		e.Group(id).Replica().KeepTail(consensus.Standby, n.keptAfter[id], room)
	}
}
