// Package history is the record of what clients asked a key-value store and what it answered.
//
// A history is a set of operations, in any order. On disk it is JSON Lines,
// optionally compressed with zstd:
//
//	{"client":7,"op":"set","keys":["{t1}:4"],"values":["ann"],"if":"absent","ttl_ms":600000,"call":1200,"return":5400,"outcome":"ok"}
//	{"client":9,"op":"get","keys":["{t1}:4","{t1}:5"],"call":6000,"return":6900,"outcome":"ok","saw":["ann",null]}
//	{"client":7,"op":"del","keys":["{t1}:4"],"if":"equals","expect":"ann","call":8000,"outcome":"unknown"}
//
// Keys and values are arbitrary bytes. A byte that is not part of valid UTF-8 is written as the
// lone surrogate \udc80 to \udcff, as Python's surrogateescape does.
package history

import (
	"slices"
	"time"
)

// Op is one operation on all of Keys at one instant. It covers every attempt of one retry token.
type Op struct {
	Client  int // for display only
	Kind    Kind
	Keys    []string
	Values  []string  // for Set and Append, one for each key
	Steps   []Step    // for Txn, one for each key, instead of Values, If, Expect, By and Saw
	If      Condition // must hold for every key
	Expect  string    // for IfEquals and IfDiffers
	By      int64     // for Incr; zero means 1, unless ByZero
	ByZero  bool      // for Incr: it adds nothing
	KeepTTL bool      // for Set: keep the keys' expiry instead of replacing it

	// TTL, for Set and Expire, lets what was written vanish from this long after Call on.
	// Zero means never. Files hold it in whole milliseconds, rounded down but at least 1.
	TTL time.Duration
	// Apart lets each key vanish by itself, as keys that several machines keep do. Otherwise they vanish at one instant.
	Apart bool

	// Call is the first actual send and Return the final reply, in nanoseconds on one clock.
	// Equal times overlap. An Unknown operation needs no Return, and may take effect after one.
	Call, Return int64
	Outcome      Outcome

	// Saw has one value for each key: what Get returned, the number that Incr returned as text,
	// or, optionally, what any other operation found.
	Saw []Value

	// Line is where a check found the operation, counted from 1. It is never written.
	Line int
}

// Value is what a key held. The zero Value means that the key was absent.
type Value struct {
	Text    string
	Present bool
}

// Some returns the Value of a key that holds text.
func Some(text string) Value { return Value{Text: text, Present: true} }

// Kind is what an operation does.
type Kind uint8

const (
	Get Kind = iota + 1
	Set
	Del
	Incr
	Expire // replaces the expiry of the keys that are present; with no TTL, removes it
	Append // adds to the end of what the keys hold, or of nothing; keeps their expiry
	Txn    // tests the conditions of all its Steps, and if they hold takes the Steps in order
)

// Condition is what must be true of every key for a write to take effect.
type Condition uint8

const (
	Always Condition = iota
	IfAbsent
	IfPresent
	IfEquals
	IfDiffers // an absent key differs from every value
)

// Outcome is what the client learned.
type Outcome uint8

const (
	OK      Outcome = iota + 1
	Refused         // the condition was false
	Failed          // certainly had no effect, and shows nothing
	Unknown         // took effect once, or not at all, or may yet
)

var (
	kindNames      = []string{Get: "get", Set: "set", Del: "del", Incr: "incr", Expire: "expire", Append: "append", Txn: "txn"}
	conditionNames = []string{IfAbsent: "absent", IfPresent: "present", IfEquals: "equals", IfDiffers: "differs"}
	outcomeNames   = []string{OK: "ok", Refused: "refused", Failed: "failed", Unknown: "unknown"}
)

func (k Kind) String() string      { return name(kindNames, uint8(k)) }
func (c Condition) String() string { return name(conditionNames, uint8(c)) }
func (o Outcome) String() string   { return name(outcomeNames, uint8(o)) }

func name(names []string, i uint8) string {
	if int(i) >= len(names) {
		return ""
	}
	return names[i]
}

// Clone returns a copy of op that shares no slice with it.
func (op *Op) Clone() Op {
	clone := *op
	clone.Keys = append([]string(nil), op.Keys...)
	clone.Values = append([]string(nil), op.Values...)
	clone.Steps = append([]Step(nil), op.Steps...)
	clone.Saw = append([]Value(nil), op.Saw...)
	return clone
}

// Answered reports whether the store said what the operation did.
func (op *Op) Answered() bool { return op.Outcome == OK || op.Outcome == Refused }

// Writes reports whether op may have changed anything.
func (op *Op) Writes() bool {
	switch {
	case op.Outcome == Refused || op.Outcome == Failed:
		return false
	case op.Kind == Txn:
		return slices.ContainsFunc(op.Steps, func(s Step) bool { return s.Kind != Get })
	}
	return op.Kind != Get
}

// Conditional reports whether op could be refused.
func (op *Op) Conditional() bool {
	return op.If != Always || slices.ContainsFunc(op.Steps, func(s Step) bool { return s.If != Always })
}

// Compares reports whether the condition has a value to compare with.
func (c Condition) Compares() bool { return c == IfEquals || c == IfDiffers }

// A Step is what an operation does to one of its keys.
type Step struct {
	Kind   Kind   // in a Txn: Get, Set, Del, Incr or Append
	Value  string // for Set and Append
	If     Condition
	Expect string
	By     int64 // for Incr
	Saw    Value // if Shown
	Shown  bool
}

// Step returns what op does to Keys[i].
func (op *Op) Step(i int) Step {
	if op.Kind == Txn {
		return op.Steps[i]
	}
	step := Step{Kind: op.Kind, If: op.If, Expect: op.Expect, By: op.amount()}
	if len(op.Values) > 0 {
		step.Value = op.Values[i]
	}
	if len(op.Saw) > 0 {
		step.Saw, step.Shown = op.Saw[i], true
	}
	return step
}

func (op *Op) amount() int64 {
	if op.Kind == Incr && op.By == 0 && !op.ByZero {
		return 1
	}
	return op.By
}

// A Fault is something that was done to the store, on the clock of the operations. It has no part
// in a verdict, and is shown beside a counterexample of its time.
type Fault struct {
	What  string `json:"fault"`
	Start int64  `json:"call"`
	End   int64  `json:"return"` // math.MaxInt64, or left out of a line, if it has not ended
}
