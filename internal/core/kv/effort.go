package kv

import "time"

// Some work is known only to this package, so no command could count it. It is counted where it is done, as about the time that it takes.
const (
	probeTime  = 400 * time.Nanosecond // To look an element up, just to find the way among uncommitted ones.
	recordTime = 25 * time.Nanosecond  // To pass over a key or an element.
	cellTime   = time.Nanosecond       // To look at an expiry.
	feedTime   = 10 * time.Nanosecond  // To compare a key with a feed's names.

	comparedBytesPerNanosecond = 16

	// These are to decide whether an element goes, and to copy it if it stays. See command.BenchmarkSifting.
	siftedElementTime        = 30 * time.Nanosecond
	siftedBytesPerNanosecond = 2
)

func (p *pool) exert(each time.Duration, times int) { p.effort += each * time.Duration(times) }

func (tx Tx) exert(each time.Duration, times int) { tx.state.keys.exert(each, times) }

// TakeEffort returns how many whole units of such work have been done since it was last called, in any view of the state.
func (tx Tx) TakeEffort(unit time.Duration) (units int) {
	if tx.state == nil || tx.state.keys.effort < unit {
		return 0
	}
	effort := &tx.state.keys.effort
	units, *effort = int(*effort/unit), *effort%unit
	return units
}
