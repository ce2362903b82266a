package engine

import (
	"cmp"
	"time"
)

const (
	stepMin  Millis = 250  // A clock that moves less between two frames has drifted, and not been set.
	driftMax Millis = 1000 // A silent peer's clock is forgotten once the others have drifted this far.
)

// A peerClock is a peer's wall clock, which this node's monotonic one carries forward while the peer is silent.
type peerClock struct {
	last  Time
	drift Millis // This was the drift of all peers when it was last heard.
}

// at returns 0 if the peer has never been heard.
func (c *peerClock) at(now Time) int64 {
	if c.last.Wall == 0 {
		return 0
	}
	return c.last.Wall + now.Monotonic.Milliseconds() - c.last.Monotonic.Milliseconds()
}

// outrun reports whether the other peers' clocks have drifted far since this one was heard.
// The fault may be this node's, whose own clock would then vote twice.
func (c *peerClock) outrun(drift Millis) bool { return max(drift-c.drift, c.drift-drift) > driftMax }

// hear takes the time in a frame. That may have lain in a socket for as long as its round trip, or for any time if it was not timed.
// So a late frame does not make the clock look slow: what was believed stands, if the frame allows it. Any drift is added to that of all peers.
func (c *peerClock) hear(told int64, trip time.Duration, timed bool, now Time, drift *Millis) {
	expected := c.at(now)
	believed := expected
	if timed {
		believed = min(cmp.Or(believed, now.Wall), told+trip.Milliseconds())
	}
	c.last = Time{Monotonic: now.Monotonic, Wall: max(told, believed)}
	if moved := Millis(c.last.Wall - expected); max(moved, -moved) < stepMin {
		*drift += moved
	}
	c.drift = *drift
}
