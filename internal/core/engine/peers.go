package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const frameBytesFull = 1 << 20 // a frame this large is sent without waiting for the turn's end

// A frame is a header about its sender, and then messages.
type header struct {
	leading    leading.Header
	leases     bool
	wall       int64
	mapVersion uint64
	holdings   *holdings // only now and then
}

func (h header) append(b []byte) []byte {
	return h.holdings.append(wire.AppendUints(h.leading.Append(b), wire.Bit(h.leases), uint64(h.wall), h.mapVersion))
}

func decodeHeader(d *wire.Decoder) header {
	return header{leading.DecodeHeader(d), d.Bool(), int64(d.Uint()), d.Uint(), decodeHoldings(d)}
}

// Messages returns a decoder of the messages in a frame, for whoever watches the network.
func Messages(frame []byte) wire.Decoder {
	d := wire.NewDecoder(frame)
	decodeHeader(&d)
	return d
}

type peer struct {
	header // the last one heard
	id     placement.NodeID
	weighed
	// heardAt lets its wall clock be carried forward while it is silent.
	heardAt   time.Duration
	transfers []transfer
	frame     []byte // being filled
}

type peers struct {
	known      []*peer // indexed by node
	neighbours []*peer // those that share a group with this node
	addressed  []*peer // this turn
}

func (e *Engine) peer(id placement.NodeID) *peer {
	for int(id) >= len(e.known) {
		e.known = append(e.known, nil)
	}
	if e.known[id] == nil {
		e.known[id] = &peer{id: id}
	}
	return e.known[id]
}

func (e *Engine) findNeighbours() {
	var members, former []placement.NodeID
	e.seats = nil
	for _, h := range e.replicas {
		e.seats = append(e.seats, seat{h.Replica(), h.Group})
		g := &e.Map.Groups[h.id]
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

// Receive takes in a peer's frame, which must stay untouched until Flush. Nil says that part of one has come.
func (e *Engine) Receive(from placement.NodeID, frame []byte) error {
	if frame == nil {
		e.policy.HearPart(from)
		return nil
	}
	d := wire.NewDecoder(frame)
	heard := decodeHeader(&d)
	if d.Err() != nil {
		return d.Err()
	}
	p := e.peer(from)
	if heard.holdings != nil {
		p.told = *heard.holdings
	}
	p.header, p.heardAt = heard, e.now.Monotonic
	e.policy.Hear(from, heard.leading, e.now.Monotonic)
	for m := &e.message; d.More(); {
		if err := m.Decode(&d); err != nil {
			return err
		}
		if m.From.Node() != from || m.To.Node() != e.Self || from == e.Self {
			return wire.ErrMalformed
		}
		if len(m.Entries) > 0 && e.backedUp() {
			continue // the leader will send them again
		}
		if h := e.touch(m.Group); h != nil {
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

// heardOfMapAfter reports whether any node, linked or not, had a newer map when it was last heard.
func (e *Engine) heardOfMapAfter(version uint64) bool {
	return slices.ContainsFunc(e.known, func(p *peer) bool { return p != nil && p.mapVersion > version })
}

func (e *Engine) mapIsOld() bool {
	return slices.ContainsFunc(e.neighbours, func(p *peer) bool { return p.mapVersion > e.Map.Version && e.policy.Health(p.id).Linked })
}

func (h host) Send(m *consensus.Message) {
	p := h.peer(m.To.Node())
	h.beginFrame(p)
	if p.frame = m.Append(p.frame); len(p.frame) >= frameBytesFull {
		h.sendFrame(p)
	}
}

func (e *Engine) beginFrame(p *peer) {
	if len(p.frame) == 0 {
		p.frame = header{e.policy.HeaderFor(p.id, e.now.Monotonic), e.Leases, e.now.Wall, e.Map.Version, e.holdingsFor(p)}.append(p.frame)
		e.addressed = append(e.addressed, p)
	}
}

func (e *Engine) sendFrame(p *peer) {
	if len(p.frame) > 0 {
		e.World.Send(p.id, p.frame)
		p.frame = p.frame[:0]
	}
}

func (e *Engine) flushFrames() {
	for _, p := range e.addressed {
		e.sendFrame(p)
	}
	e.addressed = e.addressed[:0]
}
