package patience

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/tally"
)

// A cut in the network drops a reply that has been written, and hides the end of its connection too.
// So the forwarder follows the replies of a volley that has a write, until the client's kernel has acknowledged them.

const (
	// FollowEvery is how often a connection with open writes needs a Follow. Any other needs one only for each TickEvery.
	FollowEvery = tally.ReportEvery
	// ackWithin allows for a delayed acknowledgement.
	ackWithin = crossingTime + 50*time.Millisecond
	// unheardMax bounds the writes that a connection remembers because their replies may be lost.
	unheardMax = 1 << 15
)

// A Socket tells how far a connection's output has got, in any one unit.
type Socket interface {
	// Delivery also reports whether some has been sent and not acknowledged. That leaves out what the client has no room for.
	Delivery() (written, acknowledged uint64, isOnItsWay bool)
}

// delivery is what a connection knows of that.
type delivery struct {
	isAwaited bool
	since     time.Duration // All replies that left before then have been acknowledged.
	isCut     bool          // The others seem to be lost.

	askedAt      time.Duration
	acknowledged uint64        // as of then
	movedAt      time.Duration // The output has not moved since, unless it has been acknowledged in full.
	goal         uint64        // So much had been written at goalAt.
	goalAt       time.Duration
}

// NeedsFollowing is for after a Reply.
func (c *Conn) NeedsFollowing() bool { return c.delivery.isAwaited || len(c.open.earlier) > 0 }

// Follow is due from then until that is false, and before each Input. isBusy says that the connection is owed a reply, or has input.
func (c *Conn) Follow(now time.Duration, s Socket, isBusy bool, shared Shared) {
	d, o := &c.delivery, &c.open
	if d.isAwaited && (o.book != nil || now-d.since >= warnAfter) { // That spares a proxy the question, unless the client is slow or idle.
		c.askSocket(now, s, shared)
	}
	if !d.isAwaited && !isBusy && now-max(c.inputAt, c.repliedAt) >= RestWithin {
		o.settleEarlier(now)
	}
}

func (c *Conn) askSocket(now time.Duration, s Socket, shared Shared) {
	d := &c.delivery
	written, acknowledged, isOnItsWay := s.Delivery()
	switch {
	case acknowledged >= written:
		d.isAwaited = false
		c.deliverBefore(math.MaxInt64)
	case acknowledged >= d.goal:
		c.deliverBefore(d.goalAt)
		d.since, d.goal, d.goalAt = max(d.since, d.goalAt), written, now
	}
	wasCut, hasMoved := d.isCut, acknowledged > d.acknowledged
	if !isOnItsWay {
		d.movedAt = now
	} else if hasMoved {
		d.movedAt = d.askedAt
	}
	d.askedAt, d.acknowledged = now, acknowledged
	d.isCut = !hasMoved && c.unheardFor(now) >= ackWithin && now-max(c.volley.began, d.movedAt) >= GiveUpAfter
	if d.isCut && !c.ended {
		defer shared.Unlock()
		c.markIn(shared.Lock(), now, now)
	} else if wasCut {
		c.endStall()
	}
}

// unheardFor returns how long the replies that are on their way have gone without an acknowledgement.
func (c *Conn) unheardFor(now time.Duration) time.Duration {
	if d := &c.delivery; d.isAwaited {
		return now - max(d.since, d.movedAt)
	}
	return 0
}

func (c *Conn) deliverBefore(at time.Duration) {
	c.open.arrive(at)
	if c.repliedAt-c.volley.began >= GiveUpAfter { // A reply that has arrived may still cross a timeout.
		at = min(at, c.repliedAt-crossingTime)
	}
	c.forgetAnsweredBefore(at)
}
