package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A life is how an expiry travels between groups, whose log times are unrelated.
type life uint64

const (
	endless  life = iota
	asItWas       // The key keeps the expiry that it had when it was lent.
	shortest      // The rest are this, and a number of milliseconds.
)

func (c *Call) lifeOf(expiry int64) life {
	if expiry == kv.Never {
		return endless
	}
	return shortest + life(max(0, expiry-kv.MillisUp(c.logTime)))
}

// from counts a life from a millisecond of log time, and returns its expiry.
func (l life) from(millis int64) int64 {
	if l < shortest {
		return kv.Never
	}
	return expiryAfter(millis, int64(l-shortest))
}

// expiryOf is life.from, but returns an expiry that is yet to come.
func (c *Call) expiryOf(l life, from int64) int64 {
	return max(l.from(from), c.logTime.Milliseconds()+1)
}

// A borrowedExpiry is what a home knows of when a borrowed key goes.
//
// The lender has measured the life at some time between the question and the answer, and the wall clocks say when.
// They may be wrong, so a key that takes this expiry over gets the latest that is possible.
type borrowedExpiry struct {
	life           life
	likely, latest int64
	fieldDoubt     int64 // Its fields' expiries may be so much later than the copy has them.
	given          bool  // A command has set the likely expiry anew, so that does not pass for unchanged.
}

// timeCopies gives a part's copies their expiries. The decoder has what follows the keys in the answer.
func (c *Call) timeCopies(p *part, tx kv.Tx, rest *wire.Decoder) {
	latest := kv.MillisUp(p.heardAt)
	likely := max(int64(rest.Uint())+c.wallToLog, kv.MillisUp(p.askedAt))
	if c.lendersTold = max(c.lendersTold, int64(rest.Uint())); rest.More() {
		latest = kv.MillisUp(max(p.heardAt-time.Duration(rest.Uint()), p.askedAt))
	}
	likely = min(likely, latest)
	for _, k := range p.keys {
		e := &k.expiry
		if e.likely, e.latest = c.expiryOf(e.life, likely), c.expiryOf(e.life, latest); e.life != endless {
			tx.Expire(k.name, e.likely)
		}
		e.fieldDoubt = latest - likely
		for _, f := range k.fields {
			tx.Fields(k.name).Expire(f.name, c.expiryOf(f.life, likely))
		}
	}
}

// NoteHeld is for an answer that is about to leave. It adds how long ago the lives in it were measured.
func (l *Letter) NoteHeld(held time.Duration) {
	if l.Kind == Granted {
		l.Body = wire.AppendUints(l.Body, uint64(held))
	}
}

// gives is for an expiry that the running command has from a Unix time or from another key, and returns it.
func (c *Call) gives(expiry int64) int64 {
	c.giving = expiry
	return expiry
}

// passesOn returns the expiry for a key that takes over that of another.
func (c *Call) passesOn(from []byte, expiry int64) int64 {
	if k := c.borrowed(from); k != nil && k.expiry.isStill(expiry) {
		expiry = k.expiry.latest
	}
	return c.gives(expiry)
}

// timed returns the view that has a key which is about to get an expiry.
func (c *Call) timed(key []byte, expiry int64) kv.Tx {
	if k := c.borrowed(key); k != nil && expiry == c.giving && expiry == k.expiry.likely {
		k.expiry.given = true
	}
	return c.at(key)
}

func (e borrowedExpiry) isStill(expiry int64) bool { return expiry == e.likely && !e.given }
