package engine

import (
	"cmp"
	"time"
)

// A peerClock is a peer's wall clock, which this node's monotonic one carries forward while the peer is silent.
type peerClock struct{ last Time }

// at returns 0 if the peer has never been heard.
func (c *peerClock) at(now Time) int64 {
	if c.last.Wall == 0 {
		return 0
	}
	return c.last.Wall + now.Monotonic.Milliseconds() - c.last.Monotonic.Milliseconds()
}

// hear takes the time in a frame. That may have lain in a socket for as long as its round trip, or for any time if it was not timed.
// So a late frame does not make the clock look slow: what was believed stands, if the frame allows it.
func (c *peerClock) hear(told int64, trip time.Duration, timed bool, now Time) {
	believed := c.at(now)
	if timed {
		believed = min(cmp.Or(believed, now.Wall), told+trip.Milliseconds())
	}
	c.last = Time{Monotonic: now.Monotonic, Wall: max(told, believed)}
}
