package search

import (
	"cmp"
	"slices"
	"sort"
)

// A move is one step of an order.
type move struct {
	kind moveKind
	id   int32
}

type moveKind uint8

const (
	noMove moveKind = iota
	apply           // operation id takes effect
	skip            // optional operation id runs out of time
	expire          // key id vanishes, with every key on the same lease
	choose          // value id is what its key started with
)

// A slot is what a key holds. Its lease is the operation that set its expiry, none, or ripeLease.
type slot struct{ value, lease int32 }

// ripeLease stands for any lease that covers one key and may end at once.
const ripeLease = -2

type change struct {
	key int32
	was slot
}

// A position is all that is needed to return to an earlier state.
type position struct {
	hash           hash  // of the slots, and of which required operations are done
	moves, changes int32 // lengths
	called         int32 // operations in byCall that have been looked at
	goal           int32 // the first operation in byReturn that is not done
}

// state is a partial order of a Problem's operations, and what it leaves in the keys.
//
// The goal is the operation that is not done and has the earliest deadline. That deadline is the
// horizon: exactly the operations called by then can come next.
type state struct {
	*Problem
	position
	byCall   []int32 // required operations that only read
	byReturn []int32 // operations with a deadline

	slots     []slot
	done      []bool
	moveLog   []move
	changeLog []change
	tried     walk // the reads that the latest move has tried, since a wide one is in many lists

	// Required cells that are not done, by call, in one list for each value that they want.
	// Those that accept several values are in the list of their key's unchosen value.
	waiting rings
	// The same for optional cells, done or not.
	optional map[int32][]int32
	// Required cells that pin their key and are not done, by deadline, in one list for each key.
	pinned rings
}

func newState(p *Problem) *state {
	s := &state{
		Problem:  p,
		tried:    newWalk(p),
		slots:    make([]slot, len(p.keys)),
		done:     make([]bool, len(p.ops)),
		moveLog:  make([]move, 0, len(p.ops)),
		waiting:  newRings(len(p.cells), len(p.values)),
		optional: map[int32][]int32{},
		pinned:   newRings(len(p.cells), len(p.keys)),
	}
	for i, k := range p.keys {
		s.slots[i] = slot{k.absent, none}
		if k.initial.Any {
			s.slots[i].value = k.unchosen()
		}
	}
	for _, i := range p.sorted(func(o *op) int64 { return o.lo }) {
		o := &p.ops[i]
		if !o.writes {
			s.byCall = append(s.byCall, i)
		}
		for ci := o.first; ci < o.end; ci++ {
			c := &p.cells[ci]
			if !o.required {
				s.optional[s.listOf(c)] = append(s.optional[s.listOf(c)], ci)
				continue
			}
			s.waiting.push(s.listOf(c), ci)
			if c.test == is && !o.either {
				p.values[c.want].needs++
			}
		}
	}
	s.byReturn = p.sorted(func(o *op) int64 { return o.hi })
	for _, i := range s.byReturn {
		o := &p.ops[i]
		for ci := o.first; ci < o.end; ci++ {
			if c := &p.cells[ci]; o.required && !o.either && c.pins() {
				s.pinned.push(c.key, ci)
			}
		}
	}
	s.advance()
	return s
}

// sorted returns the operations that matter and have the given time, in order of it.
func (p *Problem) sorted(time func(*op) int64) []int32 {
	type timed struct {
		at int64
		op int32
	}
	list := make([]timed, 0, len(p.ops))
	for i := range p.ops {
		if o := &p.ops[i]; (o.required || o.writes) && time(o) != forever {
			list = append(list, timed{time(o), int32(i)})
		}
	}
	slices.SortFunc(list, func(a, b timed) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return int(a.op - b.op)
	})
	ops := make([]int32, len(list))
	for i, t := range list {
		ops[i] = t.op
	}
	return ops
}

func (s *state) listOf(c *cell) int32 {
	if c.test == is {
		return c.want
	}
	return s.keys[c.key].unchosen()
}

// listsAt returns the lists of the cells that key k's present value could satisfy.
func (s *state) listsAt(k int32) [2]int32 { return [2]int32{s.slots[k].value, s.keys[k].unchosen()} }

func (s *state) finished() bool { return int(s.goal) == len(s.byReturn) }

func (s *state) horizon() int64 { return s.ops[s.byReturn[s.goal]].hi }

// eachRequired visits the cells of a list that could come next, until visit returns false.
func (s *state) eachRequired(list int32, visit func(*cell) bool) {
	horizon := s.horizon()
	for ci := s.waiting.first(list); s.waiting.isItem(ci); ci = s.waiting.links[ci].next {
		if c := &s.cells[ci]; s.ops[c.op].lo > horizon || !visit(c) {
			return
		}
	}
}

// eachOptional is like eachRequired, but starts with the latest: the likeliest to explain the present.
func (s *state) eachOptional(list int32, visit func(*cell) bool) {
	cells, horizon := s.optional[list], s.horizon()
	called := sort.Search(len(cells), func(i int) bool { return s.ops[s.cells[cells[i]].op].lo > horizon })
	for _, ci := range slices.Backward(cells[:called]) {
		if c := &s.cells[ci]; !s.done[c.op] && !visit(c) {
			return
		}
	}
}

// accepts reports whether c can take effect on value v.
func (s *state) accepts(c *cell, v int32) bool {
	if c.test == is && c.effect != add {
		return v == c.want
	}
	k := &s.keys[c.key]
	switch {
	case v == k.unchosen(),
		c.test == is && v != c.want,
		c.test == isNot && v == c.want,
		c.test == isOrAbsent && v != c.want && v != k.absent:
		return false
	case c.effect != add || v == k.absent:
		return true
	}
	n, by := s.values[v].number, s.operands[c.put].by
	return s.values[v].numeric && (n+by > n) == (by > 0)
}

// unmet returns a cell that keeps o from taking effect now, or nil.
func (s *state) unmet(o *op) *cell {
	cells := s.cellsOf(o)
	for i := range cells {
		if c := &cells[i]; s.accepts(c, s.slots[c.key].value) == o.either {
			if o.either {
				return nil
			}
			return c
		}
	}
	if o.either {
		return &cells[0]
	}
	return nil
}

// result returns the value that c would leave if it took effect now.
func (s *state) result(c *cell) int32 {
	k, v := &s.keys[c.key], s.slots[c.key].value
	switch {
	case c.effect == keep:
		return v
	case c.effect == put && (c.put == k.absent || k.added || k.extended || s.values[c.put].tested >= s.horizon()):
		return c.put
	case c.effect == put:
		return k.junk()
	case c.effect == extend:
		if next, matters := s.extensions[extension{v, c.put}]; matters {
			return next
		}
		return k.junk()
	}
	sum := s.numberID(c.key, s.values[v].number+s.operands[c.put].by)
	s.waiting.grow(len(s.values))
	return sum
}

// canExpire reports whether key k could vanish now.
func (s *state) canExpire(k int32) bool {
	lease := s.slots[k].lease
	return lease == ripeLease || lease != none && s.ops[lease].ripe <= s.horizon()
}

// leaseMates appends the keys that would vanish with k, and k itself.
func (s *state) leaseMates(keys []int32, k int32) []int32 {
	lease := s.slots[k].lease
	if lease == ripeLease || s.ops[lease].apart {
		return append(keys, k)
	}
	for _, c := range s.cellsOf(&s.ops[lease]) {
		if s.slots[c.key].lease == lease {
			keys = append(keys, c.key)
		}
	}
	return keys
}

// play makes a legal move, and then does every read that can be done. That is never a mistake:
// a read changes nothing, and doing it only moves the horizon on.
func (s *state) play(m move) {
	changedFrom := len(s.changeLog)
	switch m.kind {
	case apply:
		s.write(m.id)
	case expire:
		for _, k := range s.leaseMates(make([]int32, 0, 8), m.id) {
			s.set(k, slot{s.keys[k].absent, none})
		}
	case choose:
		k := s.values[m.id].key
		next := slot{m.id, none}
		if key := &s.keys[k]; m.id != key.absent && key.initial.Expiring {
			next.lease = ripeLease
		}
		s.set(k, next)
	}
	s.log(m)
	s.tried.begin()
	for _, changed := range s.changeLog[changedFrom:] {
		for _, list := range s.listsAt(changed.key) {
			s.eachRequired(list, func(c *cell) bool {
				if s.tried.firstAtOp(c.op) {
					s.tryRead(c.op)
				}
				return true
			})
		}
	}
	s.advance()
}

func (s *state) write(id int32) {
	o := &s.ops[id]
	for ci := o.first; ci < o.end; ci++ {
		c := &s.cells[ci]
		next := slot{s.result(c), s.slots[c.key].lease}
		switch {
		case c.lease == dropLease || next.value == s.keys[c.key].absent:
			next.lease = none
		case c.lease == grantLease && (o.end-o.first == 1 || o.apart) && o.ripe <= s.horizon():
			next.lease = ripeLease
		case c.lease == grantLease:
			next.lease = id
		}
		s.set(c.key, next)
	}
}

func (s *state) set(k int32, next slot) {
	was := s.slots[k]
	s.changeLog = append(s.changeLog, change{k, was})
	s.changes++
	s.hash = s.hash.toggle(was.value, was.lease).toggle(next.value, next.lease)
	s.slots[k] = next
}

func (s *state) tryRead(id int32) {
	if o := &s.ops[id]; !o.writes && !s.done[id] && s.unmet(o) == nil {
		s.log(move{apply, id})
	}
}

// advance moves the horizon as far as it goes without a write.
func (s *state) advance() {
	for ; !s.finished(); s.goal++ {
		for horizon := s.horizon(); int(s.called) < len(s.byCall) && s.ops[s.byCall[s.called]].lo <= horizon; s.called++ {
			s.tryRead(s.byCall[s.called])
		}
		if !s.done[s.byReturn[s.goal]] {
			return
		}
	}
}

func (s *state) log(m move) {
	s.moveLog = append(s.moveLog, m)
	s.moves++
	if m.finishes() {
		s.mark(m.id, true)
		if s.ops[m.id].required {
			s.hash = s.hash.toggle(none, m.id)
		}
	}
}

// finishes reports whether an operation is done by m.
func (m move) finishes() bool { return m.kind == skip || m.kind == apply }

// mark keeps the lists and counts in step with whether an operation is done.
func (s *state) mark(id int32, done bool) {
	s.done[id] = done
	o, delta := &s.ops[id], int32(1)
	if done {
		delta = -1
	}
	for ci := o.first; ci < o.end; ci++ {
		c := &s.cells[ci]
		if c.effect == put && c.changes() {
			s.values[c.put].writers += delta
		}
		if !o.required {
			continue
		}
		s.waiting.hide(ci, done)
		if !o.either && c.pins() {
			s.pinned.hide(ci, done)
		}
		if !o.either && c.test == is {
			s.values[c.want].needs += delta
		}
	}
}

func (s *state) rewind(to position) {
	for _, m := range slices.Backward(s.moveLog[to.moves:]) {
		if m.finishes() {
			s.mark(m.id, false)
		}
	}
	for _, c := range slices.Backward(s.changeLog[to.changes:]) {
		s.slots[c.key] = c.was
	}
	s.position, s.moveLog, s.changeLog = to, s.moveLog[:to.moves], s.changeLog[:to.changes]
}

// A hash stands for a set of pairs. At 128 bits, two states never share one by chance.
type hash [2]uint64

func (h hash) toggle(a, b int32) hash {
	pair := uint64(uint32(a))<<32 | uint64(uint32(b))
	return hash{h[0] ^ scramble(pair+0x9e3779b97f4a7c15), h[1] ^ scramble(scramble(pair)^0xd1b54a32d192ed03)}
}

// scramble is SplitMix64's finalizer.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
