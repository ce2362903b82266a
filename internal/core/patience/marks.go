package patience

import (
	"bytes"
	"math"
	"slices"
	"time"
)

// A lease says how long the marks that one connection made in one stall will last.
type lease struct {
	owner *Conn // It is only compared.
	until time.Duration
	last  uint64 // This is the latest write that has a mark of its own.
}

// extend does not revive a lease that another has replaced.
func (l *lease) extend(until time.Duration) {
	if l.until != replaced {
		l.until = max(l.until, until)
	}
}

const replaced time.Duration = math.MinInt64

// A mark stands for writes that their client may send again. Nothing but count changes once it has been made.
type mark struct {
	lease *lease
	count int // So many equal writes have this mark.

	// The mark of a volley's first write stands for the rest of the volley too.
	isVolley  bool
	following []byte // These bytes came behind the write.
	digest    Digest
	isCut     bool // More did, which a Warning has left out.
	requests  int  // So many requests were taken, from the write on.
	goesOn    bool // The rest of its input may yet be taken.
	bytes     int  // So much of that had been read.
	hasUnread bool // More had come.
	needs     int  // A copy has at least so many bytes behind the write. See Conn.copyNeeds.

	piece *piece // It is set if the mark is for an earlier volley, and stands in for following.
}

// isLong reports whether the volley went on beyond the bytes that are known.
func (m *mark) isLong() bool {
	return m.isCut || len(m.following) == followingBytesMax || m.piece != nil && m.piece.isLong()
}

func (m *mark) appliesTo(e *Event) bool {
	hasStopped := e.CanHold && !e.CanWait
	return m.count > 0 && e.Since <= m.lease.until && (len(e.Bytes) >= m.needs || !hasStopped)
}

// Marks are what a process remembers of the writes that may have been given up. The zero value is empty.
//
// They need no limit of their own. A connection makes at most one for each unanswered write and one for each volley that it remembers, in each
// stall. The forwarder bounds those writes, a stall lasts at least GiveUpAfter, and its marks are forgotten seconds after its end.
type Marks struct {
	byWrite  table
	ofPieces table // These are apart, since a write that has nothing behind it fits none of them.

	hiddenEnds []*hiddenEnd

	// See warnings.go.
	shared []sharedMark
	made   uint64 // So many have been shared.
	heard  map[uint64][]*heard
}

// A table has the marks for each write.
type table map[uint64][]*mark

// Shared gives a connection the marks of its process. A *Marks is one, for a process with only one thread.
type Shared interface {
	// IsEmpty spares a write the lock.
	IsEmpty() bool
	Lock() *Marks
	Unlock()
}

// IsEmpty is part of Shared.
func (ms *Marks) IsEmpty() bool {
	return len(ms.byWrite)+len(ms.ofPieces)+len(ms.hiddenEnds)+len(ms.heard) == 0
}

// Lock is part of Shared.
func (ms *Marks) Lock() *Marks { return ms }

// Unlock is part of Shared.
func (ms *Marks) Unlock() {}

// Forget drops the marks that are used up, or had expired by the given time.
func (ms *Marks) Forget(before time.Duration) {
	ms.byWrite.forget(before)
	ms.ofPieces.forget(before)
	ms.hiddenEnds = slices.DeleteFunc(ms.hiddenEnds, func(h *hiddenEnd) bool { return h.forget(before) })
	ms.shared = slices.DeleteFunc(ms.shared, func(m sharedMark) bool { return m.of.count <= 0 || m.of.lease.until < before })
	ms.forgetHeard(func(h *heard) bool { return h.mark.lease.until < before })
	if ms.IsEmpty() {
		*ms = Marks{made: ms.made}
	}
}

func (t table) forget(before time.Duration) {
	for write, marks := range t {
		marks = slices.DeleteFunc(marks, func(m *mark) bool { return m.count <= 0 || m.lease.until < before })
		if t[write] = marks; len(marks) == 0 {
			delete(t, write)
		}
	}
}

func (ms *Marks) add(write uint64, m *mark) {
	if ms.byWrite == nil {
		ms.byWrite = table{}
	}
	marks := ms.byWrite[write]
	if last := len(marks) - 1; last >= 0 && marks[last].lease == m.lease && !marks[last].isVolley {
		marks[last].count++
		return
	}
	ms.byWrite[write] = append(marks, m)
}

func (ms *Marks) has(write uint64, l *lease) bool {
	return slices.ContainsFunc(ms.byWrite[write], func(m *mark) bool { return m.lease == l })
}

func (ms *Marks) addPieces(all []piece, l *lease) {
	if ms.ofPieces == nil {
		ms.ofPieces = table{}
	}
	all, made := slices.Clone(all), make([]mark, len(all))
	for i := range all {
		p := &all[i]
		marks := ms.ofPieces[p.first]
		if last := len(marks) - 1; last >= 0 && marks[last].lease == l && *marks[last].piece == *p {
			marks[last].count++
			continue
		}
		made[i] = mark{lease: l, count: 1, requests: int(p.requests), bytes: int(p.lengths[1]), digest: p.digest, piece: p}
		ms.ofPieces[p.first] = append(marks, &made[i])
	}
}

// findPiece returns the mark of an earlier volley that fits a write, or else one that may, if more input may come.
// One with the given lease fits unless it differs.
func (ms *Marks) findPiece(e *Event, replayed *lease, admits func(*mark) bool) (found *mark, best fit) {
	if len(e.Bytes) == 0 && !e.CanWait && replayed == nil {
		return nil, differs
	}
	for _, m := range ms.ofPieces[e.Write] {
		if !m.appliesTo(e) || !admits(m) {
			continue
		}
		fit := m.piece.fit(e.Bytes)
		if fit == mayFit && m.lease == replayed {
			fit = fits
		}
		switch {
		case fit == mayFit && len(e.Bytes) == 0 && replayed == nil:
			return m, fit
		case fit == differs, fit == mayFit && !e.CanWait:
		case fit > best, fit == best && m.requests > found.requests:
			found, best = m, fit
		}
	}
	return found, best
}

// find returns the mark that fits a write and stands for the most requests, or nil.
func (ms *Marks) find(e *Event, admits func(*mark) bool) (found *mark) {
	for _, m := range ms.byWrite[e.Write] {
		if m.appliesTo(e) && agree(m.following, e.Bytes) && admits(m) && (found == nil || m.requests > found.requests) {
			found = m
		}
	}
	return found
}

// agree reports whether two inputs are equal as far as both go, since the network may have cut either short.
func agree(a, b []byte) bool {
	n := min(len(a), len(b))
	return bytes.Equal(a[:n], b[:n])
}
