package kv

import (
	"container/heap"
	"time"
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

// A pool is a set of tables that are counted and swept together. A state has one for keys and one for retry records.
type pool struct {
	tally
	schedule schedule[*table]

	// Any number of retry records may refer to one large value, which then counts once, and apart from the tally.
	sharesLarges bool
	sharedBytes  int64

	pages   int
	splits  int // The pages that were added since the last sweep.
	scratch []byte
}

// adopt makes an empty table part of the pool.
func (p *pool) adopt(t *table) {
	t.pool, t.soonest = p, Never
	heap.Push(&p.schedule, t)
}

// charge returns the change in a table's bytes when it gains a reference to a large value, or with a sign of -1 loses one.
func (p *pool) charge(l *Large, sign int) int64 {
	if !p.sharesLarges {
		return int64(sign) * l.size()
	}
	if l.records == 0 || l.records+sign == 0 {
		p.sharedBytes += int64(sign) * l.size()
	}
	l.records += sign
	return 0
}

const (
	sweepTime     = 10 * time.Second // All of a pool's pages are swept within this time,
	sweepPagesMax = 512              // unless that takes more than so many at once.
)

// sweep frees some of what has expired: too little to cause a stall, but more than was added since the last call,
// so that it keeps up with any rate of writes. Once those stop, it goes by the log time that has passed.
func (p *pool) sweep(now clock, passed time.Duration) {
	due := time.Duration(p.pages) * min(passed, 2*tickGapMin) / sweepTime
	pages := 8 + 2*p.splits + min(int(due), sweepPagesMax)
	for p.splits = 0; pages > 0 && now.expired(p.schedule.soonest()); pages-- {
		p.schedule[0].sweep(now.now.Milliseconds())
	}
}

// expired counts the records that expire by the given time.
func (p *pool) expired(by int64) int {
	return p.schedule.sum(0, by, func(t *table) int { return t.expired(by) })
}

// shed lets go of a buffer that is out of proportion to what the pool holds now.
func (p *pool) shed() {
	if 16*int64(cap(p.scratch)) > p.bytes {
		p.scratch = nil
	}
}
