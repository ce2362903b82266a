package patience

import (
	"bytes"
	"slices"
	"time"
)

// A hiddenEnd stands for a slow volley whose client may have closed, with the end of the connection stuck behind unread input.
// Its copy could then come first. But the next reply to a closed connection brings a reset, so an equal volley need only wait for that.
type hiddenEnd struct {
	first     uint64
	following []byte
	pieces    []piece
	writes    map[uint64]bool // These include all that its client may resend, if that resends only what is unanswered.

	until     time.Duration // By then the unread input has been read, unless a Tick says otherwise.
	repliedAt time.Duration // as of the last Tick
	openAt    time.Duration // A reply that left then has brought no reset.
	isKept    bool          // It is among the Marks.
}

// mayHideEnd is for each Tick of a connection that has unread input.
func (c *Conn) mayHideEnd(now time.Duration, shared Shared) {
	v := &c.volley
	if v.first == 0 && len(c.pieces.all) == 0 || !v.begun || now-v.began < GiveUpAfter {
		return
	}
	marks := shared.Lock()
	defer shared.Unlock()
	if v.hidden == nil || !v.hidden.isKept {
		v.hidden = &hiddenEnd{first: v.first, following: bytes.Clone(v.following), pieces: slices.Clone(c.pieces.all), isKept: true}
		marks.hiddenEnds = append(marks.hiddenEnds, v.hidden)
	}
	h := v.hidden
	if h.writes == nil || len(h.writes) > 2*len(c.writes) {
		h.writes = make(map[uint64]bool, len(c.writes))
		for _, w := range c.writes {
			h.writes[w.hash] = true
		}
	}
	h.until, h.openAt, h.repliedAt = now+RestWithin, h.repliedAt, c.repliedAt // Ticks are at least crossingTime apart.
}

// take is for each further write of the volley.
func (h *hiddenEnd) take(now time.Duration, write uint64, shared Shared) {
	shared.Lock()
	defer shared.Unlock()
	if now <= h.until {
		h.writes[write] = true
	} else {
		h.writes = nil // The next Tick, if there is one, begins afresh.
	}
}

// awaitsHiddenEnd holds a volley back for no longer than it takes the other to stall, which leaves marks.
func (c *Conn) awaitsHiddenEnd(now time.Duration, e *Event, marks *Marks) bool {
	if !e.CanHold || c.volley.first != 0 || c.heldAt != 0 && now-c.heldAt > GiveUpAfter+RestWithin {
		return false
	}
	return slices.ContainsFunc(marks.hiddenEnds, func(h *hiddenEnd) bool {
		return now <= h.until && h.openAt < e.Since && h.mayBeCopiedBy(e)
	})
}

func (h *hiddenEnd) mayBeCopiedBy(e *Event) bool {
	return h.first == e.Write && agree(h.following, e.Bytes) ||
		h.writes[e.Write] && len(e.Bytes) > 0 || // The rest of so long a pipeline is never a lone write.
		slices.ContainsFunc(h.pieces, func(p piece) bool { return p.first == e.Write && p.fit(e.Bytes) != differs })
}

// forget reports whether it had expired by the given time.
func (h *hiddenEnd) forget(before time.Duration) bool {
	h.isKept = h.until >= before
	return !h.isKept
}
