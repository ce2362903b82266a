package kv

import (
	"math"
	"time"
)

// Never is the expiry of a key that has none. Expiries are milliseconds of log time.
const Never = math.MaxInt64

// A clock is a log time. That comes from leaders' monotonic clocks, and is the only time by which anything expires.
type clock struct{ now time.Duration }

// Now returns the log time.
func (c clock) Now() time.Duration { return c.now }

func (c clock) expired(expiry int64) bool { return expiry <= c.now.Milliseconds() }

func (c clock) expiryAfter(life uint64) int64 {
	if life == 0 {
		return Never
	}
	return c.now.Milliseconds() + int64(life)
}

// lifeUntil is for an expiry that is yet to come.
func (c clock) lifeUntil(expiry int64) uint64 {
	if expiry == Never {
		return 0
	}
	return uint64(expiry - c.now.Milliseconds())
}

// MillisUp rounds a log time up, so that rounding never shortens a hold.
func MillisUp(d time.Duration) int64 { return (d + time.Millisecond - 1).Milliseconds() }
