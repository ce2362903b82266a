package group

import (
	"math"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A Pipeline keeps one connection's order when some of its requests fail. Clients resend by themselves
// what was turned away, so there is one rule: a request is turned away only together with all that follows it on its slot.
//
//   - What has yet to run is kept from running by a bar on the slot, which stands until the client has been told.
//   - If what follows has run already, the request shares its fate: both are done, or both are bounced, or
//     the request is Uncertain, which no client resends by itself. See endReign and giveUp.
//   - All that one bar turns away gets the same error, or the client would resend the parts to different nodes. See Refusal.
//
// It is for the node's loop alone. The zero value is ready.
type Pipeline struct {
	added, replied uint64 // places
	bars           map[uint16]bar
	standing       int      // of those bars
	told           []uint16 // the slots of the errors that were sent since the last Lift
	liftedAt       uint64   // the latest bar.until, of those that do not stand
}

// A bar keeps a slot's requests from running, up to a place.
type bar struct {
	raisedBy, until uint64

	refusal      string // the first error that was sent,
	refusalUntil uint64 // and the last place that gets it; a bar may be raised again before that is replied to
}

const (
	untilLifted = math.MaxUint64
	barBytes    = 160 // with its refusal, and its share of the map
)

// Add gives a request the next place.
func (p *Pipeline) Add(req *Request) {
	p.added++
	req.pipeline, req.place = p, p.added
}

// Replied notes that the reply to a request is on its way, like those of all before it.
func (p *Pipeline) Replied(req *Request) {
	if req.pipeline != p {
		return
	}
	if p.replied = req.place; p.bars[req.Slot].raisedBy == req.place {
		p.told = append(p.told, req.Slot)
	}
	p.forget()
}

// Barred reports whether any bar stands.
func (p *Pipeline) Barred() bool { return p.standing > 0 }

// Told reports whether Lift may have something to do.
func (p *Pipeline) Told() bool { return len(p.told) > 0 }

// ShutsOut reports whether a request was turned away by a bar that waits only for Lift, or will get an earlier one's refusal for want of it.
func (p *Pipeline) ShutsOut(req *Request) bool {
	return req.Outcome == Busy && p.liftable(req.Slot) || req.turnedAway() && p.bars[req.Slot].refusalUntil == untilLifted
}

func (p *Pipeline) liftable(slot uint16) bool {
	b := p.bars[slot]
	return b.until == untilLifted && b.raisedBy <= p.replied
}

// Lift lets requests that are added from now on pass the errors that have been sent. It is for when the
// client may have seen those, and all that it is known to have sent before has been added.
func (p *Pipeline) Lift() {
	for _, slot := range p.told {
		b := p.bars[slot]
		if p.liftable(slot) {
			b.raisedBy, b.until, p.liftedAt = 0, p.added, p.added
			p.standing--
		}
		b.refusalUntil = min(b.refusalUntil, p.added) // even if the bar stands: at a follower each request raises it anew
		p.bars[slot] = b
	}
	p.told = nil
	p.forget()
}

func (p *Pipeline) forget() {
	if p.standing == 0 && p.replied >= p.liftedAt {
		p.bars = nil
	}
}

// HeldBytes is about how much memory the bars take.
func (p *Pipeline) HeldBytes() int { return len(p.bars)*barBytes + 2*cap(p.told) }

// bar is for a request that its client may send again.
func (req *Request) bar() {
	p := req.pipeline
	if p == nil {
		return
	}
	if p.bars == nil {
		p.bars = map[uint16]bar{}
	}
	b := p.bars[req.Slot]
	if b.until != untilLifted {
		p.standing++
	}
	b.raisedBy, b.until = max(b.raisedBy, req.place), untilLifted
	p.bars[req.Slot] = b
}

// Refusal returns the error to send for a request, given its own. It is called in the order of replies, before Replied.
// Only errors that say "not applied, send it again" stand in for one another.
func (req *Request) Refusal(own string) string {
	p := req.pipeline
	if p == nil || !req.turnedAway() {
		return own
	}
	b, barred := p.bars[req.Slot]
	if !barred {
		return own
	}
	if req.place > b.refusalUntil {
		b.refusal, b.refusalUntil = own, b.until
		p.bars[req.Slot] = b
		if b.until == untilLifted {
			p.told = append(p.told, req.Slot)
		}
	}
	return b.refusal
}

func (req *Request) turnedAway() bool {
	switch req.Outcome {
	case Moved, Unavailable, CutOff, Busy, TooLarge:
		return true
	case Done:
		return req.Reply.Err == command.Restoring || req.Reply.Err == command.OK && req.Reply.Withheld && !req.Writes()
	}
	return false
}

// barIfInVain is for a request that has just run. Its reply may be an error of the kind that clients resend on.
func (req *Request) barIfInVain() {
	if req.Reply.Withheld || req.Reply.Err == command.Restoring {
		req.bar()
	}
}

// EndIfBarred is for a request that is about to run. It raises no bar of its own,
// or a client that never stops sending to the slot would be shut out for good.
func (req *Request) EndIfBarred() bool {
	barred := req.pipeline != nil && req.place <= req.pipeline.bars[req.Slot].until
	if barred {
		req.end(Busy, 0)
	}
	return barred
}
