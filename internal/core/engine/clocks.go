package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Offsets say what to add to the node's own wall clock. They are 0 until it has heard a majority of some group.
type Offsets struct {
	Agreed   Millis // This gives the time by which commands run.
	Token    Millis // This gives the time by which forwarders date their tokens.
	Latest   Millis // This gives the latest of the clocks that may be right.
	Known    bool   // The clocks that may be right are near enough to each other for a token to suit them all.
	Disputed bool   // See group.Group.TimeDisputed.
}

// Millis is a length of time. A wrong clock can be further off than a time.Duration can say.
type Millis int64

// After returns the time that lies so far after the wall clock's.
func (m Millis) After(now Time) time.Time { return time.UnixMilli(now.Wall + int64(m)) }

func (e *Engine) offsets() Offsets {
	for _, h := range e.replicas {
		if clocks := h.TokenClocks(); h.id != placement.Meta && len(clocks) > 0 {
			known := clocks[len(clocks)-1]-clocks[0] < kv.RetryWindowMillis/2
			return Offsets{Millis(h.AgreedWall() - e.now.Wall), Millis(earliestUnspent(clocks, e.spent) - e.now.Wall), Millis(clocks[len(clocks)-1] - e.now.Wall), known, h.TimeDisputed()}
		}
	}
	return Offsets{}
}

// earliestUnspent chooses among clocks of which any may be the right one. A token that is dated too late
// uses up a time that is still to come, but one that is dated too early harms nobody.
func earliestUnspent(clocks []int64, spent func(int64) bool) int64 {
	return clocks[max(0, slices.IndexFunc(clocks, func(clock int64) bool { return !spent(clock) }))]
}

// spent reports whether some group here would refuse a token of that time.
func (e *Engine) spent(clock int64) bool {
	for _, h := range e.replicas {
		if h.Spent(clock) {
			return true
		}
	}
	return false
}
