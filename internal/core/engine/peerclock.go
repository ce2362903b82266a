package engine

import (
	"cmp"
	"time"
)

const (
	stepMin  Millis = 250  // A clock that moves less between two frames has drifted, and not been set.
	driftMax Millis = 1000 // A silent peer's clock is forgotten once another has drifted this far.
	// A clock that has not been timed for this long may have drifted by any amount.
	unwatchedMax = time.Second
)

// A peerClock is a peer's wall clock, which this node's monotonic one carries forward while the peer is silent.
type peerClock struct {
	last    Time
	timedAt time.Duration // The last timed frame was written no earlier.
	drift   Millis
}

// at returns 0 if the peer has never been heard.
func (c *peerClock) at(now Time) int64 {
	if c.last.Wall == 0 {
		return 0
	}
	return c.last.Wall + now.Monotonic.Milliseconds() - c.last.Monotonic.Milliseconds()
}

// hear takes the time in a frame. That may have lain in a socket for as long as its round trip, or for any time if it was not timed.
// So a late frame does not make the clock look slow: what was believed stands, if the frame allows it.
//
// It reports whether the clock has drifted far. The fault may be this node's, whose own clock would then vote again for each silent peer.
func (c *peerClock) hear(told int64, trip time.Duration, timed bool, now Time) (drifted bool) {
	expected := c.at(now)
	believed := expected
	if timed {
		believed = min(cmp.Or(believed, now.Wall), told+trip.Milliseconds())
	}
	c.last = Time{Monotonic: now.Monotonic, Wall: max(told, believed)}
	moved := Millis(c.last.Wall - cmp.Or(expected, now.Wall))
	wasSet := max(moved, -moved) >= stepMin && timed && now.Monotonic-c.timedAt < unwatchedMax
	if !wasSet {
		c.drift += moved
	}
	if timed {
		c.timedAt = now.Monotonic - trip
	}
	if drifted = max(c.drift, -c.drift) > driftMax; drifted {
		c.drift = 0
	}
	return drifted
}
