package search

import (
	"container/list"
	"context"
	"math/rand/v2"
)

// A stock is a count that goes up and down by one, so an order of its operations is a walk on a line.
// Going depth first, a wrong turn there shows only hundreds of operations later. But a detour that
// ends where it began disturbs nothing, so it can be put into the walk afterwards. So this walk
// never goes back: it moves only when a deadline comes, and prefers a detour in the past.
//
// It can only find an order. Each gap in it takes an unanswered write, and it fails if those run out.
type stock struct {
	*state
	random *rand.Rand
	chance int

	steps map[step][]int32 // the answered writes that are left, by call
	spare [2][]int32       // the unanswered ones, down and up, by call

	path  *list.List // of operations; the last element is the present
	at    int64
	now   int64
	lefts map[int64]departure // the latest from each count
	taken []bool
}

const (
	youthSteps  = 500
	distanceMax = 1 << 10
	countMax    = 1 << 61 // so that no difference overflows
)

// A step is from a count to the next above or below.
type step struct{ from, by int64 }

type departure struct {
	*list.Element
	at int64
}

// newStock returns nil if the problem is not of that kind.
func newStock(s *state, seed uint64) *stock {
	if len(s.keys) != 1 || s.keys[0].leased || s.keys[0].extended || s.keys[0].initial.Any {
		return nil
	}
	w := &stock{
		state: s, random: rand.New(rand.NewPCG(seed, 0)), chance: 3 * int(seed%16), steps: map[step][]int32{},
		path: list.New(), lefts: map[int64]departure{}, taken: make([]bool, len(s.ops)),
	}
	w.path.PushBack(int32(none))
	for _, id := range s.sorted(func(o *op) int64 { return o.lo }) {
		o := &s.ops[id]
		c := &s.cells[o.first]
		next, isStep := w.stepOf(c)
		switch {
		case o.repeats || !w.within(c.want) || c.effect == put && !w.within(c.put):
			return nil
		case o.id == none && s.values[c.put].numeric:
			w.at, w.taken[id] = s.values[c.put].number, true
			w.path.PushFront(id)
		case c.effect == add && c.test == anything && !o.required && abs(s.operands[c.put].by) == 1:
			way := side(s.operands[c.put].by)
			w.spare[way] = append(w.spare[way], id)
		case isStep:
			w.steps[next] = append(w.steps[next], id)
		case o.writes || c.test != is:
			return nil
		}
	}
	return w
}

func (w *stock) within(v int32) bool { return v == none || w.values[v].number/countMax == 0 }

func abs(n int64) int64 { return max(n, -n) }

func side(by int64) int { return int(by+1) / 2 }

func (w *stock) stepOf(c *cell) (step, bool) {
	if c.effect != put || c.want == none || c.test == isNot || !w.values[c.want].numeric || !w.values[c.put].numeric {
		return step{}, false
	}
	from := w.values[c.want].number
	by := w.values[c.put].number - from
	return step{from, by}, abs(by) == 1
}

// walk returns the writes in order, or nil.
func (w *stock) walk(ctx context.Context) (order []move) {
	for i, id := range w.byReturn {
		o := &w.ops[id]
		w.now = o.hi
		// Another write with the same deadline may be taken first.
		for again := o.required && !w.taken[id]; again; again = o.writes && !w.taken[id] {
			if !w.meet(id) || i%1024 == 0 && ctx.Err() != nil {
				return nil
			}
		}
	}
	for e := w.path.Front(); e != w.path.Back(); e = e.Next() {
		order = append(order, move{apply, e.Value.(int32)})
	}
	return order
}

// meet makes the walk pass where an operation needs it to.
func (w *stock) meet(id int32) bool {
	o := &w.ops[id]
	c := &w.cells[o.first]
	target := w.values[c.want].number
	own, writes := w.stepOf(c)
	left, visited := w.lefts[target]
	switch {
	case writes && abs(own.from+own.by-w.at) > abs(own.from-w.at):
		target += own.by
	case writes:
	case !w.values[c.want].numeric, visited && left.at >= o.lo:
		return true
	case target == w.at && w.path.Len() == 1: // the key is still absent, which is not 0
		way := int64(1)
		if w.toll(0, -1, w.now)+w.toll(-1, 0, w.now) < w.toll(0, 1, w.now)+w.toll(1, 0, w.now) {
			way = -1
		}
		return w.cross(w.path.Back(), w.now, step{0, way}, true) && w.meet(id)
	case target == w.at:
		return true
	}

	way := (target - w.at) / abs(target-w.at)
	if abs(target-w.at) > distanceMax {
		return false
	}
	best, least := w.at, w.toll(w.at, target, w.now)
	for from := w.at + way; from != target; from += way {
		left, visited := w.lefts[from]
		if !visited || left.at < o.lo {
			break
		}
		if toll := w.toll(from, target, left.at) + w.toll(target, from, left.at); toll <= least {
			best, least = from, toll
		}
	}
	if best != w.at {
		left := w.lefts[best]
		return w.travel(left, best, target, false) && w.travel(left, target, best, false)
	}
	now := departure{w.path.Back(), w.now}
	return w.travel(now, w.at, target, true) && (w.taken[id] || !writes || w.travel(now, target, target-way, true))
}

// toll is what going from one count to another at some time uses up. A step that no answered write
// can take is dear. Chance lets each walk fail in another place. That is mostly near the start,
// before there are unanswered writes to spare, and later it would only waste them.
func (w *stock) toll(from, to, at int64) (toll int) {
	for way := (to - from) / abs(to-from); from != to; from += way {
		if toll++; w.choose(step{from, way}, at) < 0 {
			toll += 10
		}
	}
	return toll + w.random.IntN(1+w.chance*youthSteps/(youthSteps+w.path.Len()))
}

// choose returns the place in its list of the write with the earliest deadline that can take a step, or -1.
func (w *stock) choose(s step, at int64) int {
	best, ops := -1, w.steps[s]
	for i := 0; i < len(ops) && w.ops[ops[i]].lo <= at; i++ {
		if hi := w.ops[ops[i]].hi; hi >= at && (best < 0 || hi < w.ops[ops[best]].hi) {
			best = i
		}
	}
	return best
}

func (w *stock) travel(before departure, from, to int64, present bool) bool {
	for way := (to - from) / abs(to-from); from != to; from += way {
		if !w.cross(before.Element, before.at, step{from, way}, present) {
			return false
		}
	}
	return true
}

// cross puts one step into the path.
func (w *stock) cross(before *list.Element, at int64, s step, present bool) bool {
	var id int32
	spare := &w.spare[side(s.by)]
	for len(*spare) > 0 && w.ops[(*spare)[0]].hi < w.now {
		*spare = (*spare)[1:]
	}
	if i := w.choose(s, at); i >= 0 {
		ops := w.steps[s]
		id = ops[i]
		copy(ops[1:], ops[:i])
		w.steps[s] = ops[1:]
	} else if len(*spare) > 0 && w.ops[(*spare)[0]].lo <= at {
		id, *spare = (*spare)[0], (*spare)[1:]
	} else {
		return false
	}
	first := w.path.Len() == 1
	e := w.path.InsertBefore(id, before)
	if left, visited := w.lefts[s.from]; !first && (!visited || left.at < at || present) {
		w.lefts[s.from] = departure{e, at}
	}
	if w.taken[id] = true; present {
		w.at += s.by
	}
	return true
}
