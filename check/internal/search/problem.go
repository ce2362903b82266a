// Package search looks for an order in which a set of operations could have taken effect.
//
// It is Wing and Gong's depth-first search with Lowe's memory of visited states, over any number of
// keys at once. It never tries what cannot work, and tries first what nearly always does:
//
//	problem.go       operations become tests and effects on numbered values
//	narrow.go        what the values prove about time: shorter intervals, or a contradiction
//	state.go         the moves, how to take them back, and the reads that follow at once
//	obstacle.go      moves that are legal now but doom an operation still to come
//	suggest.go       the first move to try: only speed depends on it
//	alternatives.go  every other move that could matter: completeness depends on it
//	search.go        backtracking
package search

import (
	"math"
	"strconv"

	"github.com/harrowgate/tappet/history"
)

const (
	none    = -1
	dawn    = math.MinInt64
	forever = math.MaxInt64
	// countless is the number of writers of a value that expiry or arithmetic can produce.
	countless = 1 << 30
)

// Config says how to read the operations of a Problem.
type Config struct {
	ClockError     int64   // nanoseconds added to both ends of every interval
	ClockRateError float64 // the share by which an expiry may come early

	// Only, if not nil, leaves out all other keys. That can only make an order easier to find.
	Only map[string]bool
	// AnyStart lets keys start with any value, and not just absent. Those in Expiring may then
	// also lose that value at any time.
	AnyStart bool
	Expiring map[string]bool
}

// A Problem is a set of operations to put in order.
type Problem struct {
	config Config
	ops    []op
	cells  []cell
	keys   []key
	values []value

	keyIDs  map[string]int32
	texts   map[keyedText]int32
	numbers map[keyedNumber]int32

	narrowed      bool // the latest round of narrowing learned something
	contradiction *Clue
}

type op struct {
	lo, hi     int64 // it takes effect between these times
	ripe       int64 // when the lease that it grants may end
	by         int64
	id         int32 // the caller's
	first, end int32 // its cells
	lease      leaseEffect
	required   bool // it must take effect
	writes     bool
	either     bool // one passed test is enough: a refusal does not say which key was at fault
}

// A cell is an operation's dealings with one key.
type cell struct {
	op, key   int32
	want, put int32 // values
	test      test
	effect    effect
}

type (
	test        uint8
	effect      uint8
	leaseEffect uint8
)

const (
	anything test = iota
	is
	isNot
	isZero // absent or "0"
	impossible
)

const (
	keep effect = iota
	put
	add // an increment whose result nobody saw
)

const (
	keepLease leaseEffect = iota
	dropLease
	grantLease
)

// changes reports whether the cell can leave its key with another value.
func (c *cell) changes() bool {
	return c.effect == add || c.effect == put && (c.test != is || c.want != c.put)
}

// pins reports whether the cell rules out the key's holding any one value all through it.
func (c *cell) pins() bool { return c.test == is || c.changes() }

type key struct {
	name    string
	absent  int32   // the first of its four special values
	start   int32   // the value that it must start with, or none
	exit    int64   // no write that accepts several values can change it before this
	counts  []int32 // if it only rises: the numbers that required operations find, in order
	leased  bool    // it can expire
	added   bool    // some cell adds to it
	mayFall bool    // something other than a positive increment changes it
}

// junk stands for every value that nobody will test for again.
func (k *key) junk() int32 { return k.absent + 1 }

// unchosen is held until the search has chosen the starting value. It passes no test.
func (k *key) unchosen() int32 { return k.absent + 2 }

// someNumber is an arbitrary starting value after an increment whose result nobody saw.
func (k *key) someNumber() int32 { return k.absent + 3 }

func (k *key) rises() bool { return !k.mayFall && !k.leased }

// A value belongs to one key.
type value struct {
	number int64
	tested int64 // nobody tests for it after this
	exit   int64 // no write that expects it can change it before this
	until  int64 // once written, the key stays within its tenure until this

	key      int32
	writers  int32 // cells that can still write it
	writer   int32 // one of those
	needs    int32 // required cells still to find it
	consumer int32 // the required cell that replaces what its only writer wrote, or none
	tenure   int32 // the first of a run of values, each replaced by its consumer with the next
	numeric  bool
}

type keyedText struct {
	key  int32
	text string
}

type keyedNumber struct{ key, number int64 }

// New returns an empty Problem with room for some operations, and for their keys counted one by one.
func New(config Config, opCount, cellCount int) *Problem {
	return &Problem{
		config:  config,
		ops:     make([]op, 0, opCount),
		cells:   make([]cell, 0, cellCount),
		keyIDs:  map[string]int32{},
		texts:   map[keyedText]int32{},
		numbers: map[keyedNumber]int32{},
	}
}

// Add adds an operation under the given id. Unless it is required and was answered, it may be left
// out of the order. The Problem keeps h's strings, but not its slices.
func (p *Problem) Add(id int, h *history.Op, required bool) {
	required = required && h.Answered()
	reads := h.Kind == history.Get || h.Outcome == history.Refused
	if h.Outcome == history.Failed || reads && !required {
		return
	}
	o := op{
		id: int32(id), first: int32(len(p.cells)), required: required, by: h.By,
		lo: shift(h.Call, -p.config.ClockError), hi: forever,
		either: h.Outcome == history.Refused && len(h.Saw) == 0 && len(h.Keys) > 1,
	}
	if h.Answered() {
		o.hi = shift(h.Return, p.config.ClockError)
	}
	switch {
	case reads || h.Kind == history.Incr || h.Kind == history.Set && h.KeepTTL:
	case h.TTL > 0:
		o.lease, o.ripe = grantLease, shift(o.lo, int64(h.TTL)-int64(float64(h.TTL)*p.config.ClockRateError))
	default:
		o.lease = dropLease
	}

	possible := !h.Answered() || agreesWithItself(h)
	for i, name := range h.Keys {
		if p.config.Only != nil && !p.config.Only[name] {
			if o.either {
				p.cells = p.cells[:o.first]
				return
			}
			continue
		}
		c := p.compile(h, i)
		possible = p.appendCell(o.first, c) && c.test != impossible && possible
	}
	o.end = int32(len(p.cells))
	if possible && o.first < o.end {
		p.ops = append(p.ops, o)
		return
	}
	if !possible && required && o.first < o.end {
		p.contradict(o.lo, o.hi, p.cellsOf(&o)...)
	}
	p.cells = p.cells[:o.first]
}

// appendCell reports false if the operation names a key twice and found two things there.
func (p *Problem) appendCell(first int32, c cell) bool {
	for i := int(first); i < len(p.cells); i++ {
		if earlier := &p.cells[i]; earlier.key == c.key {
			same := earlier.test == c.test && earlier.want == c.want
			*earlier = c
			return same
		}
	}
	p.cells = append(p.cells, c)
	return true
}

// agreesWithItself reports whether what an operation found fits its condition and its outcome.
func agreesWithItself(h *history.Op) bool {
	if len(h.Saw) == 0 || h.Kind == history.Incr && h.Outcome == history.OK {
		return true
	}
	holds := true
	for _, v := range h.Saw {
		holds = holds && meets(h, v)
	}
	return holds == (h.Outcome == history.OK)
}

func meets(h *history.Op, v history.Value) bool {
	switch h.If {
	case history.IfAbsent, history.IfPresent:
		return v.Present == (h.If == history.IfPresent)
	case history.IfEquals, history.IfDiffers:
		return (v == history.Some(h.Expect)) == (h.If == history.IfEquals)
	}
	return true
}

func (p *Problem) compile(h *history.Op, i int) cell {
	k := p.keyID(h.Keys[i])
	c := cell{op: int32(len(p.ops)), key: k, want: none, put: none}
	saw, refused := h.Answered() && len(h.Saw) > 0, h.Outcome == history.Refused
	if h.Kind == history.Incr && saw && !refused {
		return p.compileCount(h, h.Saw[i], c)
	}
	switch {
	case saw:
		c.test, c.want = is, p.valueID(k, h.Saw[i])
	case h.If != history.Always:
		c.test, c.want = isNot, p.keys[k].absent
		if h.If == history.IfEquals || h.If == history.IfDiffers {
			c.want = p.valueID(k, history.Some(h.Expect))
		}
		if (h.If == history.IfAbsent || h.If == history.IfEquals) != refused {
			c.test = is
		}
	}
	switch {
	case refused:
	case h.Kind == history.Set:
		c.effect, c.put = put, p.valueID(k, history.Some(h.Values[i]))
	case h.Kind == history.Del:
		c.effect, c.put = put, p.keys[k].absent
	case h.Kind == history.Incr:
		c.effect = add
	}
	p.keys[k].mayFall = p.keys[k].mayFall || c.effect == put || c.effect == add && h.By <= 0
	return c
}

// compileCount turns an increment that returned n into a swap of n-by for n.
func (p *Problem) compileCount(h *history.Op, saw history.Value, c cell) cell {
	after, numeric := parseNumber(saw.Text)
	before := after - h.By
	fromNumber := meets(h, history.Some(strconv.FormatInt(before, 10)))
	fromAbsent := before == 0 && meets(h, history.Value{})
	switch {
	case !numeric || (before < after) != (h.By > 0) || !fromNumber && !fromAbsent:
		c.test = impossible
	case fromNumber && fromAbsent:
		c.test, c.want = isZero, p.numberID(c.key, 0)
	case fromNumber:
		c.test, c.want = is, p.numberID(c.key, before)
	default:
		c.test, c.want = is, p.keys[c.key].absent
	}
	c.effect, c.put = put, p.numberID(c.key, after)
	p.keys[c.key].mayFall = p.keys[c.key].mayFall || h.By <= 0
	return c
}

func (p *Problem) keyID(name string) int32 {
	if len(p.keys) > 0 && p.keys[0].name == name {
		return 0
	}
	k, known := p.keyIDs[name]
	if !known {
		k = int32(len(p.keys))
		p.keyIDs[name] = k
		p.keys = append(p.keys, key{
			name: name, absent: int32(len(p.values)), start: none, exit: forever,
			leased: p.config.AnyStart && p.config.Expiring[name],
		})
		for range 4 {
			p.newValue(k)
		}
	}
	return k
}

func (p *Problem) newValue(k int32) int32 {
	id := int32(len(p.values))
	p.values = append(p.values, value{key: k, tested: dawn, exit: forever, until: dawn, consumer: none, tenure: id})
	return id
}

func (p *Problem) valueID(k int32, v history.Value) int32 {
	if !v.Present {
		return p.keys[k].absent
	}
	if n, numeric := parseNumber(v.Text); numeric {
		return p.numberID(k, n)
	}
	id, known := p.texts[keyedText{k, v.Text}]
	if !known {
		id = p.newValue(k)
		p.texts[keyedText{k, v.Text}] = id
	}
	return id
}

func (p *Problem) numberID(k int32, n int64) int32 {
	id, known := p.numbers[keyedNumber{int64(k), n}]
	if !known {
		id = p.newValue(k)
		p.values[id].number, p.values[id].numeric = n, true
		p.numbers[keyedNumber{int64(k), n}] = id
	}
	return id
}

// parseNumber accepts only the one spelling of each integer that an increment produces.
func parseNumber(text string) (int64, bool) {
	if text == "" || len(text) > 20 {
		return 0, false
	}
	for i := range len(text) {
		if text[i]-'0' > 9 && text[i] != '-' {
			return 0, false
		}
	}
	n, err := strconv.ParseInt(text, 10, 64)
	var spelled [20]byte
	return n, err == nil && string(strconv.AppendInt(spelled[:0], n, 10)) == text
}

// shift adds without overflow, and keeps clear of dawn and forever.
func shift(t, by int64) int64 {
	sum := t + by
	switch {
	case by > 0 && sum < t:
		sum = forever
	case by < 0 && sum > t:
		sum = dawn
	}
	return min(max(sum, dawn+1), forever-1)
}

func (p *Problem) cellsOf(o *op) []cell { return p.cells[o.first:o.end] }

// survey notes who can write each value, and how soon it could be replaced.
func (p *Problem) survey() {
	for _, c := range p.cells {
		k := &p.keys[c.key]
		k.leased = k.leased || p.ops[c.op].lease == grantLease
		k.added = k.added || c.effect == add
	}
	for i, c := range p.cells {
		o, k := &p.ops[c.op], &p.keys[c.key]
		o.writes = o.writes || c.changes() || o.lease != keepLease && k.leased
		exit := &k.exit
		if c.test == is {
			exit = &p.values[c.want].exit
		}
		if c.changes() {
			*exit = min(*exit, o.lo)
		} else if o.lease == grantLease {
			*exit = min(*exit, o.ripe)
		}
		if c.want != none {
			p.values[c.want].tested = max(p.values[c.want].tested, o.hi)
		}
		if c.effect == put && c.changes() {
			p.values[c.put].writers++
			p.values[c.put].writer = int32(i)
		}
	}
	for i := range p.values {
		v := &p.values[i]
		if k := &p.keys[v.key]; v.numeric && k.added || int32(i) == k.absent && k.leased {
			v.writers += countless
		}
	}
}
