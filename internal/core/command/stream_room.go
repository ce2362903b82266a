package command

import (
	"math"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/wire"
)

// A portion is an amount of what bounds a read of streams: the bytes of its reply and of its effects, and its work.
type portion struct{ shownBytes, writtenBytes, steps int }

func (p portion) plus(times int, q portion) portion {
	return portion{p.shownBytes + times*q.shownBytes, p.writtenBytes + times*q.writtenBytes, p.steps + times*q.steps}
}

// touches are the most elements that a part of a read looks up and changes.
type touches struct{ lookups, changes int }

var (
	newEntry     = touches{3, 2} // It is delivered to a consumer, which must acknowledge it.
	pendingEntry = touches{5, 1}
	idleGroup    = touches{9, 1}  // Every stream of a consumer costs this, even if it has nothing to show.
	firstEntry   = touches{12, 1} // One that has something costs this much more.
)

func (r *readOptions) costOf(t touches) portion {
	const prefixBytes = 32
	nameBytes := r.keyBytesMax + len(r.group) + len(r.consumer) + prefixBytes
	steps := t.lookups*lookupSteps + t.changes*changeSteps + (t.lookups+t.changes)*(nameBytes/bytesPerStep)
	if !r.grouped {
		return portion{steps: steps}
	}
	return portion{0, t.changes * (nameBytes + prefixBytes), steps}
}

// stepsToSpare and measureRoom leave a little to the later commands of a transaction.
func (c *Call) stepsToSpare() int { return stepsMax/32*31 - c.steps + c.excused }

func (c *Call) measureRoom(r *readOptions) {
	r.room = portion{reply.BytesMax, WrittenBytesMax/32*31 - c.Written(), c.stepsToSpare()}
	for _, key := range r.keys {
		r.room.shownBytes -= len(key)
		r.keyBytesMax = max(r.keyBytesMax, len(key))
	}
	if r.grouped {
		r.room = r.room.plus(-len(r.keys), r.costOf(idleGroup))
	}
	if r.count == math.MaxInt && len(r.keys) > 1 {
		r.kept = make([]bool, len(r.keys))
	}
}

// portionOf returns the most that an entry takes.
func (r *readOptions) portionOf(fields []byte, t touches) portion {
	const idBytes = len("18446744073709551615-18446744073709551615")
	p, d := r.costOf(t), wire.NewDecoder(fields)
	p.shownBytes = idBytes + len(fields)
	p.steps += 2*(1+p.shownBytes/bytesPerStep) + scoreSteps + d.Count() // It is walked twice, and shown.
	return p
}

func (r *readOptions) portionOfNew(fields []byte) portion {
	switch {
	case !r.grouped:
		return r.portionOf(fields, touches{})
	case r.noAck:
		return r.portionOf(fields, touches{lookups: 1})
	}
	return r.portionOf(fields, newEntry)
}

func (r *readOptions) forFirst(p portion) portion {
	if !r.grouped { // The stream has been searched already, and only the walk is left.
		return p.plus(1, r.costOf(touches{lookups: 1}))
	}
	return p.plus(1, r.costOf(firstEntry))
}

func (r *readOptions) take(p portion) { r.room, r.took = r.room.plus(-1, p), true }

// takes reports whether there is room for an entry, and counts it if so. There always is for the first, since an empty reply says that nothing is new.
func (r *readOptions) takes(p portion) bool {
	left := r.room.plus(-1, p)
	if fits := min(left.shownBytes, left.writtenBytes) >= 0 && (left.steps >= 0 || p.steps == 0); r.count == math.MaxInt && r.took && !fits {
		return false
	}
	r.take(p)
	return true
}

// measuring counts the work until its end as upkeep, so that a read which is within the limit is not refused for having been measured.
func (c *Call) measuring() (end func()) {
	before := c.steps
	return func() { c.steps, c.upkeep = before, c.upkeep+c.steps-before }
}

// reserveFirst keeps room for the first of some entries of the reader's i'th stream, if there is room for its bytes.
// Work leaves no stream out, since the same ones would look empty at every try.
func (s stream) reserveFirst(entries span, r *readOptions, i int) {
	if r.kept == nil || entries.len() == 0 {
		return
	}
	defer s.c.measuring()()
	for _, fields := range s.walk(entries.part(0, 1, kv.Ascending), kv.Ascending) {
		first := r.forFirst(r.portionOfNew(fields))
		r.room.steps -= first.steps
		r.kept[i] = r.takes(portion{first.shownBytes, first.writtenBytes, 0})
	}
}

// fitting returns the first of some entries of the reader's i'th stream, as many as it takes.
func (s stream) fitting(entries span, r *readOptions, i int) span {
	switch {
	case r.count < math.MaxInt || entries.len() == 0:
		return entries.part(0, r.count, kv.Ascending)
	case r.kept != nil && !r.kept[i]:
		return span{}
	}
	defer s.c.measuring()()
	n := 0
	for _, fields := range s.walk(entries, kv.Ascending) {
		if isKept := n == 0 && r.kept != nil; !isKept && !r.takes(r.portionOfNew(fields)) {
			break
		}
		n++
	}
	return entries.part(0, n, kv.Ascending)
}
