package poll

import "time"

// A Bell wakes a goroutine that has no sockets. While that is busy, it sleeps in the kernel, as a loop does.
// Otherwise it waits on a channel, and so does not take away the thread that polls the network for parked loops.
type Bell struct {
	poller *Poller
	rung   chan struct{}

	loops  Pollers   // See SendFor.
	sentAt time.Time // It last sent a letter of theirs then.
}

// letterGapMax is how long a thread looks out for another letter. A loop that is posting takes about a third of that for each.
const letterGapMax = 25 * time.Microsecond

// Bells are those of several goroutines.
type Bells []*Bell

// NewBell returns one that has not been rung.
func NewBell() (*Bell, error) {
	p, err := New(0)
	return &Bell{poller: p, rung: make(chan struct{}, 1)}, err
}

// TakeSeat is Give, for the goroutine that is to wait.
func (b *Bell) TakeSeat(seats *Seats) { seats.Give(b.poller) }

// SendFor has the goroutines, which have yet to begin, spend their waits on the writes that those loops post. Each loop wakes one of them.
func (all Bells) SendFor(loops Pollers) {
	for _, b := range all {
		b.loops = loops
	}
	for i, loop := range loops {
		loop.outbox.setSender(all[i%len(all)])
	}
}

// sendLetters returns once the bell has been rung, or they have stopped coming.
func (b *Bell) sendLetters() (now time.Time) {
	for now = time.Now(); b.poller.state.Load() == awake; now = time.Now() {
		sent := false
		for _, loop := range b.loops {
			sent = b.poller.state.Load() == awake && loop.outbox.sendNext() || sent
		}
		if sent {
			b.sentAt = time.Now()
		} else if now.Sub(b.sentAt) >= letterGapMax {
			break
		}
	}
	return now
}

// Ring ends the present or the next Wait. It is for any goroutine.
func (b *Bell) Ring() {
	select {
	case b.rung <- struct{}{}:
	default:
	}
	b.poller.Wake()
}

// Wait is told when its caller was last busy. It may return for no reason.
func (b *Bell) Wait(busyAt time.Time) {
	p, now := b.poller, b.sendLetters()
	if b.sentAt.After(busyAt) {
		busyAt = b.sentAt
	}
	if p.seat.keep(now, busyAt); now.Sub(busyAt) >= dozeMax {
		<-b.rung
	} else if p.state.CompareAndSwap(awake, asleep) {
		p.set.collect(dozeMax)
	}
	p.state.Store(awake)
}

// Close is for when nobody waits on any of them, and only the loops of SendFor may still ring.
func (all Bells) Close() {
	for _, b := range all {
		for _, loop := range b.loops {
			loop.outbox.setSender(nil)
		}
		b.poller.Close()
	}
}
