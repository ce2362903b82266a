package standby

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// This file is how a primary's replicas give their entries and bases to the mirrors.

const (
	// A batch has about batchBytesMax, of which one turn of the engine copies excerptBytesMax, while requests wait.
	batchBytesMax, excerptBytesMax = 1 << 20, 256 << 10
	// A base keeps old pages in memory, so a node sends few at a time, and drops one that nobody asks for.
	basesMax, baseIdleMax = 3, 15 * time.Second
)

// A Pull asks a replica for what follows an entry. Index 0 stands for the entry that opened the group in this era.
type Pull struct {
	Group   placement.GroupID  `json:"group"`
	Lineage uint64             `json:"lineage,omitempty"`
	After   consensus.Position `json:"after"`
	// Base, unless it is 0, asks instead for a Piece of the base of that name. Piece 0 begins one.
	Base  uint64 `json:"base,omitempty"`
	Piece int    `json:"piece,omitempty"`
}

// A Batch describes some effects, which are its answer's Data.
type Batch struct {
	// Lacks says that this replica cannot go on from that entry. Another may.
	Lacks   bool               `json:"lacks,omitempty"`
	Lineage uint64             `json:"lineage,omitempty"`
	Last    consensus.Position `json:"last,omitzero"`  // With a base, that was frozen at this entry,
	Mark    placement.Mark     `json:"mark,omitempty"` // and had this mark.
	More    bool               `json:"more,omitempty"`
}

func (n *Node) answerPull(q *Question, a *Answer) (err error) {
	if q.Pull.Base != 0 {
		a.Batch, a.Data, err = n.piece(q)
		return err
	}
	pull := *q.Pull
	for a.Batch = (&Batch{More: true}); a.Batch.More && len(a.Data) < batchBytesMax; pull.After = a.Batch.Last {
		var excerpt group.Excerpt
		if !n.host.Visit(func(e *engine.Engine) { excerpt, a.Batch.Lacks, err = tail(e, q.From, &pull) }) {
			return errStopping
		}
		for d := wire.NewDecoder(excerpt.Entries); d.More(); {
			a.Data = append(a.Data, d.Bytes()...)
		}
		a.Batch.Last, a.Batch.More = cmp.Or(excerpt.Last, pull.After), excerpt.More
	}
	return err
}

var errNoReplica = errors.New("the primary's node has no replica that could give the group's entries")

// sourceFor returns a replica whose log belongs to the standby's era, or to an earlier one.
func sourceFor(e *engine.Engine, standby Speaker, id placement.GroupID) (*group.Group, kv.Duty, error) {
	g := e.Group(id)
	if err := feeds(e.Map, standby); err != nil {
		return nil, kv.Duty{}, err
	} else if g == nil || id == placement.Meta {
		return nil, kv.Duty{}, errNoReplica
	}
	duty := g.State().Duty()
	if duty.Mode == kv.Mirror || duty.Era > standby.Site.Era {
		return nil, duty, errNoReplica
	}
	return g, duty, nil
}

// tail needs no leader, since what any replica has applied is committed.
func tail(e *engine.Engine, standby Speaker, pull *Pull) (_ group.Excerpt, lacks bool, _ error) {
	g, duty, err := sourceFor(e, standby, pull.Group)
	if err != nil {
		return group.Excerpt{}, false, err
	}
	after, r := pull.After, g.Replica()
	if after.Index == 0 && duty.Era == standby.Site.Era {
		after.Index = duty.OpenedAt
	}
	switch {
	case pull.Lineage != e.Map.Site.Lineage || after.Index == 0 || after.Term != 0 && r.Contradicts(after):
		return group.Excerpt{}, true, nil
	case r.Applied().Index <= after.Index:
		return group.Excerpt{}, false, nil
	case !r.HasTail(after.Index):
		return group.Excerpt{}, true, nil
	}
	return g.Tail(after.Index, excerptBytesMax), false, nil
}

// An outgoingBase is a frozen state that a mirror is reading.
type outgoingBase struct {
	name   uint64
	batch  Batch
	frozen *kv.Frozen
	usedAt time.Duration
	busy   bool // An answer has the use of the rest.

	next   func() ([]byte, bool)
	stop   func()
	number int // This is that of the latest piece, which is kept in case its answer is lost.
	piece  []byte
}

func (b *outgoingBase) end() {
	if b.stop != nil {
		b.stop()
	}
	b.frozen.End()
}

// advance makes the next piece. An empty one is the last.
func (b *outgoingBase) advance() {
	if b.next == nil {
		b.next, b.stop = iter.Pull(b.frozen.Base(batchBytesMax))
	}
	b.piece, _ = b.next()
	b.number, b.batch.More = b.number+1, len(b.piece) > 0
}

var (
	errBaseDropped = errors.New("the primary has dropped the base")
	errBasesBusy   = errors.New("the primary is sending other groups' bases first")
)

func (n *Node) piece(q *Question) (_ *Batch, data []byte, err error) {
	if q.Pull.Piece == 0 {
		if err := n.beginBase(q); err != nil {
			return nil, nil, err
		}
	}
	var b *outgoingBase
	if !n.host.Visit(func(*engine.Engine) {
		if held := n.bases[q.Pull.Group]; held != nil && held.name == q.Pull.Base && !held.busy {
			b, held.busy = held, true
		}
	}) || b == nil {
		return nil, nil, errBaseDropped
	}
	if q.Pull.Piece == b.number+1 {
		b.advance()
	}
	batch, data, now := b.batch, b.piece, n.host.Now()
	if q.Pull.Piece != b.number || b.frozen.Err() != nil {
		data, err = nil, errBaseDropped
	}
	if !batch.More {
		b.end()
	}
	n.host.Visit(func(*engine.Engine) { b.busy, b.usedAt = false, now })
	return &batch, data, err
}

// beginBase first has a majority confirm that this replica leads and is open, so its state is not from an earlier era or lineage.
func (n *Node) beginBase(q *Question) (err error) {
	id, turn := q.Pull.Group, n.host.View().Map.Site.Turn
	confirmation := &group.Request{Group: id, Batch: command.New[string](command.LogMark)}
	if !n.host.Submit(confirmation) || !succeeded(confirmation) {
		return errNoReplica
	}
	var replaced *outgoingBase
	now := n.host.Now()
	if !n.host.Visit(func(e *engine.Engine) {
		var g *group.Group
		held := n.bases[id]
		switch g, _, err = sourceFor(e, q.From, id); {
		case err != nil, held != nil && held.name == q.Pull.Base:
		case e.Map.Site.Turn != turn:
			err = errNoReplica
		case held != nil && held.busy, n.basesUnderWay(id) >= basesMax:
			err = errBasesBusy
		default:
			batch := Batch{Lineage: e.Map.Site.Lineage, Last: g.Replica().Applied(), Mark: g.State().Mark(), More: true}
			replaced, n.bases[id] = held, &outgoingBase{name: q.Pull.Base, batch: batch, frozen: g.State().Freeze(), usedAt: now, number: -1}
		}
	}) {
		return errStopping
	}
	if replaced != nil {
		replaced.end()
	}
	return err
}

func (n *Node) basesUnderWay(but placement.GroupID) (count int) {
	for id, b := range n.bases {
		if id != but && (b.busy || b.batch.More) {
			count++
		}
	}
	return count
}

// dropIdleBases returns the functions that end them, which must not run in the engine's turn.
func (n *Node) dropIdleBases(now time.Duration) (ends []func()) {
	for _, id := range slices.Sorted(maps.Keys(n.bases)) {
		if b := n.bases[id]; !b.busy && now-b.usedAt > baseIdleMax {
			delete(n.bases, id)
			ends = append(ends, b.end)
		}
	}
	return ends
}
