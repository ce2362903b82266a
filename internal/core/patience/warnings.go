package patience

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

// Plain addresses stand behind load balancers, so a copy may arrive at another node. An early error keeps a client from resending
// after a silence. But a pipeline that is being served can outlast its client's timeout too, and to cut it short would break every
// bulk load. So each node tells the others of its long volleys, and of its marks.

const (
	// warnAfter leaves a late Tick and a new connection time to bring a warning before GiveUpAfter.
	warnAfter = 500 * time.Millisecond
	// wordWithin is how long a write is held for a newer warning, which says whether the client of an equal one is still there.
	wordWithin = 400 * time.Millisecond

	// These bound what a node sends to each other one in a tick.
	WarningsMax     = 1024
	warnedBytesMax  = 256
	warnedPiecesMax = 8
)

// A Warning describes a volley whose client may resend it at another node. Its first fields are those of a mark.
type Warning struct {
	Write     uint64 `json:"write"` // This is its first write.
	Requests  int    `json:"requests"`
	Bytes     int    `json:"bytes,omitempty"`
	HasUnread bool   `json:"has_unread,omitempty"`
	Following []byte `json:"following,omitempty"`
	// Sum is the checksum of all that a mark has behind the write, if Following has only the start. Only a node that has tallies sends it.
	Sum uint32 `json:"sum,omitempty"`
	// Digest is likewise, for a volley or a piece that is longer than that.
	Digest Digest `json:"digest,omitzero"`
	// Sums stands in for Following in the warning of a long piece. It has the checksums of headBytes and of followingBytesMax.
	Sums *[2]uint32 `json:"sums,omitempty"`

	// Mark tells the sender's marks apart. It is 0 for a volley that is under way.
	Mark uint64 `json:"mark,omitempty"`
	// Lasts and Needs are for a mark. Only a node that has tallies sends the latter.
	Lasts time.Duration `json:"lasts,omitempty"`
	Needs int           `json:"needs,omitempty"`

	// Unsure is for a volley that is under way. Its client may have been gone for so long, behind input that is unread, or a cut.
	Unsure time.Duration `json:"unsure,omitempty"`
	// Streams is for such a volley too. Its requests are answered as they come, as on a connection that many callers share.
	Streams bool `json:"streams,omitempty"`
}

// HasWrite reports whether the connection's latest volley has a write.
func (c *Conn) HasWrite() bool { return c.volley.first != 0 }

// NeedsWatching is for a request that has been taken, with its patience and the input behind it. It reports whether its volley may come to need a warning.
// A lone write with brief patience never does, since it is answered before its client can resend it.
func (c *Conn) NeedsWatching(patience time.Duration, following []byte) bool {
	return c.HasWrite() && (c.volley.taken > 1 || len(following) > 0 || patience > Brief)
}

// Warn is for each tick, from when a volley NeedsWatching until it reports that the volley is over. It appends the warnings that are due.
// owed and backlogged are as in an Event.
func (c *Conn) Warn(to []Warning, now time.Duration, owed, backlogged bool) (_ []Warning, isOver bool) {
	v := &c.volley
	if v.first == 0 || c.gaveUp || !owed && (c.repliedAt-v.began < warnAfter || now-c.repliedAt >= RestWithin) { // A reset may follow the last reply.
		return to, true
	}
	oldest := c.inputAt // Its oldest unanswered request had come by then, even if that is a read.
	if len(c.writes) > c.answered {
		oldest = c.writes[c.answered].since
	}
	if backlogged || c.silence(now) >= RestWithin || now-oldest >= RestWithin {
		v.streamsFrom = now + ResendWithin
	}
	if now-v.began < warnAfter {
		return to, false
	}
	state := Warning{Streams: now >= v.streamsFrom, HasUnread: backlogged}
	if backlogged {
		state.Unsure = c.silence(now)
	}
	state.Unsure = max(state.Unsure, c.unheardFor(now))
	return c.describe(to, state), false
}

// describe completes a warning for the volley, and one for each long piece right before it, since a client's pipeline may have begun with any of those.
func (c *Conn) describe(to []Warning, w Warning) []Warning {
	v, ps := &c.volley, &c.pieces
	w.Write, w.Requests, w.Bytes = v.first, v.requests, v.bytes
	w.Following = bytes.Clone(v.following[:min(len(v.following), warnedBytesMax)])
	if len(v.following) > warnedBytesMax && c.open.book != nil {
		w.Sum, w.Digest = extend(0, v.following), v.digest
	}
	to = append(to, w)
	for back := range min(len(ps.all), warnedPiecesMax) {
		p := ps.all[(ps.oldest+len(ps.all)-1-back)%len(ps.all)]
		if !p.isLong() {
			break
		}
		w.Write, w.Requests, w.Following, w.Sums = p.first, w.Requests+int(p.requests), nil, &[2]uint32{p.sums[0], p.sums[1]}
		w.HasUnread, w.Needs, w.Sum = true, 0, 0 // Its length in bytes is not known.
		if c.open.book != nil {
			w.Digest = p.digest
		}
		to = append(to, w)
	}
	return to
}

// A sharedMark is one that other nodes are told of.
type sharedMark struct {
	Warning
	of *mark
}

// share is for a volley's new mark.
func (c *Conn) share(ms *Marks) {
	state := Warning{HasUnread: c.volley.mark.hasUnread}
	if c.open.book != nil {
		state.Needs = c.volley.mark.needs
	}
	for _, w := range c.describe(nil, state) {
		ms.made++
		w.Mark = ms.made
		ms.shared = append(ms.shared, sharedMark{w, c.volley.mark})
	}
}

// Report returns all that other nodes are to be told now, given the warnings of the volleys that are under way. If there is too much, the longest volleys stay.
func (ms *Marks) Report(now time.Duration, warnings []Warning) []Warning {
	for _, m := range ms.shared {
		if m.of.count > 0 && m.of.lease.until >= now {
			m.Lasts = m.of.lease.until - now
			warnings = append(warnings, m.Warning)
		}
	}
	slices.SortStableFunc(warnings, func(a, b Warning) int { return cmp.Compare(b.Requests, a.Requests) })
	return warnings[:min(len(warnings), WarningsMax)]
}

// A heard is a Warning at the node that has been given it.
type heard struct {
	Warning
	mark   mark
	from   int
	sureAt time.Duration // If it is under way, its client was still there at about this time.
}

// hasStayed reports whether the volley's client has stayed since a write came, so that this is another's.
func (h *heard) hasStayed(e *Event) bool { return h.sureAt >= e.Since+crossingTime }

// Hear takes another node's Report in place of its last. If no more come, a volley that was under way counts as marked.
func (ms *Marks) Hear(now time.Duration, from int, report []Warning) {
	earlier := map[uint64]*heard{}
	ms.forgetHeard(func(h *heard) bool {
		if h.from == from && h.Mark != 0 {
			earlier[h.Mark] = h
		}
		return h.from == from
	})
	if ms.heard == nil {
		ms.heard = map[uint64][]*heard{}
	}
	for _, w := range report {
		h := earlier[w.Mark] // One that is used up stays so.
		if h == nil || h.Write != w.Write {
			h = &heard{Warning: w, mark: w.mark(), from: from, sureAt: now - w.Unsure}
		}
		if h.mark.lease.until = now + w.Lasts; w.Mark == 0 {
			h.mark.lease.until = now + resendAgainWithin
		}
		ms.heard[w.Write] = append(ms.heard[w.Write], h)
	}
}

func (w *Warning) mark() mark {
	isCut := len(w.Following) < w.Bytes || w.Sums != nil
	return mark{
		lease: new(lease), count: 1, isVolley: true, following: w.Following, digest: w.Digest, isCut: isCut, requests: w.Requests,
		goesOn: isCut || len(w.Following) > 0, bytes: w.Bytes, hasUnread: w.HasUnread, needs: w.Needs,
	}
}

// fits reports whether some input may be what came behind the warning's write.
func (w *Warning) fits(following []byte) bool {
	if w.Sums == nil {
		n := max(0, min(w.Bytes, followingBytesMax))
		return agree(w.Following, following) && (w.Sum == 0 || len(following) < n || extend(0, following[:n]) == w.Sum)
	}
	p := piece{lengths: [...]uint16{headBytes, followingBytesMax, followingBytesMax}, sums: [...]uint32{w.Sums[0], w.Sums[1], w.Sums[1]}}
	return len(following) >= headBytes && p.fit(following) != differs
}

func (ms *Marks) forgetHeard(drops func(*heard) bool) {
	for write, all := range ms.heard {
		if ms.heard[write] = slices.DeleteFunc(all, drops); len(ms.heard[write]) == 0 {
			delete(ms.heard, write)
		}
	}
}

// findWarning returns the mark of another node's volley that this one may be a copy of, if that is longer than the one that is known to fit, which may be nil.
// Otherwise it returns that one, and whether only a newer warning can tell.
func (c *Conn) findWarning(now time.Duration, e *Event, ms *Marks, known *mark) (found *mark, holds bool) {
	if found = known; c.volley.first != 0 {
		return found, false
	}
	for _, h := range ms.heard[e.Write] {
		switch underWay := h.Mark == 0; {
		case !h.mark.appliesTo(e) || !h.fits(e.Bytes) || h.Digest.fit(e.Bytes) == differs || known != nil && h.Requests <= known.requests:
		case underWay && h.hasStayed(e):
		case underWay && h.Streams && len(e.Bytes) == 0: // Such a volley may last for hours, and must not hold up every write that equals its first.
		case underWay && e.CanHold && (c.heldAt == 0 || now-c.heldAt < wordWithin):
			holds = true
		case found == nil || h.Requests > found.requests:
			found = &h.mark
		}
	}
	return found, holds && found == known
}
