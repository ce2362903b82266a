package search

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
)

// A repair finds an order of many writes and reads of several keys, where a depth-first search is
// lost among the writes that nobody can tell apart. It starts from a line that is nearly right, and
// moves one operation at a time to where the fewest tests fail. A test that keeps failing grows
// heavier, until others give way to it. It can only find an order.
type repair struct {
	*line
	random *rand.Rand
	melts  []int32 // by operation: how often it has been in a melted stretch
	moves  int
}

const (
	mendedAtOnce   = 30  // failing tests
	weightMax      = 60  // at which the stretch around a test is melted
	meltedReach    = 100 // operations either way, the first time
	meltedGrowth   = 60
	meltedReachMax = 460
	meltSweeps     = 10
	meltHeat       = 1.2
	frozenHeat     = 0.15
)

// repaired returns the writes in order. Or else it gives up at the time of a test that it could not
// mend, once movesMax have been spent since it last got further.
func repaired(ctx context.Context, l *line, movesMax int) (order []move, stuck int64) {
	r := &repair{line: l, random: rand.New(rand.NewPCG(1, 1)), melts: make([]int32, len(l.ops))}
	var failing []int32
	listed := make([]bool, len(l.cells))
	for reached := 0; ; {
		for _, ci := range l.failed {
			if !listed[ci] && l.fails(ci) && (int(l.place[l.cells[ci].op]) < reached || reached == len(l.entries)) {
				listed[ci], failing = true, append(failing, ci)
			}
		}
		l.failed = l.failed[:0]
		switch {
		case len(failing) < mendedAtOnce && reached < len(l.entries):
			r.review(l.entries[reached : reached+1])
			reached, r.moves = reached+1, 0
		case len(failing) == 0:
			// Something may have moved past the point that had been reached.
			if r.review(l.entries); len(l.failed) == 0 {
				return r.writes(), 0
			}
		case r.moves > movesMax || ctx.Err() != nil:
			return nil, l.ops[l.cells[failing[0]].op].hi
		default:
			i := r.random.IntN(len(failing))
			if ci := failing[i]; r.mend(ci) {
				listed[ci], failing = false, slices.Delete(failing, i, i+1)
			}
		}
	}
}

func (r *repair) review(entries []lineEntry) {
	for _, e := range entries {
		for ci := e.first; ci < e.end; ci++ {
			r.see(ci, r.seen[ci])
		}
	}
}

func (r *repair) writes() (order []move) {
	for _, e := range r.entries {
		if r.ops[e.op].writes {
			order = append(order, move{apply, e.op})
		}
	}
	return order
}

// mend moves what could be to blame for a test, and then whatever is near. It reports whether the test passes.
func (r *repair) mend(ci int32) bool {
	const writersMax, bystanders, bystanderReach = 2, 6, 20
	c := &r.cells[ci]
	try := func(id int32) bool {
		if id != none && r.fails(ci) {
			r.moves++
			r.relocate(id, r.cheapest)
		}
		return !r.fails(ci)
	}
	if try(c.op) {
		return true
	}
	if wrong, _ := r.writer(int(r.place[c.op]), c.key); try(wrong) {
		return true
	}
	writers := r.writersFor(c)
	for range min(writersMax, len(writers)) {
		if try(writers[r.random.IntN(len(writers))]) {
			return true
		}
	}
	for range bystanders {
		near := r.around(c.op, bystanderReach)
		r.moves++
		r.relocate(near[r.random.IntN(len(near))].op, r.cheapest)
	}
	if r.fails(ci) {
		r.weight[ci]++
	}
	if r.weight[ci] > weightMax {
		r.melt(c.op)
	}
	return !r.fails(ci)
}

func (r *repair) around(id int32, reach int) []lineEntry {
	at := int(r.place[id])
	return r.entries[max(at-reach, 0):min(at+reach+1, len(r.entries))]
}

// writersFor returns the operations that could write what c wants, at about its time.
func (r *repair) writersFor(c *cell) (writers []int32) {
	if v := &r.values[c.want]; v.writers == 1 && r.ops[r.cells[v.writer].op].required {
		return []int32{r.cells[v.writer].op}
	}
	now := r.entries[r.place[c.op]].at
	for _, e := range r.around(c.op, 2*meltedReach) {
		writes := func(w cell) bool { return w.effect == put && w.put == c.want }
		if o := &r.ops[e.op]; e.keys>>c.key&1 != 0 && o.lo <= now && now <= o.hi && slices.ContainsFunc(r.cellsOf(o), writes) {
			writers = append(writers, e.op)
		}
	}
	return writers
}

// cheapest picks one of the places that cost least.
func (r *repair) cheapest(costs []int32) int {
	least, ties := slices.Min(costs), 0
	for _, cost := range costs {
		if cost == least {
			ties++
		}
	}
	for i, pick := 0, r.random.IntN(ties); ; i++ {
		if costs[i] != least {
			continue
		}
		if pick--; pick < 0 {
			return i
		}
	}
}

// melt forgets the weights around an operation, and anneals that stretch: costs count for little at
// first, and then for more. Each time it takes a longer one, since what is wrong may lie far away.
func (r *repair) melt(id int32) {
	const ownWeight = 5 // or the cheapest way out would be to leave this one failing
	stretch := slices.Clone(r.around(id, min(meltedReach+meltedGrowth*int(r.melts[id]), meltedReachMax)))
	for _, e := range stretch {
		r.melts[e.op]++
		for ci := e.first; ci < e.end; ci++ {
			r.weight[ci] = 1
		}
	}
	for ci := r.ops[id].first; ci < r.ops[id].end; ci++ {
		r.weight[ci] = ownWeight
	}
	for sweep := range meltSweeps {
		heat := meltHeat - (meltHeat-frozenHeat)*float64(sweep)/meltSweeps
		var odds [16]float64 // by cost above the least
		for i := range odds {
			odds[i] = math.Exp(-float64(i) / heat)
		}
		draw := func(costs []int32) (i int) {
			least, total := slices.Min(costs), 0.0
			for _, cost := range costs {
				total += odds[min(cost-least, 15)]
			}
			for left := r.random.Float64() * total; i < len(costs)-1; i++ {
				if left -= odds[min(costs[i]-least, 15)]; left <= 0 {
					break
				}
			}
			return i
		}
		for _, e := range stretch {
			r.relocate(e.op, draw)
		}
		r.moves += len(stretch)
	}
}
