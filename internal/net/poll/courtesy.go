package poll

import "time"

// A Courtesy keeps a goroutine's long computing from holding up the loops. The kernel would otherwise leave it on
// a loop's core until its next tick, which can be 4 ms away. The zero value is ready. See journal/idle-threads-send.md.
type Courtesy struct {
	workedFrom time.Time
	waited     time.Duration // This is how long it has lately waited, beyond what its work has earned.
}

// On a machine with no time to spare, the work must still end. So it waits at most so many times as long as it runs.
const courtesyWaitsPerWork = 3

// GiveWay lets any thread run that is waiting for this core. It is meant to be called a few times in a millisecond.
func (c *Courtesy) GiveWay() { c.giveWay(time.Now, yieldCore) }

func (c *Courtesy) giveWay(now func() time.Time, yield func()) {
	const savedMax = 10 * time.Millisecond // Work earns only so much in advance.
	stopped := now()
	c.waited = max(c.waited-courtesyWaitsPerWork*min(stopped.Sub(c.workedFrom), time.Second), -savedMax)
	if c.waited <= 0 {
		yield()
	}
	c.workedFrom = now()
	c.waited += c.workedFrom.Sub(stopped)
}
