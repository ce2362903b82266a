package patience

import (
	"bytes"
	"slices"
	"time"
)

// A lease says how long the marks that one connection made in one stall will last.
type lease struct {
	owner *Conn // It is only compared.
	until time.Duration
}

// A mark stands for writes that their client may send again. Nothing but count changes once it has been made.
type mark struct {
	lease *lease
	count int // So many equal writes have this mark.

	// The mark of a volley's first write stands for the rest of the volley too.
	isVolley  bool
	following []byte // These bytes came behind the write.
	requests  int    // So many requests were taken, from the write on.
	goesOn    bool   // The rest of its input may yet be taken.
}

// Marks are what a process remembers of the writes that may have been given up. The zero value is empty.
//
// They need no limit of their own. A connection makes at most one for each unanswered write and one for its volley, in each
// stall. The forwarder bounds those writes, a stall lasts at least GiveUpAfter, and its marks are forgotten seconds after its end.
type Marks struct {
	byWrite map[uint64][]*mark
}

// Shared gives a connection the marks of its process. A *Marks is one, for a process with only one thread.
type Shared interface {
	// IsEmpty spares a write the lock.
	IsEmpty() bool
	Lock() *Marks
	Unlock()
}

// IsEmpty is part of Shared.
func (ms *Marks) IsEmpty() bool { return len(ms.byWrite) == 0 }

// Lock is part of Shared.
func (ms *Marks) Lock() *Marks { return ms }

// Unlock is part of Shared.
func (ms *Marks) Unlock() {}

// Forget drops the marks that are used up, or had expired by the given time.
func (ms *Marks) Forget(before time.Duration) {
	for write, marks := range ms.byWrite {
		marks = slices.DeleteFunc(marks, func(m *mark) bool { return m.count <= 0 || m.lease.until < before })
		if ms.byWrite[write] = marks; len(marks) == 0 {
			delete(ms.byWrite, write)
		}
	}
	if ms.IsEmpty() {
		ms.byWrite = nil
	}
}

func (ms *Marks) add(write uint64, m *mark) {
	if ms.byWrite == nil {
		ms.byWrite = map[uint64][]*mark{}
	}
	marks := ms.byWrite[write]
	if last := len(marks) - 1; last >= 0 && marks[last].lease == m.lease && !marks[last].isVolley {
		marks[last].count++
		return
	}
	ms.byWrite[write] = append(marks, m)
}

// find returns the mark that fits a write and stands for the most requests, or nil.
func (ms *Marks) find(e *Event, admits func(*mark) bool) (found *mark) {
	for _, m := range ms.byWrite[e.Write] {
		if m.count > 0 && e.Since <= m.lease.until && agree(m.following, e.Bytes) && admits(m) && (found == nil || m.requests > found.requests) {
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
