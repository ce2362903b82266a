package kv

// A timer is what a schedule needs of each of its items.
type timer struct {
	soonest int64 // Nothing in the item expires before this.
	place   int   // The item's index in its schedule.
}

func (t *timer) scheduled() *timer { return t }

// A schedule is a heap of tables or pages, the one with the soonest expiry on top. Scheduling those
// instead of keys costs no memory for each key, and leaves nothing behind when an expiry is replaced.
type schedule[T interface{ scheduled() *timer }] []T

// soonest returns a time before which nothing expires.
func (s schedule[T]) soonest() int64 {
	if len(s) == 0 {
		return Never
	}
	return s[0].scheduled().soonest
}

// sum adds up a count over the items that are due by the given time, in the subtree at i.
func (s schedule[T]) sum(i int, by int64, count func(T) int) int {
	if i >= len(s) || s[i].scheduled().soonest > by {
		return 0
	}
	return count(s[i]) + s.sum(2*i+1, by, count) + s.sum(2*i+2, by, count)
}

func (s schedule[T]) Len() int           { return len(s) }
func (s schedule[T]) Less(i, j int) bool { return s[i].scheduled().soonest < s[j].scheduled().soonest }

func (s schedule[T]) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].scheduled().place, s[j].scheduled().place = i, j
}

func (s *schedule[T]) Push(item any) {
	item.(T).scheduled().place = len(*s)
	*s = append(*s, item.(T))
}

func (s *schedule[T]) Pop() any {
	last := len(*s) - 1
	item := (*s)[last]
	clear((*s)[last:])
	*s = (*s)[:last]
	return item
}
