package consensus

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/membership"
)

// A tail is what a reader outside the group has yet to take from the log. It is kept only while there is room, so no reader can hold a replica up.
type tail struct {
	after    uint64
	room     *TailRoom // It is nil if there is no reader.
	borrowed int64
}

// A Reader is one of those that may each have a tail.
type Reader uint8

const (
	Archive Reader = iota
	Standby

	readers
)

// A TailRoom is the memory in which a node's replicas keep their tails for one reader.
type TailRoom struct {
	EachBytes  int64 // Any log may be this large.
	SpareBytes int64 // Beyond that they borrow from this, so that one busy group or one large write can have much of the room.
}

// NewTailRoom divides so many bytes among so many replicas.
func NewTailRoom(bytes int64, replicas int) *TailRoom {
	return &TailRoom{EachBytes: bytes / 4 / int64(max(1, replicas)), SpareBytes: bytes / 4 * 3}
}

// KeepTail has the log keep the entries after an index, as far as there is room. With no room, it keeps none for that reason.
// All of a node's replicas must be given the same new room in one turn.
func (r *Replica) KeepTail(reader Reader, after uint64, room *TailRoom) {
	t := &r.tails[reader]
	if room == nil {
		*t = tail{}
		return
	}
	t.after, t.room = after, room
	room.SpareBytes -= t.borrowed
}

// Lacks reports whether there is such a reader, and it has yet to take the entry of that index.
func (r *Replica) Lacks(reader Reader, index uint64) bool {
	return r.tails[reader].room != nil && r.tails[reader].after < index
}

// Owes reports whether the log still has an entry, no later than the index, that such a reader has yet to take.
func (r *Replica) Owes(reader Reader, index uint64) bool {
	return r.Lacks(reader, index) && r.log.base.Index < index
}

// archivePatienceTicks is how long a move waits for the archive under one leader.
const archivePatienceTicks = int(time.Minute / TickInterval)

// strandsArchive reports whether a change would remove the last voter from before the move, while the archive
// lacks entries from before this leader's log. That voter may have the last copy of them, even if it is just restarting (A12 of spec/archive.md).
func (r *Replica) strandsArchive(change membership.Change) bool {
	isFormer := func(id membership.ID) bool { return slices.Contains(r.wanted.Former, id.Node()) }
	return r.Lacks(Archive, r.log.base.Index) && r.lead.ticks < archivePatienceTicks && isFormer(change.Remove) && r.config.Votes(change.Remove) &&
		!slices.ContainsFunc(r.config.Voters, func(id membership.ID) bool { return id != change.Remove && isFormer(id) })
}

// makeRoomForTail trims what no reader needs, and returns how large the log may then be.
func (r *Replica) makeRoomForTail(needed uint64, bytesMax int64) int64 {
	if r.tails == [readers]tail{} {
		return bytesMax
	}
	for _, t := range r.tails {
		if t.room != nil {
			needed = min(needed, t.after)
		}
	}
	r.log.trim(needed, bytesMax)
	for i := range r.tails {
		if t := &r.tails[i]; t.room != nil {
			own, spare := max(bytesMax, t.room.EachBytes), t.room.SpareBytes+t.borrowed
			t.borrowed = max(0, min(r.log.bytes-own, spare))
			t.room.SpareBytes = spare - t.borrowed
			bytesMax = max(bytesMax, min(r.log.bytes, own+t.borrowed))
		}
	}
	return bytesMax
}

// Tail yields the applied entries after an index, or all that the log has if it begins later. Their data is valid only during the turn.
func (r *Replica) Tail(after uint64) Entries {
	after = min(max(after, r.log.base.Index), r.applied.Index)
	if after == foundingPosition.Index && r.log.termAt(after) != foundingPosition.Term { // It was founded again, and its reader would take its state for empty.
		after = min(after+1, r.applied.Index)
	}
	return Entries{after, r.log.entries[after-r.log.base.Index : r.applied.Index-r.log.base.Index], r.log.pieces}
}

// HasTail reports whether Tail would yield some entries, and leave none out.
func (r *Replica) HasTail(after uint64) bool {
	tail := r.Tail(after)
	return tail.after == after && len(tail.entries) > 0
}

// Contradicts reports whether the replica has applied another entry than the one at that position.
func (r *Replica) Contradicts(p Position) bool {
	term := r.log.termAt(p.Index)
	return p.Index <= r.applied.Index && term != 0 && term != p.Term
}

// Alone reports whether the group has no other member, and its log no reader.
func (r *Replica) Alone() bool {
	return len(r.config.Voters) == 1 && r.config.Voters[0] == r.id && len(r.config.Learners) == 0 && !r.config.Changing() && r.tails == [readers]tail{}
}

// NobodyLags reports whether every member seems to have the whole log. Only a leader knows, and any other replica goes by who is in reach.
func (r *Replica) NobodyLags() bool {
	if slices.ContainsFunc(r.tails[:], func(t tail) bool { return t.room != nil && t.after < r.applied.Index }) {
		return false
	}
	return !slices.ContainsFunc(r.config.Members(), func(id membership.ID) bool {
		health := r.host.Health(id.Node())
		return id != r.id && (!health.Linked || !health.Stores || r.lead != nil && r.tracked(id).Match < r.commit)
	})
}
