package group

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/wire"
)

// A waiter is a blocked request. It stands in one line for each thing that it wants.
type waiter struct {
	request *Request
	absence *absence // This takes the place of the request between two tries.
	lines   []*line
	since   time.Duration // When its command began to wait, which may have been in an earlier try.
	number  uint64        // This orders those that began together.
	until   time.Duration // When it must run again.
	lookAt  time.Duration // When it is next looked at, which is no later.
	index   int           // In the timetable.
	borrows bool          // It has a key in another group.
}

func byAge(a, b *waiter) int {
	return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.number, b.number))
}

// A line has the waiters that want the same thing, oldest first. If the first finds nothing, so would
// the rest, and so a push costs the same however many wait for it.
type line struct {
	lineID
	waiters []*waiter
	ofKey   *keyLines
	index   int  // Among those.
	stirred bool // Its key has changed since one of its waiters last ran.
}

// keyLines are the lines of one key. There may be thousands, and a write may change the key as often.
type keyLines struct {
	all       []*line
	stirred   bool // So is every one of them.
	borrowers int  // So many of their waiters will borrow.

	lapsedAt time.Duration // A claim of the key last ran out of time then.
}

func (l *line) calm() { l.stirred, l.ofKey.stirred = false, false }

type lineID struct {
	slot uint16
	command.Want
}

// A waitingRoom has the blocked requests of one reign. The zero value is empty.
type waitingRoom struct {
	lines     map[lineID]*line
	byKey     map[string]*keyLines
	stirred   []*line // In the order in which that happened. Some may have been dealt with.
	timetable timetable
	admitted  uint64
	running   *waiter // It keeps its places if it blocks again.

	absent map[string][]*waiter // This goes by their commands.
}

func (r *waitingRoom) len() int { return len(r.timetable) }

// keep takes in a request that has just found none of what it wants.
func (r *waitingRoom) keep(req *Request, wants []command.Want, borrows bool, now, patience time.Duration) {
	w := r.running
	r.running = nil
	if w == nil {
		r.admitted++
		w = &waiter{request: req, since: now - req.Blocking.Elapsed, number: r.admitted, borrows: borrows}
		heap.Push(&r.timetable, w)
		for _, want := range wants {
			r.lineFor(lineID{req.Slot, want}).add(w)
		}
	}
	for _, l := range w.lines {
		l.calm()
	}
	w.until = now + patience
	r.postpone(w, now)
}

func (r *waitingRoom) lineFor(id lineID) *line {
	if r.lines == nil {
		r.lines, r.byKey = map[lineID]*line{}, map[string]*keyLines{}
	}
	l := r.lines[id]
	if l == nil {
		ofKey := cmp.Or(r.byKey[id.Key], new(keyLines))
		l = &line{lineID: id, ofKey: ofKey, index: len(ofKey.all)}
		r.lines[id], r.byKey[id.Key], ofKey.all = l, ofKey, append(ofKey.all, l)
	}
	return l
}

func (l *line) add(w *waiter) {
	if at, twice := slices.BinarySearchFunc(l.waiters, w, byAge); !twice {
		l.waiters, w.lines = slices.Insert(l.waiters, at, w), append(w.lines, l)
		l.ofKey.borrowers += int(wire.Bit(w.borrows))
	}
}

// remove moves up those that are before the waiter, since there are usually none.
func (l *line) remove(w *waiter) {
	at, _ := slices.BinarySearchFunc(l.waiters, w, byAge)
	copy(l.waiters[1:], l.waiters[:at])
	l.waiters[0], l.waiters = nil, l.waiters[1:]
	l.ofKey.borrowers -= int(wire.Bit(w.borrows))
}

// dropRunning forgets the waiter that has been run, unless it has blocked again.
func (r *waitingRoom) dropRunning() {
	if w := r.running; w != nil {
		r.running = nil
		r.drop(w)
	}
}

func (r *waitingRoom) drop(w *waiter) {
	heap.Remove(&r.timetable, w.index)
	for _, l := range w.lines {
		l.remove(w)
		if len(l.waiters) == 0 {
			r.close(l)
		}
	}
	if r.len() == 0 {
		*r = waitingRoom{} // Maps never shrink.
	}
}

func (r *waitingRoom) close(l *line) {
	l.stirred = false
	delete(r.lines, l.lineID)
	ofKey := l.ofKey.all
	last := len(ofKey) - 1
	if last == 0 {
		delete(r.byKey, l.Key)
		return
	}
	ofKey[l.index], ofKey[last].index = ofKey[last], l.index
	l.ofKey.all = slices.Delete(ofKey, last, last+1)
}

// stir notes that a key has changed.
func (r *waitingRoom) stir(key []byte) {
	if ofKey := r.byKey[string(key)]; ofKey != nil && !ofKey.stirred {
		ofKey.stirred = true
		r.stirLines(ofKey.all)
	}
}

// stirLine is for a change that concerns only one line, which may not exist.
func (r *waitingRoom) stirLine(id lineID) {
	if l := r.lines[id]; l != nil {
		r.stirLines([]*line{l})
	}
}

func (r *waitingRoom) awaits(key []byte) bool { return r.byKey[string(key)] != nil }

func (r *waitingRoom) hasBorrowerAt(key []byte) bool {
	return r.awaits(key) && r.byKey[string(key)].borrowers > 0
}

func (r *waitingRoom) stirAll() {
	for _, w := range r.timetable {
		r.stirLines(w.lines[:1])
	}
}

func (r *waitingRoom) stirLines(lines []*line) {
	for _, l := range lines {
		if !l.stirred {
			l.stirred, r.stirred = true, append(r.stirred, l)
		}
	}
}

// nextStirred returns the next waiter that may find something, or nil. The lines of a claimed key are stirred again when the claim ends.
func (r *waitingRoom) nextStirred(claimed func(key string) bool) *waiter {
	for ; len(r.stirred) > 0; r.stirred = r.stirred[1:] {
		if l := r.stirred[0]; l.stirred && claimed(l.Key) {
			l.calm()
		} else if l.stirred {
			return l.waiters[0]
		}
	}
	return nil
}

// nextDue returns a waiter that is to be looked at, or nil.
func (r *waitingRoom) nextDue(now time.Duration) *waiter {
	if r.len() == 0 || r.timetable[0].lookAt > now {
		return nil
	}
	return r.timetable[0]
}

func (r *waitingRoom) postpone(w *waiter, now time.Duration) {
	r.lookAgain(w, min(w.until, now+lookEvery))
}

func (r *waitingRoom) lookAgain(w *waiter, at time.Duration) {
	w.lookAt = at
	heap.Fix(&r.timetable, w.index)
}

func (r *waitingRoom) oldestFirst() []*waiter {
	return slices.SortedFunc(slices.Values(r.timetable), byAge)
}

// A timetable is a heap of waiters, by lookAt.
type timetable []*waiter

func (t timetable) Len() int           { return len(t) }
func (t timetable) Less(i, j int) bool { return t[i].lookAt < t[j].lookAt }

func (t timetable) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].index, t[j].index = i, j
}

func (t *timetable) Push(x any) {
	w := x.(*waiter)
	w.index, *t = len(*t), append(*t, w)
}

func (t *timetable) Pop() any {
	last := len(*t) - 1
	w := (*t)[last]
	*t = slices.Delete(*t, last, last+1)
	return w
}
