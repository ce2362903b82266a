package kv

import (
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// A tally is how much a table or a pool has in memory, whether or not it has expired.
type tally struct {
	records  int
	expiring int // The records that have an expiry.
	bytes    int64
}

func (t *tally) add(change tally) {
	t.records += change.records
	t.expiring += change.expiring
	t.bytes += change.bytes
}

// A pool is a set of tables that are counted and swept together.
type pool struct {
	tally
	arena    *arena.Arena // It has the blocks of their pages.
	schedule schedule[*table]
	keeping  schedule[*table] // These tables are never swept.

	timed      schedule[*timedHashes]
	timedBytes int64

	effort time.Duration // See effort.go.

	sweptAt int64  // This is the millisecond of the last sweep.
	lapsed  uint64 // So many records had expired when they were dropped.

	listed [][]*Large // They go by sizeClass.

	// See kept.go.
	freezes uint32
	keepers []*keeper
	dropped *Large // A Frozen keeps part of this collection, which has just left its place, and may be put back.

	pages   int
	written int64   // The bytes that were stored since the last sweep.
	credit  float64 // So many pages may be swept now.
	scratch []byte
}

// adopt makes an empty table part of the pool.
func (p *pool) adopt(t *table) {
	t.pool, t.soonest = p, Never
	p.schedule.add(t, &t.timer)
}

// A pool earns the right to sweep pages as it is written to, and as log time passes.
const (
	sweepBytes     = 2 << 10          // So many bytes of writes earn one page.
	sweepTickPages = 8                // Each tickGapMin earns so many, and no more are saved up.
	sweepTime      = 10 * time.Second // This much time also earns all of the pool's pages.
	sweepPagesMax  = 256              // No stamp sweeps more.
)

// sweep frees some of what has expired: too little to cause a stall, but enough to keep up with any rate of writes.
// When keys expire faster than pages are earned, they gather in their pages, and each visit frees several.
func (p *pool) sweep(now clock, passed time.Duration) {
	const pagesPerNanosecond, sharePerNanosecond = sweepTickPages / float64(tickGapMin), 1 / float64(sweepTime)
	p.sweptAt = now.now.Milliseconds()
	elapsed := float64(min(passed, 2*tickGapMin))
	p.credit = min(p.credit+elapsed*pagesPerNanosecond, sweepTickPages)
	p.credit = min(p.credit+elapsed*sharePerNanosecond*float64(p.pages)+float64(p.written)/sweepBytes, sweepPagesMax)
	for p.written = 0; p.credit >= 1 && now.expired(p.schedule.soonest()); p.credit-- {
		p.schedule[0].item.sweep(p.sweptAt)
	}
}

// expired counts the records that expire by the given time.
func (p *pool) expired(by int64) int {
	count := func(t *table) int { return t.expired(by) }
	return p.schedule.sum(0, by, count) + p.keeping.sum(0, by, count)
}

// shed lets go of a buffer that is out of proportion to what the pool holds now.
func (p *pool) shed() {
	if 16*int64(cap(p.scratch)) > p.bytes {
		p.scratch = nil
	}
}
