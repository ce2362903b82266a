package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	greetTicks     = 5 // a neighbour gets a frame at least this often
	quietTicksMax  = 3 * greetTicks
	reconnectTicks = 50
	steadyTicks    = 100

	frameBytesFull = 1 << 20 // a frame this large is sent without waiting for the turn's end
)

// A frame is a header about its sender, and then messages.
type header struct {
	fit        bool
	starved    bool
	hearsYou   bool
	leases     bool
	wall       int64
	mapVersion uint64
	syncTime   time.Duration // the best of its recent syncs
	lateness   time.Duration // of its recent ticks
}

func (h header) append(b []byte) []byte {
	return wire.AppendUints(b, wire.Bit(h.fit), wire.Bit(h.starved), wire.Bit(h.hearsYou), wire.Bit(h.leases), uint64(h.wall), h.mapVersion, uint64(h.syncTime), uint64(h.lateness))
}

func decodeHeader(d *wire.Decoder) header {
	return header{d.Bool(), d.Bool(), d.Bool(), d.Bool(), int64(d.Uint()), d.Uint(), time.Duration(d.Uint()), time.Duration(d.Uint())}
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
	// heardAt lets its wall clock be carried forward while it is silent.
	heardAt       time.Duration
	quietTicks    int
	unlinkedTicks int
	fitTicks      int
	frame         []byte // being filled
}

func (p *peer) linked() bool { return p.quietTicks < quietTicksMax && p.hearsYou }

type peers struct {
	known      []*peer // indexed by node
	neighbours []*peer // those that share a group with this node
	partners   []*peer // those of them that are to go on doing so; the rest may have left already
	addressed  []*peer // this turn
	fit        bool
}

func (e *Engine) peer(id placement.NodeID) *peer {
	for int(id) >= len(e.known) {
		e.known = append(e.known, nil)
	}
	if e.known[id] == nil {
		e.known[id] = &peer{id: id, header: header{fit: true, hearsYou: true}} // until it has had time to speak
	}
	return e.known[id]
}

func (e *Engine) findNeighbours() {
	var members, former []placement.NodeID
	for _, h := range e.replicas {
		g := &e.Map.Groups[h.id]
		members, former = append(members, g.Members...), append(former, g.Former...)
	}
	e.neighbours, e.partners = e.peersAmong(append(former, members...)), e.peersAmong(members)
}

func (e *Engine) peersAmong(nodes []placement.NodeID) (peers []*peer) {
	slices.Sort(nodes)
	for _, id := range slices.Compact(nodes) {
		if id != e.Self {
			peers = append(peers, e.peer(id))
		}
	}
	return peers
}

// Receive takes in a peer's frame, which must stay untouched until Flush.
func (e *Engine) Receive(from placement.NodeID, frame []byte) error {
	d := wire.NewDecoder(frame)
	heard := decodeHeader(&d)
	if d.Err() != nil {
		return d.Err()
	}
	p := e.peer(from)
	p.header, p.heardAt, p.quietTicks = heard, e.now.Monotonic, 0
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
	e.peer(node).quietTicks = quietTicksMax
	for _, h := range e.replicas {
		e.touch(h.id).Replica().Lost(node)
	}
}

func (e *Engine) tickPeers() {
	for _, p := range e.neighbours {
		p.quietTicks++
		if p.fitTicks++; !p.linked() || !p.fit || p.starved {
			p.fitTicks = 0
		}
		if p.unlinkedTicks++; p.linked() {
			p.unlinkedTicks = 0
		} else if p.unlinkedTicks%reconnectTicks == 0 {
			e.World.Reconnect(p.id) // after a split, TCP alone would back off for many seconds
		}
		if e.ticks%greetTicks == 0 {
			e.beginFrame(p)
		}
	}
	if reason := e.unfitness(); e.fit != (reason == "") {
		if e.fit = reason == ""; e.fit {
			e.Log.Info("this node is fit to lead again")
		} else {
			e.Log.Warn("this node avoids leading", "reason", reason)
		}
	}
}

// unfitness returns why others would make better leaders, or "".
func (e *Engine) unfitness() string {
	linked := 1
	for _, p := range e.partners {
		linked += int(wire.Bit(p.linked()))
	}
	switch {
	case e.draining:
		return "it is shutting down"
	case e.diskHangs():
		return "its disk does not answer, or is full"
	case e.diskCrawls():
		return "its disk is much slower than its peers'"
	case 2*linked <= 1+len(e.partners):
		return "it cannot reach most of its peers"
	}
	return ""
}

func (h host) Health(node placement.NodeID) consensus.Health {
	if node == h.Self() {
		return consensus.Health{Linked: true, Fit: h.fit, Leaving: h.draining, Leases: h.Leases, Wall: h.now.Wall}
	}
	p := h.peer(node)
	health := consensus.Health{Linked: p.linked(), Fit: p.linked() && p.fit, Leases: p.leases}
	health.Steady = health.Fit && p.fitTicks >= steadyTicks
	if p.wall != 0 {
		health.Wall = p.wall + (h.now.Monotonic - p.heardAt).Milliseconds()
	}
	return health
}

func (h host) MapIsOld() bool {
	return slices.ContainsFunc(h.neighbours, func(p *peer) bool { return p.linked() && p.mapVersion > h.Map.Version })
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
		p.frame = header{e.fit, e.starved, p.quietTicks < quietTicksMax, e.Leases, e.now.Wall, e.Map.Version, e.bestSyncTime(), e.lateness}.append(p.frame)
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
