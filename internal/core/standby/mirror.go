package standby

import (
	"errors"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is how the leader of a mirror fills its inbox.

const (
	// pullEvery is for a mirror that has the latest cut. It pulls ahead, so that little is left when the next one comes.
	pullEvery = 100 * time.Millisecond
	// inboxBytesAhead bounds that. Beyond it, a mirror pulls only what the steward's next cut needs.
	inboxBytesAhead = 8 << 20
	// commitRest is how often a follower looks whether its last directive has been applied.
	commitRest = 3 * time.Millisecond
	// pieceTriesMax is how often in a row a base may fail before it is begun again.
	pieceTriesMax = 3
)

// A Poll tells a standby's node what its steward knows, and asks about the mirrors that it leads.
type Poll struct {
	Target Target `json:"target"`
	// Wanted is the cut that the steward hopes to commit next, and Latest is the last that it has been given.
	Wanted   placement.Mark `json:"wanted,omitempty"`
	Latest   placement.Mark `json:"latest,omitempty"`
	Sources  Sources        `json:"sources,omitempty"`
	Progress Progress       `json:"progress"`
}

// A Target is a cut that the standby's group 0 has committed in a turn. Its mirrors may then apply what comes before it (S1).
type Target struct {
	Turn uint64         `json:"turn"`
	Mark placement.Mark `json:"mark"`
}

// A MirrorReport is what a mirror has committed. It stays true of the cuts that it names, however old it is.
type MirrorReport struct {
	Group   placement.GroupID `json:"group"`
	Duty    kv.Duty           `json:"duty"`
	Trouble string            `json:"trouble,omitempty"`
}

// mirrors is what a node of a standby knows.
type mirrors struct {
	target         Target
	wanted, latest placement.Mark
	sources        Sources
	followers      map[placement.GroupID]*follower
}

func (n *Node) answerPoll(p *Poll) (reports []MirrorReport, _ error) {
	now := n.host.Now()
	if !n.host.Visit(func(e *engine.Engine) {
		if p.Target.Turn != e.Map.Site.Turn {
			return
		}
		if n.target.Turn != p.Target.Turn || n.target.Mark < p.Target.Mark {
			n.target = p.Target
		}
		n.wanted, n.latest, n.sources = p.Wanted, p.Latest, p.Sources
		n.hear(e, p.Progress, now)
		for _, id := range hosted(e) {
			if g := e.Group(id); g.Replica().Leads() {
				reports = append(reports, n.report(e, id, g.State()))
			}
		}
	}) {
		return nil, errStopping
	}
	return reports, nil
}

func (n *Node) report(e *engine.Engine, id placement.GroupID, state *kv.State) MirrorReport {
	r := MirrorReport{Group: id, Duty: state.Duty()}
	if f := n.followers[id]; f != nil {
		r.Trouble = f.trouble
	} else if site := &e.Map.Site; r.Duty.Mode == kv.Fenced && mirroring(site, state) == nil {
		r.Trouble = "it has keys of its own; 'tappet standby rejoin --erase' gives them up"
	}
	return r
}

// A follower fills one mirror, for as long as this node leads it in one turn of the site.
type follower struct {
	*Node
	id      placement.GroupID
	site    placement.Site
	trouble string // Like the Node's fields, this is used only in turns of the engine.

	pulledAt time.Duration
	more     bool // The last batch has left some behind.
	from     int  // This is the source to ask, modulo their number.
	lacking  int  // So many in a row have lacked the mirror's next entry.
	base     *incomingBase
}

type incomingBase struct {
	name          uint64
	addr          string
	piece, failed int
}

// newFollower returns nil if the group is no mirror, or has one.
func (n *Node) newFollower(site *placement.Site, id placement.GroupID, g *group.Group) *follower {
	if n.followers[id] != nil || !isMirror(site, g) {
		return nil
	}
	n.followers[id] = &follower{Node: n, id: id, site: *site, more: true}
	return n.followers[id]
}

func isMirror(site *placement.Site, g *group.Group) bool {
	duty := g.State().Duty()
	return site.Role == placement.Standby && duty.Mode == kv.Mirror && duty.Turn == site.Turn
}

// await runs the step in a turn in which the mirror is Directable, until it reports true. It gives up once the follower's work is over.
func (f *follower) await(step func(*engine.Engine, *group.Group) bool) bool {
	for {
		over, done, rest := false, false, commitRest
		if !f.host.Visit(func(e *engine.Engine) {
			g, site := e.Group(f.id), &e.Map.Site
			if over = g == nil || !g.Replica().Leads() || site.Turn != f.site.Turn || site.Lineage != f.site.Lineage; !over && g.Directable() {
				over, rest = !isMirror(site, g), 2*busyRest
				done = !over && step(e, g)
			}
		}) || over || done || !f.host.Sleep(rest) {
			return done
		}
	}
}

func (f *follower) run() {
	for f.step() {
	}
	f.host.Visit(func(*engine.Engine) { delete(f.followers, f.id) })
}

// step pulls one batch and logs it. It reports whether to go on.
func (f *follower) step() bool {
	var duty kv.Duty
	var call *Call
	if !f.await(func(e *engine.Engine, g *group.Group) bool {
		if f.isDue(e, g.State()) {
			duty, f.pulledAt = g.State().Duty(), e.Monotonic()
			call = f.nextCall(duty, e.Random())
		}
		return call != nil
	}) {
		return false
	}
	f.call(call)
	d, trouble := f.take(duty, call), ""
	if call.Err != nil && call.Err.Error() != errBasesBusy.Error() {
		trouble = call.Err.Error()
	}
	return f.await(func(e *engine.Engine, g *group.Group) bool {
		if f.trouble = trouble; g.State().Duty() != duty { // Another leader has come between.
			f.base = nil
		} else if len(d) > 0 {
			e.Direct(f.id, d)
		}
		return true
	}) && (call.Err == nil || f.host.Sleep(busyRest))
}

func (f *follower) isDue(e *engine.Engine, state *kv.State) bool {
	duty := state.Duty()
	switch {
	case len(f.sources[f.id]) == 0 || f.target.Turn != f.site.Turn:
		return false
	case e.Overfull():
		f.trouble = "the standby is out of memory; add nodes to it, or restart them with a higher --memory-bytes"
		return false
	case state.InboxBytes() > inboxBytesAhead && duty.Seeded && duty.Reached >= f.wanted:
		return false
	}
	return f.more || duty.Seeded && duty.Reached < f.latest || e.Monotonic()-f.pulledAt >= pullEvery
}

// nextCall asks for a base only once every replica has lacked the next entry. A leader that has just restarted has few.
func (f *follower) nextCall(duty kv.Duty, random uint64) *Call {
	sources := f.sources[f.id]
	if f.base == nil && (!duty.Seeded || duty.Lineage < f.site.Lineage<<lineageShift || f.lacking >= len(sources)) {
		f.base = &incomingBase{name: random | 1, addr: sources[0]}
	}
	pull := &Pull{Group: f.id, Lineage: duty.Lineage % (1 << lineageShift), After: consensus.Position{Term: duty.Term, Index: duty.Index}}
	call := &Call{Cluster: f.site.Other, Addr: sources[f.from%len(sources)], Patience: farPatience, Question: Question{Pull: pull}}
	if f.base != nil {
		call.Addr, pull.Base, pull.Piece = f.base.addr, f.base.name, f.base.piece
	}
	return call
}

// A mirror's lineage has both sites', since a recovery at either calls for a new base.
const lineageShift = 32

func lineageOf(standby, primary uint64) uint64 { return standby<<lineageShift | primary }

// take returns the directive that logs a call's answer, if that has anything.
func (f *follower) take(duty kv.Duty, call *Call) (d kv.Directive) {
	batch, data := call.Answer.Batch, call.Answer.Data
	if call.Err == nil && batch == nil {
		call.Err = errors.New("the primary's answer has no batch")
	}
	f.more = call.Err == nil && (batch.More || batch.Lacks)
	switch {
	case f.base != nil && call.Err != nil:
		if f.base.failed++; f.base.piece == 0 || f.base.failed >= pieceTriesMax {
			f.base = nil
		}
	case f.base != nil:
		return f.takePiece(duty, batch, data)
	case call.Err != nil:
		f.from++
	case batch.Lacks:
		f.from, f.lacking = f.from+1, f.lacking+1
	case len(data) == 0 && batch.Last.Index == duty.Index: // Only the leader is sure to get more.
		f.from = 0
	default:
		f.lacking, duty.Index, duty.Term = 0, batch.Last.Index, batch.Last.Term
		for e := range kv.Effects(data) {
			if e.Kind == 0 {
				call.Err = errors.New("the primary logs writes that this release does not know; upgrade the standby")
				return nil
			} else if e.Kind == kv.Mark {
				duty.Reached = max(duty.Reached, placement.Mark(e.N))
			}
		}
		return d.Appoint(duty).Receive(0, data)
	}
	return nil
}

// takePiece puts a base into the inbox like any entries, behind its mark. So the mirror stays at its last cut until there is one after the base.
func (f *follower) takePiece(duty kv.Duty, batch *Batch, data []byte) (d kv.Directive) {
	if f.base.piece == 0 {
		d = d.Receive(duty.BaseItems, d.Mark(batch.Mark).Erase()) // It drops any unfinished one.
		duty = kv.Duty{Mode: duty.Mode, Turn: duty.Turn, Era: duty.Era, Floor: max(duty.Floor, duty.Reached, batch.Mark), BaseItems: 1}
	}
	if f.base.piece, f.base.failed = f.base.piece+1, 0; batch.More {
		duty.BaseItems++
		return d.Receive(0, data).Appoint(duty)
	}
	duty.Seeded, duty.BaseItems, duty.Lineage = true, 0, lineageOf(f.site.Lineage, batch.Lineage)
	duty.Index, duty.Term = batch.Last.Index, batch.Last.Term
	f.base, f.lacking, f.from, f.more = nil, 0, 0, true
	return d.Appoint(duty)
}
