package arena

import (
	"runtime"
	"sync/atomic"
)

// A Reader keeps the blocks that an arena had at one moment, until it ends. It is safe for concurrent use.
//
// One that is dropped without End is ended by the collector. So whoever reads must call End afterwards, which keeps it alive until then.
type Reader struct {
	moment  *Moment
	ended   atomic.Bool
	cleanup runtime.Cleanup
}

// Freeze returns a reader of the blocks that there are now. From then on, the owner must ask Shared before it changes one.
func (a *Arena) Freeze() *Reader {
	if a.closed {
		panic("arena: it has been closed")
	}
	a.epoch++
	m := &Moment{arena: a, epoch: a.epoch}
	m.readers.Store(1)
	a.users.Add(1)
	a.moments, a.frozen = append(a.moments, m), a.epoch
	return newReader(m)
}

func newReader(m *Moment) *Reader {
	r := &Reader{moment: m}
	if !Checked { // There, a missing End is to show as a leak.
		r.cleanup = runtime.AddCleanup(r, (*Moment).letGo, m)
	}
	return r
}

// Share returns another reader of the same moment, which ends by itself. It panics if r has ended.
func (r *Reader) Share() *Reader {
	defer runtime.KeepAlive(r)
	if r.ended.Load() || !r.moment.hold() {
		panic("arena: a frozen state was read after its end")
	}
	return newReader(r.moment)
}

// Moment returns what r reads. To have that does not keep it from ending.
func (r *Reader) Moment() *Moment { return r.moment }

// End says that the blocks will not be read again through r. Another call does nothing.
func (r *Reader) End() {
	if !r.ended.Swap(true) {
		r.cleanup.Stop()
		r.moment.letGo()
	}
	runtime.KeepAlive(r)
}
