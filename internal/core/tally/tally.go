// Package tally recognises a write that a client has resent at another node's plain address.
//
// Both copies meet at the leader of their slot. So an address sends a tally with each write, which says how many equal writes
// it has open, and the group logs that. A write is open until its client is done with it. The leader puts a write off if
// another address has lately had an equal one. It then runs only if each address that has one open vouches for its clients.
//
// spec/tallies.md states the rule in full. The package has no I/O and no clock.
package tally

import (
	"encoding/binary"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

const (
	// OpenFor is how long a group keeps an open tally. A machine that loses power closes nothing,
	// so its clients resend only at their own timeouts, or at a load balancer's. Those are often a minute.
	OpenFor = 2 * time.Minute
	// PiecesFor is how long it keeps pieces. That is shorter, since an honest write that waits for them does not use them up.
	PiecesFor = 12 * time.Second
	// SettledFor is how long it remembers a write that is settled, since its original may be yet to arrive.
	SettledFor = 3 * time.Second
	// FreshFor is the greatest age of a batch for which that is enough, by its Report.SeenAt. It leaves as much for the error of the clocks.
	FreshFor = SettledFor / 2

	// WordWithin is how long a write waits for its rivals to vouch. It asks again after AskEvery.
	WordWithin = 500 * time.Millisecond
	AskEvery   = 20 * time.Millisecond
	// AloneAfter is how long a write waits for input behind it, before it is taken to be no copy of a piece.
	AloneAfter = 250 * time.Millisecond
	// ReportEvery is how long settled writes gather before their groups are told.
	ReportEvery = 20 * time.Millisecond
)

// A Key is the same for equal writes, at every address.
type Key struct {
	Slot uint16
	Hash uint64
}

// An Address is one process of a node.
type Address struct {
	Node    uint64
	Process uint64 // It is random, and never 0.
}

// A Tally counts equal writes of one address. The address begins a new era when it may have lost a client, so that
// the writes which it can no longer vouch for are counted apart from later ones.
type Tally struct {
	Key
	Era uint64
	// Pieces are the open writes whose replies have arrived, which a client resends only as the start of a pipeline. Count has the others.
	Count, Pieces uint64
	// Since is a Serial. No report up to that one went with a write that is still open.
	Since uint64
}

// A Report is some tallies of one address. Of two tallies with one key and era, the one with the higher Serial is the later.
type Report struct {
	Of      Address
	Serial  uint64
	Tallies []Tally
	// SeenAt is for a batch. Its client had not left by then, so no copy has run before. It is an agreed time, in milliseconds.
	// The batch's token would not do, since that is made as the batch leaves, which may be after its node has been frozen.
	SeenAt int64
	// After is set once their batch has been put off, to the token that it had then. The leader did not wait for that entry to commit.
	After Token
	// WasIdle goes with After. The batch's first write would then have changed nothing, and is not logged as one that may.
	WasIdle bool
}

// A Token is that of a batch.
type Token = [16]byte

// A Rival is an address that has an equal write open, in some era.
type Rival struct {
	Address
	Era uint64
}

// A Contender is a rival of one batch.
type Contender struct {
	Rival
	HasOnlyPieces bool
}

// A Word is a rival's answer to the question whether all those writes' clients have their replies, or are still waiting.
type Word uint8

const (
	Vouches Word = iota + 1
	NotYet       // It has not answered, or it cannot tell yet.
	Never        // Its process has ended.
)

// Append appends the report as Decode takes it.
func (r Report) Append(b []byte) []byte {
	b = wire.AppendUints(b, r.Of.Node, r.Of.Process, r.Serial, uint64(r.SeenAt), uint64(len(r.Tallies)))
	for _, t := range r.Tallies {
		b = binary.BigEndian.AppendUint64(wire.AppendUints(b, uint64(t.Slot), t.Era, t.Count, t.Pieces, r.Serial-t.Since), t.Hash)
	}
	if r.After != (Token{}) {
		b = wire.AppendUints(append(b, r.After[:]...), wire.Bit(r.WasIdle))
	}
	return b
}

// Decode reports false unless the bytes are exactly one report.
func Decode(b []byte) (r Report, ok bool) {
	d := wire.NewDecoder(b)
	r.Of, r.Serial, r.SeenAt = Address{d.Uint(), d.Uint()}, d.Uint(), int64(d.Uint())
	r.Tallies = make([]Tally, d.Count())
	for i := range r.Tallies {
		t := &r.Tallies[i]
		t.Slot, t.Era, t.Count, t.Pieces, t.Since = uint16(d.Uint()), d.Uint(), d.Uint(), d.Uint(), r.Serial-d.Uint()
		if hash := d.Take(8); d.Err() == nil {
			t.Hash = binary.BigEndian.Uint64(hash)
		}
	}
	if d.More() {
		copy(r.After[:], d.Take(uint64(len(r.After))))
		r.WasIdle = d.Uint() != 0
	}
	return r, d.Err() == nil && !d.More()
}

// About returns a report that names some writes in the rival's era, each with how often it occurs.
// It is the question for the rival.
func (r Rival) About(writes []*Entry) Report {
	about, place := Report{Of: r.Address}, map[Key]int{}
	for _, e := range writes {
		if _, has := place[e.key]; !has {
			place[e.key], about.Tallies = len(about.Tallies), append(about.Tallies, Tally{Key: e.key, Era: r.Era})
		}
		about.Tallies[place[e.key]].Count++
	}
	return about
}
