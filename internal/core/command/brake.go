package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// brakeTime is how long a brake lasts after a Pace. That outlasts a part on slow disks and links, but a taker that has stopped holds up no write for 5 s.
const brakeTime = 2500 * time.Millisecond

// A brake keeps the writes to slots that are being copied to a share of the copy's pace. It is only in its leader's memory, and no answer rests on it.
type brake struct {
	slots       placement.SlotRange
	until       time.Duration
	creditBytes int64 // A write that is larger leaves a debt.
	gate        *gate // It is closed while there is no credit.
}

func (b *brake) closed() bool { return b.gate != nil && !b.gate.Ended() }

// paceWrites saves up no credit, which would let a burst through later.
func paceWrites(c *Call, s Step) Verdict {
	if verdict := c.exports(s); verdict != Agreed {
		return verdict
	}
	b := &c.export.brake
	b.slots, b.until, b.creditBytes = s.SlotRange, c.logTime+brakeTime, min(b.creditBytes, 0)+int64(s.N)
	c.setBrake()
	return Agreed
}

// setBrake opens or closes the gate, as the credit requires.
func (c *Call) setBrake() {
	switch b := &c.export.brake; {
	case b.closed() && b.creditBytes > 0:
		c.openGate(b.gate)
	case b.closed():
		b.gate.until = b.until
	case b.creditBytes <= 0:
		b.gate = &gate{Lock: Lock{brakes: true}, slots: b.slots, until: b.until}
		c.loans.gates = append(c.loans.gates, b.gate)
	}
}

func (c *Call) releaseBrake() {
	if b := &c.export.brake; b.closed() {
		c.openGate(b.gate)
	}
	c.export.brake = brake{}
}

// Admit admits a draft in which a batch has run, and charges it to the brake.
func (x *Runner) Admit(d *kv.Draft) {
	if b := &x.call.export.brake; d.Now() < b.until {
		b.creditBytes -= int64(d.TravellingBytes(b.slots))
		x.call.setBrake()
	}
	d.Admit()
}

// Brake returns the lock for which a batch must wait before it begins, or nil.
func (x *Runner) Brake(batch *Batch) *Lock {
	if b := &x.call.export.brake; b.closed() && batch.Writes() && batch.flags&(AnySlot|Lends) == 0 && b.slots.Has(batch.Slot) {
		return &b.gate.Lock
	}
	return nil
}

// Brakes reports whether the lock, which may be nil, is a brake's.
func (l *Lock) Brakes() bool { return l != nil && l.brakes }
