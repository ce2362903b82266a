package health

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	// GreetTicks is the longest that a node may go without sending a peer its Report.
	GreetTicks    = 5
	quietTicksMax = 3 * GreetTicks
	sampleTicks   = 3 // so that a link's recent round trips span half a second
	steadyTime    = 2 * time.Second
)

// A Report is what a node says of itself, at the head of all that it sends a peer.
type Report struct {
	fit        bool
	welcome    int
	strain     time.Duration
	delays     delays
	hearsYou   bool
	full, hung bool // its disk
	// sent is by the sender's clock, and echo by the receiver's: the last sent that
	// was heard, plus how long ago. They time the way that the node's messages really go.
	sent, echo time.Duration
}

// Append appends the encoding of r to b.
func (r Report) Append(b []byte) []byte {
	b = wire.AppendUints(b, wire.Bit(r.fit), uint64(r.welcome), wire.Bit(r.hearsYou), wire.Bit(r.full), wire.Bit(r.hung))
	for _, d := range append(r.delays[:], r.strain, r.sent, r.echo) {
		b = wire.AppendUints(b, uint64(d))
	}
	return b
}

// DecodeReport is the inverse of Report.Append.
func DecodeReport(d *wire.Decoder) Report {
	r := Report{fit: d.Bool(), welcome: int(d.Uint()), hearsYou: d.Bool(), full: d.Bool(), hung: d.Bool()}
	for _, field := range []*time.Duration{&r.delays[cpu], &r.delays[disk], &r.delays[network], &r.strain, &r.sent, &r.echo} {
		*field = time.Duration(d.Uint())
	}
	return r
}

type peer struct {
	Report     // the last one heard,
	heardAt    time.Duration
	gap        time.Duration // between that and the one before
	quietTicks int
	fitSince   time.Duration // it has been heard, and has called itself fit, from then until heardAt
	roundTrips recent
}

func (p *peer) heard() bool  { return p.quietTicks < quietTicksMax }
func (p *peer) linked() bool { return p.heard() && p.hearsYou }

// jammed reports whether the link gives no service, though the peer's other links do.
func (p *peer) jammed() bool {
	trip := p.roundTrips.best()
	return trip >= stall && p.delays[network]*strainFactor < trip
}

// late goes by the latest frame alone: those from a long queue may come too seldom to be sampled.
// It counts only the wait behind other frames, so none is late merely for its size.
func (p *peer) late() bool {
	queued := p.roundTrip() - p.gap
	return queued >= 2*stall && p.delays[network]*strainFactor < queued
}

type links struct {
	known      []*peer // indexed by node
	neighbours []*peer // those that share a group with this node
	cell       []*peer // those of them that are to go on doing so; the rest may have left already
}

func (l *links) peer(id placement.NodeID) *peer {
	for int(id) >= len(l.known) {
		l.known = append(l.known, nil)
	}
	if l.known[id] == nil {
		l.known[id] = &peer{Report: Report{fit: true, hearsYou: true}} // until it has had time to speak
	}
	return l.known[id]
}

// SetPeers names the other nodes that share a group with this one, and those of them that are to go on doing so.
func (l *links) SetPeers(neighbours, cell []placement.NodeID) {
	l.neighbours, l.cell = nil, nil
	for _, id := range neighbours {
		l.neighbours = append(l.neighbours, l.peer(id))
	}
	for _, id := range cell {
		l.cell = append(l.cell, l.peer(id))
	}
}

// ReportTo returns what to tell a peer now.
func (m *Monitor) ReportTo(node placement.NodeID, now time.Duration) Report {
	p := m.peer(node)
	r := Report{fit: m.Unfit() == "", welcome: m.welcome(), strain: m.strain, delays: m.delays, hearsYou: p.heard(), full: m.full, hung: m.hung, sent: now}
	r.delays[disk] = max(r.delays[disk], m.syncs.bestSoFar())
	if p.sent != 0 {
		r.echo = p.sent + now - p.heardAt
	}
	return r
}

// Hear takes in a peer's report.
func (l *links) Hear(from placement.NodeID, r Report, now time.Duration) {
	p := l.peer(from)
	if !p.heard() || !p.fit || p.heardAt == 0 {
		p.fitSince = now
	}
	p.Report, p.heardAt, p.gap, p.quietTicks = r, now, now-p.heardAt, 0
}

// Lost says that a node's connection has closed.
func (l *links) Lost(node placement.NodeID) { l.peer(node).quietTicks = quietTicksMax }

func (l *links) tickLinks(ticks int) {
	for _, p := range l.neighbours {
		p.quietTicks++
		if ticks%sampleTicks == 0 {
			p.roundTrips.add(p.roundTrip())
		}
	}
}

// roundTrip is 0 if there is none to go by.
func (p *peer) roundTrip() time.Duration {
	if !p.heard() || p.echo == 0 {
		return 0
	}
	return max(0, p.heardAt-p.echo)
}

// roundTrip takes the middle of the links. One slow peer makes one of them slow, and a slow node all.
func (l *links) roundTrip() time.Duration {
	trips := make([]time.Duration, 0, 8)
	for _, p := range l.cell {
		if p.heard() {
			trips = append(trips, p.roundTrips.best())
		}
	}
	if len(trips) == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2]
}

// majority is of the cell, this node included.
func (l *links) majority() int { return (len(l.cell)+1)/2 + 1 }

func (l *links) count(matches func(*peer) bool) (n int) {
	for _, p := range l.cell {
		n += int(wire.Bit(matches(p)))
	}
	return n
}
