package kv

// A schedule is a heap of a table's pages, the one with the soonest expiry on top. Scheduling pages
// instead of keys costs no memory for each key, and leaves nothing behind when an expiry is replaced.
type schedule []*page

// soonest returns a time before which nothing expires.
func (s schedule) soonest() int64 {
	if len(s) == 0 {
		return Never
	}
	return s[0].soonest
}

// expired counts the records that expire by the given time, in the subtree at i.
func (s schedule) expired(i int, by int64) (n int) {
	if i >= len(s) || s[i].soonest > by {
		return 0
	}
	for _, e := range s[i].entries {
		if e.expiry <= by {
			n++
		}
	}
	return n + s.expired(2*i+1, by) + s.expired(2*i+2, by)
}

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].soonest < s[j].soonest }

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].schedule, s[j].schedule = i, j
}

func (s *schedule) Push(p any) {
	p.(*page).schedule = len(*s)
	*s = append(*s, p.(*page))
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	p := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return p
}
