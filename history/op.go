// Package history is the record of what clients asked a key-value store and what it answered.
//
// A history is a set of operations, in any order, on keys that start absent. On disk it is JSON
// Lines, optionally compressed with zstd:
//
//	{"client":7,"op":"set","keys":["{t1}:4"],"values":["ann"],"if":"absent","ttl_ms":600000,"call":1200,"return":5400,"outcome":"ok"}
//	{"client":9,"op":"get","keys":["{t1}:4","{t1}:5"],"call":6000,"return":6900,"outcome":"ok","saw":["ann",null]}
//	{"client":7,"op":"del","keys":["{t1}:4"],"if":"equals","expect":"ann","call":8000,"outcome":"unknown"}
//
// Keys and values are arbitrary bytes. A byte that is not part of valid UTF-8 is written as the
// lone surrogate \udc80 to \udcff, as Python's surrogateescape does.
package history

import (
	"errors"
	"fmt"
	"time"
)

// Op is one operation on all of Keys at one instant. It covers every attempt of one retry token.
type Op struct {
	Client  int // for display only
	Kind    Kind
	Keys    []string
	Values  []string  // for Set, one for each key
	If      Condition // must hold for every key
	Expect  string    // for IfEquals and IfDiffers
	By      int64     // for Incr; taken as it is, so a plain increment says 1
	KeepTTL bool      // for Set: keep the keys' expiry instead of replacing it

	// TTL, for Set and Expire, lets what was written vanish from this long after Call on.
	// Zero means never. Files hold it in whole milliseconds, rounded down but at least 1.
	TTL time.Duration

	// Call is the first actual send and Return the final reply, in nanoseconds on one clock.
	// Equal times overlap. An Unknown operation needs no Return, and may take effect after one.
	Call, Return int64
	Outcome      Outcome

	// Saw has one value for each key: what Get returned, the number that Incr returned as text,
	// or, optionally, what any other operation found.
	Saw []Value

	// Line is where a Reader found the operation, counted from 1. It is never written.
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
	kindNames      = []string{Get: "get", Set: "set", Del: "del", Incr: "incr", Expire: "expire"}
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

// Answered reports whether the store said what the operation did.
func (op *Op) Answered() bool { return op.Outcome == OK || op.Outcome == Refused }

// Validate returns an error if op makes no sense whatever the store did.
func (op *Op) Validate() error {
	switch {
	case op.Kind.String() == "":
		return errors.New(`"op" must be get, set, del, incr or expire`)
	case op.Outcome.String() == "":
		return errors.New(`"outcome" must be ok, refused, failed or unknown`)
	case op.If > IfDiffers:
		return errors.New(`"if" must be absent, present, equals or differs`)
	case len(op.Keys) == 0:
		return errors.New(`"keys" must name at least one key`)
	case op.Kind == Set && len(op.Values) != len(op.Keys):
		return fmt.Errorf(`"values" must have one value for each of the %d keys, not %d`, len(op.Keys), len(op.Values))
	case op.Kind == Get && op.If != Always:
		return errors.New(`a get takes no "if"`)
	case op.Outcome == Refused && op.If == Always:
		return errors.New(`only an operation with an "if" can be refused`)
	case op.TTL < 0:
		return errors.New(`"ttl_ms" must be positive`)
	case op.TTL > 0 && (op.KeepTTL || op.Kind != Set && op.Kind != Expire):
		return errors.New(`"ttl_ms" belongs only on an expire, or on a set without "keep_ttl"`)
	case !op.Answered():
		return nil
	case op.Return < op.Call:
		return fmt.Errorf(`"return" %d is before "call" %d`, op.Return, op.Call)
	case len(op.Saw) != len(op.Keys) && (len(op.Saw) > 0 || op.Kind == Get):
		return fmt.Errorf(`"saw" must have one value for each of the %d keys, not %d`, len(op.Keys), len(op.Saw))
	}
	return nil
}
