package arena

import (
	"runtime"
	"slices"
	"sync/atomic"
)

// A pin keeps the blocks that were there as an epoch began.
type pin struct {
	arena   *Arena
	epoch   uint32
	readers atomic.Int32 // Once this is 0 it stays so.
}

func (p *pin) ended() bool { return p.readers.Load() == 0 }

func (p *pin) letGo() {
	if p.readers.Add(-1) == 0 {
		p.arena.leave()
	}
}

// A retiredBlock has been freed, and waits for the pins of the epochs after born, up to and including died.
type retiredBlock struct {
	slab       *slab
	place      uint16
	born, died uint32
}

// A Reader keeps the blocks that an arena had at one moment where they were, until it ends. It is safe for concurrent use.
//
// One that is dropped without End is ended by the collector. So whoever reads must call End afterwards, which keeps it alive until then.
type Reader struct {
	pin     *pin
	ended   atomic.Bool
	cleanup runtime.Cleanup
}

// Freeze returns a reader of the blocks that there are now. From then on, the owner must ask Shared before it changes one.
func (a *Arena) Freeze() *Reader {
	if a.closed {
		panic("arena: it has been closed")
	}
	a.epoch++
	p := &pin{arena: a, epoch: a.epoch}
	p.readers.Store(1)
	a.users.Add(1)
	a.pins, a.frozen = append(a.pins, p), a.epoch
	return newReader(p)
}

func newReader(p *pin) *Reader {
	r := &Reader{pin: p}
	if !Checked { // There, a missing End is to show as a leak.
		r.cleanup = runtime.AddCleanup(r, (*pin).letGo, p)
	}
	return r
}

// Share returns another reader of the same moment, which ends by itself. It panics if r has ended.
func (r *Reader) Share() *Reader {
	defer runtime.KeepAlive(r)
	for {
		readers := r.pin.readers.Load()
		if readers == 0 || r.ended.Load() {
			panic("arena: a frozen state was read after its end")
		}
		if r.pin.readers.CompareAndSwap(readers, readers+1) {
			return newReader(r.pin)
		}
	}
}

// End says that the blocks will not be read again through r. Another call does nothing.
func (r *Reader) End() {
	if !r.ended.Swap(true) {
		r.cleanup.Stop()
		r.pin.letGo()
	}
	runtime.KeepAlive(r)
}

// reclaim forgets the pins that have ended, and vacates the places that only those needed.
func (a *Arena) reclaim() {
	a.pins, a.frozen = slices.DeleteFunc(a.pins, (*pin).ended), 0
	if len(a.pins) > 0 {
		a.frozen = a.pins[len(a.pins)-1].epoch
	}
	var kept []retiredBlock
	for _, b := range a.retired {
		if slices.ContainsFunc(a.pins, func(p *pin) bool { return b.born < p.epoch && p.epoch <= b.died }) {
			kept = append(kept, b)
		} else {
			a.vacate(b.slab, b.place)
		}
	}
	a.retired = kept
}
