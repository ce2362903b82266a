package leading

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	greetTicks     = 5 // the longest that a node goes without sending a peer its report
	quietTicksMax  = 3 * greetTicks
	reconnectTicks = 50
)

// A report is what a node says of itself.
type report struct {
	willing       bool // to lead
	roomy         bool
	crowded       bool          // See returning.go.
	reversed      bool          // the order in which it takes its groups back
	rest          time.Duration // what is left of it, and of the probation
	local         time.Duration // the wait for its own turn and disk
	load          int           // bytes in flight on a full link for which its writes wait; see load.go
	writeBytesMax int           // that its links could carry, if they have just failed to; or 0
	links         []link
	burden
}

// A link is the wait for one peer's acknowledgement.
type link struct {
	to   placement.NodeID
	wait time.Duration
	rate int // bytes a second that it has been seen to carry
}

// A Header is at the head of every frame, so it is timed on the very link that entries take.
type Header struct {
	// Overtaken is set by the receiver, if a later frame has arrived first.
	Overtaken bool

	// sent is by the sender's clock, and echo by the receiver's: the last sent that
	// was heard, plus how long ago.
	sent, echo time.Duration
	deaf       bool    // the sender no longer hears the receiver
	report     *report // only in a greeting
}

// A reportKind is how a Header says what follows it.
type reportKind uint64

const (
	noReport      reportKind = iota
	bareReport               // It has no burden.
	weighedReport            // It ends with a burden, which needs a format level that HasBurdens.
)

// These are added to weighedReport. They need a level that TellsGiving.
const (
	ofGiver reportKind = 1 << iota
	ofCrowded
)

func (r *report) kind() reportKind {
	switch {
	case r == nil:
		return noReport
	case !r.weighed:
		return bareReport
	}
	return weighedReport + ofGiver*reportKind(wire.Bit(r.gives)) + ofCrowded*reportKind(wire.Bit(r.crowded))
}

// Append appends the encoding of h to b.
func (h Header) Append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(h.sent), uint64(h.echo), wire.Bit(h.deaf), uint64(h.report.kind()))
	if r := h.report; r != nil {
		b = wire.AppendUints(b, wire.Bit(r.willing), wire.Bit(r.roomy), wire.Bit(r.reversed), micros(r.rest), micros(r.local), uint64(r.load), uint64(r.writeBytesMax), uint64(len(r.links)))
		for _, l := range r.links {
			b = wire.AppendUints(b, uint64(l.to), micros(l.wait), uint64(l.rate>>10))
		}
		if r.weighed {
			b = wire.AppendUints(b, uint64(max(0, r.cost)*burdenParts), uint64(r.busy*burdenParts))
		}
	}
	return b
}

// A burden's figures are sent in so many parts of one.
const burdenParts = 10_000

func micros(d time.Duration) uint64 { return uint64(d / time.Microsecond) }

// DecodeHeader is the inverse of Header.Append.
func DecodeHeader(d *wire.Decoder) Header {
	h := Header{sent: time.Duration(d.Uint()), echo: time.Duration(d.Uint()), deaf: d.Bool()}
	if follows := reportKind(d.Uint()); follows != noReport {
		duration := func() time.Duration { return time.Duration(min(d.Uint(), micros(never))) * time.Microsecond }
		h.report = &report{willing: d.Bool(), roomy: d.Bool(), reversed: d.Bool(), rest: duration(), local: duration(), load: int(min(d.Uint(), loadBytesMax)), writeBytesMax: int(d.Uint())}
		h.report.links = make([]link, d.Count())
		for i := range h.report.links {
			h.report.links[i] = link{placement.NodeID(d.Uint()), duration(), int(d.Uint() << 10)}
		}
		if follows >= weighedReport {
			flags := follows - weighedReport
			h.report.burden = burden{true, float64(d.Uint()) / burdenParts, float64(d.Uint()) / burdenParts, flags&ofGiver != 0}
			h.report.crowded = flags&ofCrowded != 0
		}
	}
	return h
}

type peer struct {
	id     placement.NodeID
	report // the last one heard
	// overtaken means that its latest frame was an old one. It may have died since, so it is no rival.
	overtaken bool

	sent, heardAt             time.Duration // its latest frame,
	trip                      time.Duration // and that one's round trip
	deaf                      bool          // to this node
	quietTicks, unlinkedTicks int
	willingSince              time.Duration // it has been heard, and willing, from then until heardAt
	wasAway                   bool          // before that; otherwise it is this node that had just started
	crowdedAt                 time.Duration
	slowAt                    time.Duration // its own turn and disk last took much longer than this node's

	owed  bool // a report
	trips series[time.Duration]
	rates series[int]
}

func (p *peer) heard() bool   { return p.quietTicks < quietTicksMax }
func (p *peer) linked() bool  { return p.heard() && !p.deaf }
func (p *peer) willing() bool { return p.linked() && p.report.willing }
func (p *peer) steady() bool  { return p.heardAt-p.willingSince >= steadyTime }

type links struct {
	known      []*peer           // indexed by node
	neighbours []*peer           // those that share a group with this node
	cell       membership.Config // this node, and those of them that are to go on doing so; the rest may have left already
	ticks      int
}

func (l *links) peer(id placement.NodeID) *peer {
	for int(id) >= len(l.known) {
		l.known = append(l.known, nil)
	}
	if l.known[id] == nil {
		l.known[id] = &peer{id: id, report: report{willing: true}} // until it has had time to speak
	}
	return l.known[id]
}

// SetPeers names the other nodes that share a group with this one, and those of them that are to go on doing so.
func (p *Policy) SetPeers(neighbours, cell []placement.NodeID) {
	p.neighbours, p.cell.Voters = nil, []membership.ID{membership.Founder(p.self)}
	for _, id := range neighbours {
		p.neighbours = append(p.neighbours, p.peer(id))
	}
	for _, id := range cell {
		p.cell.Voters = append(p.cell.Voters, membership.Founder(id))
	}
}

// Greets reports whether a peer must be sent a frame now, even with nothing in it.
func (l *links) Greets(node placement.NodeID) bool { return l.peer(node).owed }

// HeaderFor begins a frame. It is valid until the next Tick.
func (p *Policy) HeaderFor(node placement.NodeID, now time.Duration) Header {
	peer := p.peer(node)
	h := Header{sent: now, deaf: !peer.heard()}
	if peer.sent != 0 && !h.deaf {
		h.echo = peer.sent + now - peer.heardAt
	}
	if peer.owed {
		peer.owed, h.report = false, &p.own
	}
	return h
}

// Hear takes in the header of a peer's frame, and returns what link.Hear needs to know of its timing.
func (p *Policy) Hear(from placement.NodeID, h Header, now time.Duration) (trip, transit time.Duration, timed bool) {
	peer := p.peer(from)
	if !peer.heard() || !peer.report.willing || peer.heardAt == 0 {
		peer.willingSince, peer.wasAway = now, time.Duration(p.ticks)*consensus.TickInterval > steadyTime
	}
	peer.overtaken = h.Overtaken
	if h.report != nil {
		peer.report = *h.report
	}
	if peer.crowded {
		peer.crowdedAt = now
	}
	peer.sent, peer.heardAt, peer.quietTicks, peer.deaf, peer.trip = h.sent, now, 0, h.deaf, 0
	if h.echo != 0 {
		peer.trip = max(0, now-h.echo)
	}
	return peer.trip, now - h.sent, h.echo != 0
}

// Hears reports whether a node's frames are coming.
func (l *links) Hears(node placement.NodeID) bool { return l.peer(node).heard() }

// Lost says that a node's connection has closed.
func (l *links) Lost(node placement.NodeID) { l.peer(node).quietTicks = quietTicksMax }

func (p *Policy) tickLinks() {
	if p.ticks++; p.ticks%greetTicks == 0 {
		p.greetAll()
	}
	for _, peer := range p.neighbours {
		peer.quietTicks++
		if peer.unlinkedTicks++; peer.linked() {
			peer.unlinkedTicks = 0
		} else if peer.unlinkedTicks%reconnectTicks == 0 {
			p.host.Reconnect(peer.id) // after a split, TCP alone would back off for many seconds
		}
	}
}

func (l *links) greetAll() {
	for _, p := range l.neighbours {
		p.owed = true
	}
}

// count is of the other nodes of the cell.
func (l *links) count(matches func(*peer) bool) (n int) {
	for _, id := range l.cell.Voters[1:] {
		n += int(wire.Bit(matches(l.peer(id.Node()))))
	}
	return n
}
