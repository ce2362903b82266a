package front

import "time"

// WaitBounds are the upper ends of the buckets of Waits. One more bucket holds all that is longer.
var WaitBounds = [...]time.Duration{
	250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond,
	5 * time.Millisecond, 7 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond,
}

// Waits is a histogram of the time from when an operation is seen to have arrived to the writing of its reply.
type Waits struct {
	Buckets [len(WaitBounds) + 1]uint64
	Count   uint64
	Seconds float64 // in all
}

func (w *Waits) observe(wait time.Duration) {
	i := 0
	for i < len(WaitBounds) && wait > WaitBounds[i] {
		i++
	}
	w.Buckets[i]++
	w.Count++
	w.Seconds += float64(wait) / float64(time.Second)
}

func (w *Waits) moveTo(total *Waits) {
	for i, n := range w.Buckets {
		total.Buckets[i] += n
	}
	total.Count += w.Count
	total.Seconds += w.Seconds
	*w = Waits{}
}

func (l *loop) readClock() { l.now = time.Since(l.server.started) }

func (l *loop) observe(k *call) {
	if k.timeline != nil {
		k.timeline.record(l.now)
	}
	switch {
	case k.MayBlock():
	case k.Writes():
		l.writes.observe(l.now - k.arrived)
	case !k.Stateless():
		l.reads.observe(l.now - k.arrived)
	}
}

func (l *loop) publishWaits() {
	if s := l.server; l.reads.Count+l.writes.Count > 0 {
		s.waitsMu.Lock()
		l.reads.moveTo(&s.reads)
		l.writes.moveTo(&s.writes)
		s.waitsMu.Unlock()
	}
}
