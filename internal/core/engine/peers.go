package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/core/link"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A frame is the head that its link gives it, a header about its sender, and then messages.
type header struct {
	leading    leading.Header
	leases     bool
	wall       int64
	mapVersion uint64
	holdings   *holdings // only now and then
}

const hasLeases, hasHoldings = 1, 2

func (h header) append(b []byte) []byte {
	flags := hasLeases*wire.Bit(h.leases) | hasHoldings*wire.Bit(h.holdings != nil)
	if b = wire.AppendUints(h.leading.Append(b), flags, uint64(h.wall), h.mapVersion); h.holdings != nil {
		b = h.holdings.append(b)
	}
	return b
}

func decodeHeader(d *wire.Decoder) header {
	lead, flags := leading.DecodeHeader(d), d.Uint()
	h := header{leading: lead, leases: flags&hasLeases != 0, wall: int64(d.Uint()), mapVersion: d.Uint()}
	if flags&hasHoldings != 0 {
		h.holdings = decodeHoldings(d)
	}
	return h
}

// Messages returns a decoder of the messages that a frame completes, for whoever watches the network.
func Messages(frame []byte, pieces *link.Assembler) wire.Decoder {
	d := wire.NewDecoder(frame)
	head := link.DecodeHead(&d)
	decodeHeader(&d)
	return wire.NewDecoder(slices.Concat(pieces.Assemble(head), d.Rest()))
}

type peer struct {
	header // the last one heard
	id     placement.NodeID
	weighed
	clock     peerClock
	transfers []transfer
	link      *link.Link
	// These are the link's as of the last tick, since a task may be filling its frame.
	roomBytes int
	distance  time.Duration
}

type peers struct {
	known      []*peer       // indexed by node
	neighbours []*peer       // those that share a group with this node
	links      []*link.Link  // to all that are known
	driftedAt  time.Duration // A clock that was last heard before this is forgotten.
}

func (e *Engine) peer(id placement.NodeID) *peer {
	for int(id) >= len(e.known) {
		e.known = append(e.known, nil)
	}
	if e.known[id] == nil {
		e.known[id] = &peer{id: id, link: link.New(route{e, id})}
		e.links = append(e.links, e.known[id].link)
	}
	return e.known[id]
}

func (e *Engine) findNeighbours() {
	var members, former []placement.NodeID
	e.seats = nil
	for _, h := range e.replicas {
		e.seats = append(e.seats, seat{h.Replica(), h.Group})
		g := e.planned(h.id)
		members, former = append(members, g.Members...), append(former, g.Former...)
	}
	neighbours := e.othersAmong(append(former, members...))
	e.policy.SetPeers(neighbours, e.othersAmong(members))
	e.neighbours = nil
	for _, id := range neighbours {
		e.neighbours = append(e.neighbours, e.peer(id))
	}
}

func (e *Engine) othersAmong(nodes []placement.NodeID) []placement.NodeID {
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id placement.NodeID) bool { return id == e.Self })
}

// Receive takes in a peer's frame, which must stay untouched until Flush.
func (e *Engine) Receive(from placement.NodeID, frame []byte) error {
	d := wire.NewDecoder(frame)
	head, heard := link.DecodeHead(&d), decodeHeader(&d)
	if d.Err() != nil {
		return d.Err()
	}
	p := e.peer(from)
	if heard.holdings != nil {
		p.told = *heard.holdings
	}
	p.header = heard
	heard.leading.Overtaken = p.link.Overtaken(head)
	trip, transit, timed := e.policy.Hear(from, heard.leading, e.now.Monotonic)
	if p.clock.hear(heard.wall, trip, timed, e.now) {
		e.driftedAt = e.now.Monotonic
	}
	p.link.Hear(head, len(frame), trip, transit, timed)
	if err := e.step(p, wire.NewDecoder(p.link.Assemble(head))); err != nil {
		return err
	}
	return e.step(p, d)
}

func (e *Engine) step(from *peer, d wire.Decoder) error {
	for m := &e.message; d.More(); {
		if err := m.Decode(&d); err != nil {
			return err
		}
		if m.From.Node() != from.id || m.To.Node() != e.Self || from.id == e.Self {
			return wire.ErrMalformed
		}
		if m.Kind == consensus.Post {
			if err := e.receiveLetter(m); err != nil {
				return err
			}
			continue
		}
		if m.Kind == consensus.AppendReply && !m.Reject {
			from.link.Acknowledged(m)
		}
		if len(m.Entries) > 0 && e.backedUp() {
			continue // the leader will send them again
		}
		if h := e.touch(m.Group); h != nil && m.Kind == consensus.Digest {
			h.HearDigest(m)
		} else if h != nil && h.Hears(m.Kind) {
			h.task.heard = h.task.heard || m.Kind == consensus.AppendReply
			h.Replica().Step(m)
		}
	}
	return nil
}

// Lost says that a node's connection has closed.
func (e *Engine) Lost(node placement.NodeID) {
	e.policy.Lost(node)
	for _, h := range e.replicas {
		e.touch(h.id).Replica().Lost(node)
	}
}

func (e *Engine) mapIsOld() bool {
	return slices.ContainsFunc(e.neighbours, func(p *peer) bool { return p.mapVersion > e.Map.Version && e.policy.Health(p.id).Linked })
}

func (h host) Send(m *consensus.Message) {
	if h.Watch != nil {
		h.Watch(m)
	}
	h.peer(m.To.Node()).link.Send(m)
}

// tickLinks does not wait to hear a node that it does not greet: only hanging up would open that window again after a loss.
func (e *Engine) tickLinks() {
	for _, p := range e.known {
		if p == nil {
			continue
		}
		p.roomBytes, p.distance = p.link.Room(), p.link.Baseline()
		if p.link.Tick(e.policy.Hears(p.id) || !slices.Contains(e.neighbours, p)) {
			host{e}.Hangup(p.id)
		}
	}
}

func (h host) Hangup(node placement.NodeID) {
	h.World.Hangup(node)
	h.peer(node).link.Reset()
}

// Reconnect leaves the window as it is: the old connection lasts until there is a new one.
func (h host) Reconnect(node placement.NodeID) {
	h.World.Reconnect(node)
	h.peer(node).link.Clear()
}

// A route shows an engine to one of its links.
type route struct {
	*Engine
	to placement.NodeID
}

func (r route) Now() time.Duration { return r.now.Monotonic }
func (r route) Send(frame []byte)  { r.World.Send(r.to, frame) }

func (r route) AppendHeader(frame []byte) []byte {
	return header{r.policy.HeaderFor(r.to, r.now.Monotonic), r.Leases, r.now.Wall, r.Map.Version, r.holdingsFor(r.peer(r.to))}.append(frame)
}
