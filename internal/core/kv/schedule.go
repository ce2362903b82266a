package kv

// A timer is what a schedule needs of each of its items.
type timer struct {
	soonest int64 // Nothing in the item expires before this.
	place   int   // The item's index in its schedule.
}

// A schedule is a heap of tables or pages, the one with the soonest expiry on top. Scheduling those
// instead of keys costs no memory for each key, and leaves nothing behind when an expiry is replaced.
type schedule[T any] []scheduled[T]

// A scheduled item has a copy of its soonest, so that comparing two reads neither.
type scheduled[T any] struct {
	soonest int64
	timer   *timer
	item    T
}

// soonest returns a time before which nothing expires.
func (s schedule[T]) soonest() int64 {
	if len(s) == 0 {
		return Never
	}
	return s[0].soonest
}

// sum adds up a count over the items that are due by the given time, in the subtree at i.
func (s schedule[T]) sum(i int, by int64, count func(T) int) int {
	if i >= len(s) || s[i].soonest > by {
		return 0
	}
	return count(s[i].item) + s.sum(2*i+1, by, count) + s.sum(2*i+2, by, count)
}

func (s *schedule[T]) add(item T, t *timer) {
	t.place, *s = len(*s), append(*s, scheduled[T]{timer: t, item: item})
	s.fix(t)
}

func (s *schedule[T]) remove(t *timer) {
	all, last := *s, len(*s)-1
	moved := all[last]
	all[last], *s = scheduled[T]{}, all[:last]
	if moved.timer != t {
		all[t.place], moved.timer.place = moved, t.place
		s.fix(moved.timer)
	}
}

// fix follows a change to an item's soonest.
func (s schedule[T]) fix(t *timer) {
	i, moving := t.place, s[t.place]
	moving.soonest = t.soonest
	for ; i > 0 && moving.soonest < s[(i-1)/2].soonest; i = (i - 1) / 2 {
		s.set(i, s[(i-1)/2])
	}
	for child := 2*i + 1; child < len(s); child = 2*i + 1 {
		if child+1 < len(s) && s[child+1].soonest < s[child].soonest {
			child++
		}
		if s[child].soonest >= moving.soonest {
			break
		}
		s.set(i, s[child])
		i = child
	}
	s.set(i, moving)
}

func (s schedule[T]) set(i int, to scheduled[T]) { s[i], to.timer.place = to, i }
