package search

import (
	"cmp"
	"slices"
)

// A line is all the required operations in some order that their times allow, whether or not
// their tests pass. Taking one out and putting it back elsewhere is cheap.
type line struct {
	*Problem
	entries []lineEntry
	place   []int32 // by operation: its index in entries
	seen    []int32 // by cell: the value that it finds
	weight  []int32 // by cell: what it costs for its test to fail
	failed  []int32 // cells that have come to fail since this was last cleared

	own   [lineKeysMax]int32 // by key: the cell of the operation at hand
	costs []int32
}

const lineKeysMax = 64

type lineEntry struct {
	at         int64
	keys       uint64
	op         int32
	first, end int32
}

// fitsLine reports whether there are a few keys, and only plain reads, writes and swaps of them.
func (p *Problem) fitsLine() bool {
	odd := func(c cell) bool {
		k := &p.keys[c.key]
		return k.leased || k.initial.Any || c.test > is || c.effect > put || p.ops[c.op].either
	}
	return len(p.keys) <= lineKeysMax && !slices.ContainsFunc(p.cells, odd)
}

// newLine puts each operation in the middle of its interval.
func newLine(p *Problem) *line {
	l := &line{Problem: p, place: make([]int32, len(p.ops)), seen: make([]int32, len(p.cells)), weight: slices.Repeat([]int32{1}, len(p.cells))}
	for i := range p.ops {
		o := &p.ops[i]
		if !o.required {
			continue
		}
		e := lineEntry{at: middle(o.lo, o.hi), op: int32(i), first: o.first, end: o.end}
		for _, c := range p.cellsOf(o) {
			e.keys |= 1 << c.key
		}
		l.entries = append(l.entries, e)
	}
	slices.SortFunc(l.entries, func(a, b lineEntry) int { return cmp.Compare(a.at, b.at) })
	for i, e := range l.entries {
		l.place[e.op] = int32(i)
		for ci := e.first; ci < e.end; ci++ {
			_, l.seen[ci] = l.writer(i, p.cells[ci].key)
		}
	}
	return l
}

func middle(a, b int64) int64 { return a + int64(uint64(b-a)/2) }

func (l *line) fails(ci int32) bool { return l.cost(ci, l.seen[ci]) > 0 }

func (l *line) cost(ci, found int32) int32 {
	if c := &l.cells[ci]; c.test == is && c.want != found {
		return l.weight[ci]
	}
	return 0
}

func (l *line) see(ci, v int32) {
	if l.seen[ci] = v; l.fails(ci) {
		l.failed = append(l.failed, ci)
	}
}

// cellOn returns the cell of entry i on key k, or none.
func (l *line) cellOn(i int, k int32) int32 {
	if e := &l.entries[i]; e.keys>>k&1 != 0 {
		for ci := e.first; ; ci++ {
			if l.cells[ci].key == k {
				return ci
			}
		}
	}
	return none
}

// writer returns the last operation before index i that wrote key k, and what it wrote.
func (l *line) writer(i int, k int32) (op, value int32) {
	for i--; i >= 0; i-- {
		if ci := l.cellOn(i, k); ci != none && l.cells[ci].effect == put {
			return l.cells[ci].op, l.cells[ci].put
		}
	}
	return none, l.keys[k].absent
}

// spread lets the operations from index i on find v in key k, as far as its next write.
func (l *line) spread(i int, k, v int32) {
	for ; i < len(l.entries); i++ {
		if ci := l.cellOn(i, k); ci != none {
			if l.see(ci, v); l.cells[ci].effect == put {
				return
			}
		}
	}
}

// relocate takes an operation out, and puts it where choose says. choose gets the cost of each place
// within its interval, give or take a constant.
func (l *line) relocate(id int32, choose func(costs []int32) int) {
	o, from := &l.ops[id], int(l.place[id])
	self := l.entries[from]
	l.entries[from].keys = 0
	var written uint64
	for ci := o.first; ci < o.end; ci++ {
		c := &l.cells[ci]
		if l.own[c.key] = ci; c.effect == put {
			written |= 1 << c.key
			l.spread(from+1, c.key, l.seen[ci])
		}
	}
	first, last := from, from+1 // it can go just before any of these
	for first > 0 && l.entries[first-1].at >= o.lo {
		first--
	}
	for last < len(l.entries) && l.entries[last].at <= o.hi {
		last++
	}
	l.costs = slices.Grow(l.costs[:0], last-first+1)[:last-first+1]
	clear(l.costs)
	l.addCostsToOthers(written, first, last)
	l.addOwnCosts(self, first, last)

	to := first + choose(l.costs)
	if to > from {
		to--
		copy(l.entries[from:to], l.entries[from+1:])
	} else {
		copy(l.entries[to+1:from+1], l.entries[to:])
	}
	early, late := o.lo, o.hi
	if to > 0 {
		early = max(early, l.entries[to-1].at)
	}
	if to+1 < len(l.entries) {
		late = min(late, l.entries[to+1].at)
	}
	self.at = middle(early, late)
	l.entries[to] = self
	for i := min(from, to); i <= max(from, to); i++ {
		l.place[l.entries[i].op] = int32(i)
	}
	for ci := o.first; ci < o.end; ci++ {
		c := &l.cells[ci]
		_, v := l.writer(to, c.key)
		if l.see(ci, v); c.effect == put {
			l.spread(to+1, c.key, c.put)
		}
	}
}

// addCostsToOthers goes backwards, with what a write of each key would cost those who find it.
func (l *line) addCostsToOthers(written uint64, first, last int) {
	if written == 0 {
		return
	}
	end := last
	for open := written; open != 0 && end < len(l.entries); end++ {
		for e, ci := &l.entries[end], l.entries[end].first; e.keys&open != 0 && ci < e.end; ci++ {
			if l.cells[ci].effect == put {
				open &^= 1 << l.cells[ci].key
			}
		}
	}
	var byKey [lineKeysMax]int32
	var sum int32
	for i := end - 1; i >= first; i-- {
		for e, ci := &l.entries[i], l.entries[i].first; e.keys&written != 0 && ci < e.end; ci++ {
			c := &l.cells[ci]
			if written>>c.key&1 == 0 {
				continue
			}
			if c.effect == put {
				sum, byKey[c.key] = sum-byKey[c.key], 0
			}
			change := l.cost(ci, l.cells[l.own[c.key]].put) - l.cost(ci, l.seen[ci])
			sum, byKey[c.key] = sum+change, byKey[c.key]+change
		}
		if i <= last {
			l.costs[i-first] += sum
		}
	}
}

// addOwnCosts goes forwards, with what each key that the operation tests would hold.
func (l *line) addOwnCosts(self lineEntry, first, last int) {
	var tested uint64
	var byKey [lineKeysMax]int32
	var sum int32
	for ci := self.first; ci < self.end; ci++ {
		if c := &l.cells[ci]; c.test == is {
			_, v := l.writer(first, c.key)
			tested, byKey[c.key] = tested|1<<c.key, l.cost(ci, v)
			sum += byKey[c.key]
		}
	}
	for i := first; tested != 0; i++ {
		if l.costs[i-first] += sum; i == last {
			return
		}
		for e, ci := &l.entries[i], l.entries[i].first; e.keys&tested != 0 && ci < e.end; ci++ {
			if c := &l.cells[ci]; c.effect == put && tested>>c.key&1 != 0 {
				cost := l.cost(l.own[c.key], c.put)
				sum, byKey[c.key] = sum+cost-byKey[c.key], cost
			}
		}
	}
}
