package lib

import "github.com/harrowgate/tappet/internal/script/lua"

// A sorter is a quicksort around the median of three. It compares the same pairs as C's, so that ties end in the same order as in Redis.
// It goes through the table for each value, since the script's function may change that.
type sorter struct {
	*lua.Machine
	t      *lua.Table
	before lua.Value // This is the script's function, or nil.
}

func sortList(c lua.Call) lua.Value {
	s := sorter{c.Machine, c.Table(0), c.Arg(1)}
	if !s.before.IsNil() {
		c.Function(1)
	}
	s.sort(1, s.t.Len())
	return c.Return()
}

func (s *sorter) less(a, b lua.Value) bool {
	if s.before.IsNil() {
		s.Spend(4)
		return s.Less(a, b)
	}
	return s.Apply(s.before, a, b).IsTrue()
}

func (s *sorter) swap(i, j int) {
	a, b := s.t.At(i), s.t.At(j)
	s.SetAt(s.t, i, b)
	s.SetAt(s.t, j, a)
}

// order swaps the values at two positions if the later is less, and reports whether it has.
func (s *sorter) order(i, j int) (swapped bool) {
	if swapped = s.less(s.t.At(j), s.t.At(i)); swapped {
		s.swap(i, j)
	}
	return swapped
}

// sort calls itself only for the smaller part, which bounds its depth.
func (s *sorter) sort(low, high int) {
	for low < high {
		if s.order(low, high); high-low == 1 {
			return
		}
		middle := (low + high) / 2
		if !s.order(low, middle) {
			s.order(middle, high)
		}
		if high-low == 2 {
			return
		}
		if pivot := s.partition(low, middle, high); pivot-low < high-pivot {
			s.sort(low, pivot-1)
			low = pivot + 1
		} else {
			s.sort(pivot+1, high)
			high = pivot - 1
		}
	}
}

// partition puts the middle value in its final position, and returns that. The values at the two ends stop the searches, unless the order is faulty.
func (s *sorter) partition(low, middle, high int) int {
	pivot := s.t.At(middle)
	s.Push(pivot)
	s.swap(middle, high-1)
	for i, j := low, high-1; ; s.swap(i, j) {
		for i++; s.less(s.t.At(i), pivot); i++ {
			s.check(i <= high)
		}
		for j--; s.less(pivot, s.t.At(j)); j-- {
			s.check(j >= low)
		}
		if j < i {
			s.Pop()
			s.swap(high-1, i)
			return i
		}
	}
}

func (s *sorter) check(withinRange bool) {
	if !withinRange {
		s.Fail("invalid order function for sorting")
	}
}
