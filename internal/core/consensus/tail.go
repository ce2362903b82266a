package consensus

// A tail is what a reader outside the group has yet to take from the log. It is kept only while there is room, so no reader can hold a replica up.
type tail struct {
	after    uint64
	room     *TailRoom // It is nil if there is no reader.
	borrowed int64
}

// A TailRoom is the memory in which a node's replicas keep their tails.
type TailRoom struct {
	EachBytes  int64 // Any log may be this large.
	SpareBytes int64 // Beyond that they borrow from this, so that one busy group or one large write can have much of the room.
}

// KeepTail has the log keep the entries after an index, as far as there is room. With no room, it keeps none for that reason.
// All of a node's replicas must be given the same new room in one turn.
func (r *Replica) KeepTail(after uint64, room *TailRoom) {
	if room == nil {
		r.tail = tail{}
		return
	}
	r.tail.after, r.tail.room = after, room
	room.SpareBytes -= r.tail.borrowed
}

// makeRoomForTail trims what the tail's reader does not need, and returns how large the log may then be.
func (r *Replica) makeRoomForTail(needed uint64, bytesMax int64) int64 {
	t := &r.tail
	if t.room == nil {
		return bytesMax
	}
	r.log.trim(min(needed, t.after), bytesMax)
	own, spare := max(bytesMax, t.room.EachBytes), t.room.SpareBytes+t.borrowed
	t.borrowed = max(0, min(r.log.bytes-own, spare))
	t.room.SpareBytes = spare - t.borrowed
	return max(bytesMax, min(r.log.bytes, own+t.borrowed))
}

// Tail yields the applied entries after an index, or all that the log has if it begins later. Their data is valid only during the turn.
func (r *Replica) Tail(after uint64) Entries {
	after = min(max(after, r.log.base.Index), r.applied.Index)
	if after == foundingPosition.Index && r.log.termAt(after) != foundingPosition.Term { // It was founded again, and its reader would take its state for empty.
		after = min(after+1, r.applied.Index)
	}
	return Entries{after, r.log.entries[after-r.log.base.Index : r.applied.Index-r.log.base.Index]}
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
