// Package search looks for an order in which a set of operations could have taken effect.
//
// It is Wing and Gong's depth-first search with Lowe's memory of visited states, over any number of
// keys at once. It never tries what cannot work, and tries first what nearly always does:
//
//	problem.go       operations as tests and effects on numbered values; compile.go makes them
//	appends.go       an append that a read shows to have happened becomes a plain write
//	narrow.go        what the values prove about time: shorter intervals, or a contradiction
//	starts.go        what a key could hold when a search begins in the middle of a history
//	state.go         the moves, how to take them back, and the reads that follow at once
//	obstacle.go      moves that are legal now but doom an operation still to come
//	suggest.go       the first move to try: only speed depends on it
//	alternatives.go  every other move that could matter: completeness depends on it
//	search.go        backtracking, and if that gets nowhere:
//	frugal.go        for several keys, runs that take few of the unanswered writes
//	sweep.go         for a few values that repeat, every state at once; prices.go steers it
//	sums.go          a search of its own, for a counter whose additions do not say what they made
package search

import (
	"math"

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
	UnknownWithin  int64   // if not zero, how long after its call an unanswered write can take effect

	// Only, if not nil, leaves out all other keys. That can only make an order easier to find.
	Only map[string]bool
	// Start says what a key holds before the operations. If it is nil, keys are absent.
	Start func(key string) Start
	// Refuting says that no order is expected, so that looking for one in haste is a waste.
	Refuting bool
	// Prices, if not nil, are from a Clue. Then only that proof is tried.
	Prices map[int]int
}

// Start is what a key holds at first.
type Start struct {
	Value    history.Value
	Any      bool // any value, or none, instead of Value
	Expiring bool // with Any: it may lose that value at any time

	// Lease, if not nil, lets Value vanish from Ripe on, together with the keys that have the same Lease.
	Lease any
	Ripe  int64
	Since *int64 // if not nil, nothing happens to the key before this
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

	operands   []operand
	operandIDs map[operand]int32
	extensions map[extension]int32 // the values that appends can make and that matter

	narrowed      bool // the latest round of narrowing learned something
	contradiction *Clue
}

type op struct {
	lo, hi     int64 // it takes effect between these times
	ripe       int64 // when the lease that it grants may end
	id         int32 // the caller's
	first, end int32 // its cells
	required   bool  // it must take effect
	writes     bool
	apart      bool // the keys of its lease vanish one by one
	either     bool // one passed test is enough: a refusal does not say which key was at fault
}

// A cell is an operation's dealings with one key.
type cell struct {
	op, key   int32
	want, put int32 // values; but put is an operand if the effect is add or extend
	test      test
	effect    effect
	lease     leaseEffect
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
	isOrAbsent // "0" to an increment, "" to an append
	impossible
)

const (
	keep effect = iota
	put
	add    // an increment whose result nobody saw
	extend // an append
)

const (
	keepLease leaseEffect = iota
	dropLease
	grantLease
)

// changes reports whether the cell can leave its key with another value.
func (c *cell) changes() bool {
	return c.effect >= add || c.effect == put && (c.test != is || c.want != c.put)
}

// pins reports whether the cell rules out the key's holding any one value all through it.
func (c *cell) pins() bool { return c.test == is || c.changes() }

type key struct {
	name     string
	initial  Start
	absent   int32   // the first of its three special values
	start    int32   // the value that it must start with, or none
	starts   []int32 // the values that it could start with
	counts   []int64 // if it only rises, the numbers that it must be found with, in order
	exit     int64   // no write that accepts several values can change it before this
	lastCell int32   // where Add last put a cell of it, which it may since have dropped
	leased   bool    // it can expire
	counted  bool    // some operation increments it
	added    bool    // and nobody saw the result
	extended bool    // some operation appends to it
	mayFall  bool    // something other than a positive increment changes it
}

// junk stands for every value that nobody will test for again.
func (k *key) junk() int32 { return k.absent + 1 }

// unchosen is held until the search has chosen the starting value. It passes no test.
func (k *key) unchosen() int32 { return k.absent + 2 }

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

// An operand is what is added or appended.
type operand struct {
	by     int64
	suffix string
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

func (p *Problem) cellsOf(o *op) []cell { return p.cells[o.first:o.end] }

// survey notes who can write each value, and how soon it could be replaced.
func (p *Problem) survey() {
	for _, c := range p.cells {
		k := &p.keys[c.key]
		k.leased = k.leased || c.lease == grantLease
		k.added = k.added || c.effect == add
	}
	for i, c := range p.cells {
		o, k := &p.ops[c.op], &p.keys[c.key]
		o.writes = o.writes || c.changes() || c.lease != keepLease && k.leased
		exit := &k.exit
		if c.test == is {
			exit = &p.values[c.want].exit
		}
		if c.changes() {
			*exit = min(*exit, o.lo)
		} else if c.lease == grantLease {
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
