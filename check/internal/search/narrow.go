package search

import (
	"cmp"
	"slices"
	"sort"
)

// narrowRoundsMax bounds the effort only: each round is sound by itself.
const narrowRoundsMax = 6

// narrow shortens intervals, and makes optional writes required, wherever every valid order agrees.
// Most faults of a store end here, as an interval that becomes empty.
func (p *Problem) narrow() {
	for range narrowRoundsMax {
		p.narrowed = false
		p.followSoleWriters()
		p.traceTenures()
		p.avoidTenures()
		p.orderCounts()
		if !p.narrowed || p.contradiction != nil {
			return
		}
	}
}

func (p *Problem) contradict(from, to int64, cells ...cell) {
	if p.contradiction == nil {
		p.contradiction = &Clue{Times: []int64{max(from, to), min(from, to)}}
		for _, c := range cells {
			p.contradiction.Keys = append(p.contradiction.Keys, p.keys[c.key].name)
		}
	}
}

// confine keeps c's operation within [lo, hi], and reports whether that is news.
func (p *Problem) confine(c *cell, lo, hi int64) bool {
	o := &p.ops[c.op]
	if lo <= o.lo && hi >= o.hi && o.required {
		return false
	}
	o.lo, o.hi, o.required = max(o.lo, lo), min(o.hi, hi), true
	if o.lo > o.hi {
		p.contradict(o.lo, o.hi, *c)
	}
	p.narrowed = true
	return true
}

// firstSights holds the earliest proofs that a key no longer has its starting value.
type firstSights struct {
	first, other int64 // other is the earliest that did not find value
	value        int32
}

func (f *firstSights) note(at int64, v int32) {
	switch {
	case at < f.first && v != f.value:
		*f = firstSights{first: at, other: f.first, value: v}
	case at < f.first:
		f.first = at
	case v != f.value:
		f.other = min(f.other, at)
	}
}

// findsWritten returns a test for whether a cell can find the value that it wants only once that has
// been written, and not as the one with which its key started.
func (p *Problem) findsWritten() func(*cell) bool {
	sights := slices.Repeat([]firstSights{{forever, forever, none}}, len(p.keys))
	for i := range p.cells {
		c := &p.cells[i]
		if o := &p.ops[c.op]; o.required && !o.either && c.changes() {
			sights[c.key].note(o.hi, none)
		} else if o.required && !o.either && c.test == is {
			sights[c.key].note(o.hi, c.want)
		}
	}
	return func(c *cell) bool {
		o, f := &p.ops[c.op], &sights[c.key]
		switch {
		case c.test != is || o.either:
			return false
		case !p.keys[c.key].initial.Any && c.want != p.keys[c.key].absent:
			return true
		case c.want == f.value:
			return o.lo > f.other
		}
		return o.lo > f.first
	}
}

// followSoleWriters uses values that only one operation writes. That write happened, before all who
// found the value; and if one of those replaced it, the others came before that one.
func (p *Problem) followSoleWriters() {
	findsWritten := p.findsWritten()
	var work []int32
	for i := range p.ops {
		for work = append(work, int32(i)); len(work) > 0 && p.contradiction == nil; {
			o := &p.ops[work[len(work)-1]]
			work = work[:len(work)-1]
			for ci := o.first; ci < o.end; ci++ {
				if c := &p.cells[ci]; o.required && findsWritten(c) && p.followWriter(ci) {
					work = append(work, p.cells[p.values[c.want].writer].op)
				}
			}
		}
	}
	for i := range p.cells {
		c := &p.cells[i]
		o, k := &p.ops[c.op], &p.keys[c.key]
		if c.test != is || !o.required || o.either {
			continue
		}
		switch v := &p.values[c.want]; {
		case v.writers == 0 && k.start != none && k.start != c.want:
			p.contradict(o.lo, o.hi, *c)
		case v.writers == 0:
			k.start = c.want
		case v.consumer != none && findsWritten(c):
			consumer := &p.cells[v.consumer]
			p.confine(c, dawn, p.ops[consumer.op].hi)
			p.confine(consumer, o.lo, forever)
		}
	}
}

// followWriter reports whether it learned something of the writer of what cell ci found.
func (p *Problem) followWriter(ci int32) bool {
	c := &p.cells[ci]
	o, v := &p.ops[c.op], &p.values[c.want]
	if v.writers == 0 {
		p.contradict(o.lo, o.hi, *c)
	}
	if v.writers != 1 {
		return false
	}
	writer := &p.cells[v.writer]
	p.confine(c, p.ops[writer.op].lo, forever)
	v.until = max(v.until, o.lo)
	if c.changes() {
		if v.consumer != none && v.consumer != ci {
			p.contradict(o.lo, p.ops[p.cells[v.consumer].op].hi, *c)
		}
		v.consumer = ci
	}
	return p.confine(writer, dawn, o.hi)
}

// traceTenures joins values into tenures: a hold and its confirmation, say. Nothing else can be
// in the key from a tenure's first write until its last reader has been called.
func (p *Problem) traceTenures() {
	successor := func(v int32) int32 {
		if ci := p.values[v].consumer; ci != none && p.cells[ci].effect == put && p.values[p.cells[ci].put].writers == 1 {
			return p.cells[ci].put
		}
		return none
	}
	follows := make([]bool, len(p.values))
	for v := range p.values {
		if next := successor(int32(v)); next != none {
			follows[next] = true
		}
	}
	var run []int32
	for first := range p.values {
		if follows[first] || successor(int32(first)) == none {
			continue
		}
		run = run[:0]
		for v := int32(first); v != none; v = successor(v) {
			run = append(run, v)
		}
		until := p.heldUntil(&p.cells[p.values[run[len(run)-1]].writer])
		for _, v := range slices.Backward(run) {
			until = max(until, p.values[v].until)
			p.values[v].until, p.values[v].tenure = until, int32(first)
		}
	}
}

// heldUntil returns the earliest time at which the tenure of what c puts could end.
func (p *Problem) heldUntil(c *cell) int64 {
	o, k, v := &p.ops[c.op], &p.keys[c.key], &p.values[c.put]
	exit := min(v.exit, k.exit)
	if c.lease == grantLease {
		exit = min(exit, o.ripe)
	} else if c.lease == keepLease && k.leased {
		exit = dawn
	}
	return max(v.until, exit)
}

// fits reports whether a cell that pins its key can take effect within a tenure.
func (p *Problem) fits(c *cell, tenure int32) bool {
	return c.test == is && p.values[c.want].tenure == tenure
}

// A zone is an open interval in which a key was certainly within one tenure.
type zone struct {
	from, until int64
	tenure      int32
}

// avoidTenures moves operations out of the zones in which they do not fit.
func (p *Problem) avoidTenures() {
	zones := make([][]zone, len(p.keys))
	for i := range p.cells {
		c := &p.cells[i]
		if o := &p.ops[c.op]; o.required && c.effect == put && c.changes() {
			if until := p.heldUntil(c); o.hi < until {
				zones[c.key] = append(zones[c.key], zone{o.hi, until, p.values[c.put].tenure})
			}
		}
	}
	for k := range zones {
		zones[k] = p.mergeZones(int32(k), zones[k])
	}
	for i := range p.cells {
		c := &p.cells[i]
		o, zones := &p.ops[c.op], zones[c.key]
		if !o.required || o.either || !c.pins() {
			continue
		}
		next := sort.Search(len(zones), func(z int) bool { return zones[z].until > o.lo })
		for ; next < len(zones) && zones[next].from < o.hi; next++ {
			switch z := zones[next]; {
			case p.fits(c, z.tenure):
			case z.from < o.lo:
				p.confine(c, z.until, forever)
			case o.hi < z.until:
				p.confine(c, dawn, z.from)
			}
		}
	}
}

func (p *Problem) mergeZones(k int32, zones []zone) []zone {
	slices.SortFunc(zones, func(a, b zone) int { return cmp.Compare(a.from, b.from) })
	merged := zones[:0]
	for _, z := range zones {
		if len(merged) == 0 || merged[len(merged)-1].until <= z.from {
			merged = append(merged, z)
		} else if last := &merged[len(merged)-1]; last.tenure == z.tenure {
			last.until = max(last.until, z.until)
		} else {
			p.contradict(z.from, min(last.until, forever-1), cell{key: k})
		}
	}
	return merged
}

// orderCounts uses keys that only rise: whoever found a smaller number came first.
func (p *Problem) orderCounts() {
	var finders []*cell
	for i := range p.cells {
		c := &p.cells[i]
		if o := &p.ops[c.op]; o.required && !o.either && c.test == is && p.values[c.want].numeric && p.keys[c.key].rises() {
			finders = append(finders, c)
		}
	}
	// An increment finds one number and leaves the next, so it comes after that number's readers.
	rank := func(a, b *cell) int {
		if a.want == b.want {
			return cmp.Compare(a.effect, b.effect)
		}
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(p.values[a.want].number, p.values[b.want].number))
	}
	slices.SortFunc(finders, rank)
	for i, c := range finders {
		k := &p.keys[c.key]
		if i == 0 || finders[i-1].key != c.key {
			k.counts = k.counts[:0] // those of the last round
		} else if before := finders[i-1]; before.effect == put && p.values[c.want].number < p.values[before.put].number {
			// That increment leaves this number behind, so neither can come after the other.
			a, b := &p.ops[before.op], &p.ops[c.op]
			p.contradict(min(a.hi, b.hi), max(a.lo, b.lo), *c)
		}
		if k.added {
			k.counts = append(k.counts, p.values[c.want].number)
		}
	}
	sweep := func(start int64, cells func(func(int, *cell) bool), apply func(c *cell, bound, next int64) int64) {
		var previous *cell
		bound, next := start, start
		for _, c := range cells {
			if previous == nil || previous.key != c.key {
				bound, next = start, start
			} else if rank(previous, c) != 0 {
				bound = next
			}
			next, previous = apply(c, bound, next), c
		}
	}
	sweep(dawn, slices.All(finders), func(c *cell, lo, next int64) int64 {
		p.confine(c, lo, forever)
		return max(next, p.ops[c.op].lo)
	})
	sweep(forever, slices.Backward(finders), func(c *cell, hi, next int64) int64 {
		p.confine(c, dawn, hi)
		return min(next, p.ops[c.op].hi)
	})
}
