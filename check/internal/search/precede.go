package search

import (
	"cmp"
	"context"
	"slices"
)

// A precedence works out which required operations come before which, from what they found.
//
// Narrowing knows only times. But a read of two keys orders writes that no clock tells apart, and
// each such order gives more: whatever else touches a key comes before a value's only writer, or
// after all who found that value.
type precedence struct {
	*Problem
	rank     []int32   // by operation: roughly in order of time
	after    [][]int32 // by operation: the edges from it
	reach    []band    // by operation: what they lead to
	pinning  [][]int32 // by key: cells of required operations, by call
	readers  [][]int32 // by value: the required operations that find it
	progress bool
}

// A band is a set of operations whose ranks are near a given one.
type band [bandWords]uint64

const (
	bandWords           = 12
	precedenceRoundsMax = 4
)

func bandStart(rank int32) int32 { return rank/64 - bandWords/2 }

// narrowByPrecedence shortens intervals further than narrow, at ten times the cost.
func (p *Problem) narrowByPrecedence(ctx context.Context) {
	g := &precedence{
		Problem: p, rank: make([]int32, len(p.ops)), after: make([][]int32, len(p.ops)), reach: make([]band, len(p.ops)),
		pinning: make([][]int32, len(p.keys)), readers: make([][]int32, len(p.values)),
	}
	findsWritten := p.findsWritten()
	byCall := p.sorted(func(o *op) int64 { return o.lo })
	for rank, id := range byCall {
		g.rank[id] = int32(rank)
	}
	for _, id := range byCall {
		for o, ci := &p.ops[id], p.ops[id].first; o.required && !o.either && ci < o.end; ci++ {
			c := &p.cells[ci]
			traced := findsWritten(c) && p.values[c.want].writers == 1
			if traced {
				g.readers[c.want] = append(g.readers[c.want], id)
				g.link(p.cells[p.values[c.want].writer].op, id)
			}
			if c.changes() || c.pins() && !traced { // the writer stands for its readers
				g.pinning[c.key] = append(g.pinning[c.key], ci)
			}
		}
	}
	for round := 0; g.progress && round < precedenceRoundsMax && p.contradiction == nil && ctx.Err() == nil; round++ {
		g.close()
		g.progress = false
		for k := range g.pinning {
			g.separate(int32(k))
			g.explainAbsences(int32(k))
		}
	}
	g.close()
}

func (g *precedence) precedes(a, b int32) bool {
	if g.ops[a].hi < g.ops[b].lo {
		return true
	}
	word := g.rank[b]/64 - bandStart(g.rank[a])
	return word >= 0 && word < bandWords && g.reach[a][word]>>(g.rank[b]%64)&1 != 0
}

func (g *precedence) link(a, b int32) {
	if a == b || g.precedes(a, b) || slices.Contains(g.after[a], b) {
		return
	}
	g.after[a], g.progress = append(g.after[a], b), true
	g.include(a, b)
}

// include notes that a reaches b, and all that b does.
func (g *precedence) include(a, b int32) {
	from, to := &g.reach[b], &g.reach[a]
	shift := bandStart(g.rank[b]) - bandStart(g.rank[a])
	for word := max(-shift, 0); word < min(bandWords, bandWords-shift); word++ {
		to[word+shift] |= from[word]
	}
	if word := shift + bandWords/2; word >= 0 && word < bandWords {
		to[word] |= 1 << (g.rank[b] % 64)
	}
}

// close carries times and reach along the edges, and finds any cycle.
func (g *precedence) close() {
	waits := make([]int32, len(g.ops))
	for _, list := range g.after {
		for _, b := range list {
			waits[b]++
		}
	}
	order := make([]int32, 0, len(g.ops))
	for id := range int32(len(g.ops)) {
		if waits[id] == 0 {
			order = append(order, id)
		}
	}
	for i := 0; i < len(order); i++ {
		for _, b := range g.after[order[i]] {
			g.confine(&g.cells[g.ops[b].first], g.ops[order[i]].lo, forever)
			if waits[b]--; waits[b] == 0 {
				order = append(order, b)
			}
		}
	}
	if len(order) < len(g.ops) {
		first := &g.ops[slices.IndexFunc(waits, func(n int32) bool { return n > 0 })]
		g.contradict(first.lo, first.hi, g.cellsOf(first)...)
	}
	for _, a := range slices.Backward(order) {
		for _, b := range g.after[a] {
			g.confine(&g.cells[g.ops[a].first], dawn, g.ops[b].hi)
			g.include(a, b)
		}
		g.after[a] = slices.DeleteFunc(g.after[a], func(b int32) bool { return g.ops[a].hi < g.ops[b].lo })
	}
}

// overlapping sorts cells and spans by their starts, and visits each pair of them that overlaps.
func (g *precedence) overlapping(cells []int32, spans []span, visit func(s span, c *cell)) {
	slices.SortFunc(cells, func(a, b int32) int { return cmp.Compare(g.ops[g.cells[a].op].lo, g.ops[g.cells[b].op].lo) })
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.lo, b.lo) })
	var open []int32
	for _, s := range spans {
		open = slices.DeleteFunc(open, func(ci int32) bool { return g.ops[g.cells[ci].op].hi < s.lo })
		for ; len(cells) > 0 && g.ops[g.cells[cells[0]].op].lo <= s.hi; cells = cells[1:] {
			open = append(open, cells[0])
		}
		for _, ci := range open {
			if c := &g.cells[ci]; g.ops[c.op].lo <= s.hi && g.ops[c.op].hi >= s.lo {
				visit(s, c)
			}
		}
	}
}

// A span is a time that belongs to a cell.
type span struct {
	lo, hi int64
	cell   *cell
}

// separate keeps other operations out from between a value's only writer and its readers.
func (g *precedence) separate(k int32) {
	var spans []span
	for _, ci := range g.pinning[k] {
		if c := &g.cells[ci]; c.effect == put && c.changes() && len(g.readers[c.put]) > 0 {
			s := span{g.ops[c.op].lo, dawn, c}
			for _, r := range g.readers[c.put] {
				s.hi = max(s.hi, g.ops[r].hi)
			}
			spans = append(spans, s)
		}
	}
	g.overlapping(g.pinning[k], spans, func(s span, other *cell) {
		writer, readers := s.cell.op, g.readers[s.cell.put]
		switch {
		case other == s.cell || other.test == is && other.want == s.cell.put && !other.changes():
		case g.precedes(other.op, writer):
		case g.precedes(writer, other.op):
			for _, r := range readers {
				g.link(r, other.op)
			}
		case slices.ContainsFunc(readers, func(r int32) bool { return g.precedes(other.op, r) }):
			g.link(other.op, writer)
		}
	})
}

// explainAbsences finds the delete that a read of nothing follows, where only one can be it.
func (g *precedence) explainAbsences(k int32) {
	key := &g.keys[k]
	var deletes, sets []int32
	var spans []span
	for _, ci := range g.pinning[k] {
		switch c := &g.cells[ci]; {
		case c.effect == put && c.put == key.absent:
			deletes = append(deletes, c.op)
		case c.changes() || c.want != key.absent:
			sets = append(sets, c.op)
		default:
			spans = append(spans, span{g.ops[c.op].lo, g.ops[c.op].hi, c})
		}
	}
	if int(g.values[key.absent].writers) != len(deletes) {
		return
	}
	var openSets, openDeletes, near, candidates []int32
	floor := int64(dawn) // the key was present at some time from this on
	for _, s := range spans {
		r := s.cell.op
		for ; len(sets) > 0 && g.ops[sets[0]].lo <= s.hi; sets = sets[1:] {
			openSets = append(openSets, sets[0])
		}
		for ; len(deletes) > 0 && g.ops[deletes[0]].lo <= s.hi; deletes = deletes[1:] {
			openDeletes = append(openDeletes, deletes[0])
		}
		for _, x := range openSets {
			if g.ops[x].hi < s.lo {
				floor = max(floor, g.ops[x].lo)
			}
		}
		over := func(x int32) bool { return g.ops[x].hi < floor }
		openSets, openDeletes = slices.DeleteFunc(openSets, over), slices.DeleteFunc(openDeletes, over)
		near, candidates = near[:0], candidates[:0]
		for _, x := range openSets {
			if g.precedes(x, r) {
				near = append(near, x)
			}
		}
		for _, d := range openDeletes {
			if len(candidates) < 2 && !g.precedes(r, d) && !slices.ContainsFunc(near, func(x int32) bool { return g.precedes(d, x) }) {
				candidates = append(candidates, d)
			}
		}
		if len(near) == 0 || len(candidates) > 1 {
			continue
		}
		if len(candidates) == 0 {
			g.contradict(s.lo, s.hi, *s.cell)
			return
		}
		d := candidates[0]
		g.link(d, r)
		for _, x := range openSets {
			if g.precedes(x, r) {
				g.link(x, d)
			} else if g.precedes(d, x) {
				g.link(r, x)
			}
		}
	}
}
