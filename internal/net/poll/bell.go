package poll

import "time"

// A Bell wakes a goroutine that has no sockets. While that is busy, it sleeps in the kernel, as a loop does.
// Otherwise it waits on a channel, and so does not take away the thread that polls the network for parked loops.
type Bell struct {
	poller *Poller
	rung   chan struct{}
}

// NewBell returns one that has not been rung.
func NewBell() (*Bell, error) {
	p, err := New(0)
	return &Bell{p, make(chan struct{}, 1)}, err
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
	p := b.poller
	if time.Since(busyAt) >= dozeMax {
		<-b.rung
	} else if p.state.CompareAndSwap(awake, asleep) {
		p.set.collect(dozeMax)
	}
	p.state.Store(awake)
}

// Close is for when nobody waits or rings any more.
func (b *Bell) Close() { b.poller.Close() }
