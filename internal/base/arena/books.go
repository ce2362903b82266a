package arena

import (
	"sync"
	"sync/atomic"
)

// This file counts what all arenas of the process hold, and all their moments.

var books struct {
	values, keptBlocks, keptValues atomic.Int64 // See Usage.

	retired atomic.Int64 // This is all that has ever been kept.
	brake   atomic.Pointer[func()]

	mutex   sync.Mutex
	keeping map[*Moment]bool // These have kept something, and have not ended.
}

// Usage is what all arenas and their owners hold together, in bytes.
type Usage struct {
	Used  int64 // Arenas hold this much outside Go's heap,
	Ready int64 // and this much more is resident for them to take.

	Values int64 // Their owners have this much data on Go's heap.

	// These are kept in memory only for readers. The first is part of Used. What two moments keep counts twice.
	KeptBlocks, KeptValues int64
}

// Kept is what Spill can move out of memory.
func (u Usage) Kept() int64 { return u.KeptBlocks + u.KeptValues }

// Measure may be called at any time, from any goroutine.
func Measure() Usage {
	return Usage{supply.used.Load() * slabBytes, supply.ready.slabs.Load() * slabBytes, books.values.Load(), books.keptBlocks.Load(), books.keptValues.Load()}
}

// Weigh says that the owner's data on Go's heap has grown by so much, or shrunk. That is added up first, so that owners seldom share a cache line.
func (a *Arena) Weigh(bytes int64) {
	const unreportedMax = 64 << 10
	if a.valueBytes, a.unreported = a.valueBytes+bytes, a.unreported+bytes; max(a.unreported, -a.unreported) > unreportedMax {
		books.values.Add(a.unreported)
		a.unreported = 0
	}
	if a.brakeDue && bytes >= 0 {
		a.brake()
	}
}

// BrakeBytes is how much more is kept between two calls of the brake.
const BrakeBytes = 512 << 10

// SetBrake gives a function by which to slow the owners whose moments keep more and more. They call it with no lock held. Nil removes it.
func SetBrake(brake func()) { books.brake.Store(&brake) }

// Retired must follow when the owner has had its moments keep so many more bytes.
//
// That takes no memory by itself, and a flush does it for any amount. So the brake waits until the owner takes some, or tidies.
func (a *Arena) Retired(bytes int64) {
	if after := books.retired.Add(bytes); after/BrakeBytes != (after-bytes)/BrakeBytes {
		a.brakeDue = true
	}
}

func (a *Arena) brake() {
	a.brakeDue = false
	if brake := books.brake.Load(); brake != nil && *brake != nil {
		(*brake)()
		a.reclaim() // One entry may change any number of pages.
	}
}

func (m *Moment) enrol() {
	books.mutex.Lock()
	defer books.mutex.Unlock()
	if books.keeping == nil {
		books.keeping = map[*Moment]bool{}
	}
	books.keeping[m] = true
}

func (m *Moment) disenrol() {
	books.mutex.Lock()
	defer books.mutex.Unlock()
	delete(books.keeping, m)
}

// greediest holds and returns the moment that keeps the most, or nil if none keeps anything.
func greediest() (most *Moment) {
	books.mutex.Lock()
	defer books.mutex.Unlock()
	var mostBytes int64
	for m := range books.keeping {
		if bytes := m.blockBytes.Load() + m.valueBytes.Load(); bytes > mostBytes && !m.Ended() {
			most, mostBytes = m, bytes
		}
	}
	if most == nil || !most.hold() {
		return nil
	}
	return most
}
