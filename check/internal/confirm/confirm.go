// Package confirm verifies that no order explains a counterexample.
//
// It is the only code that a verdict of invalid depends on, and shares nothing with the search. It
// goes through time once, keeping every state that the keys could be in, and confirms when none is
// left. Wherever it is inexact it keeps too many states, never too few.
//
// Thousands of writes may surround a counterexample, so at first they are loose: each may happen any
// number of times, and values that no exact operation mentions are not told apart. If some state
// survives, the loose writes that led to it become exact, and the sweep is repeated.
//
//	confirm.go  what is claimed, and the rounds
//	moves.go    operations become moves, each open for a time
//	sweep.go    the states, from call to return
//	apply.go    what a move makes of a state
//	value.go    what is known of one key's value
package confirm

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/history"
)

// History gives the operations, numbered from 0. What Op returns may be overwritten by the next call.
type History interface {
	Len() int
	Op(i int) *history.Op
}

// A Claim is that some answered operations have no order, whichever other writes take effect.
type Claim struct {
	Core []int
	Keys map[string]bool // if not nil, the only keys that matter

	// FromStart says that the claim is about the whole time since keys held Initial, which is any
	// value if nil. Otherwise they hold anything when the core begins, and those that are ever
	// given an expiry may lose it at any time.
	FromStart bool
	Initial   *history.Value

	ClockError     time.Duration
	ClockRateError float64
	UnknownWithin  time.Duration // if not zero, how long after its call an unanswered write can take effect

	// Prices are a hint, and none can make a false claim pass. The optional writes that have taken
	// effect never cost more than all that have been called, whatever each is said to cost.
	Prices map[int]int

	// Of a history whose beginning has been forgotten:
	Missing  map[string]int64 // a write of this key is missing that could take effect up to this time
	Expiring map[string]bool  // a missing write gave this key an expiry
	Unread   *int64           // writes that could take effect from this time on may be missing too
}

// The reasons for which a claim is not confirmed.
var (
	ErrOrdered = errors.New("a second search found an order")
	ErrTooHard = errors.New("a second search did not finish")
	ErrMissing = errors.New("some writes of their time are not known")
)

// Verify returns nil if the claim holds. It plans for about memoryBytes of states.
func Verify(ctx context.Context, h History, claim Claim, memoryBytes int64) error {
	ops, expiring, err := gather(h, claim)
	if err != nil {
		return err
	}
	for {
		loose, err := sweep(ctx, compile(ops, expiring, claim), memoryBytes)
		if errors.Is(err, errNoneLeft) {
			return nil
		} else if err != nil {
			return err
		}
		if len(loose) == 0 {
			return ErrOrdered
		}
		// A price is there to do without being exact.
		free := slices.DeleteFunc(slices.Clone(loose), func(o *op) bool { return o.price > 0 })
		if len(free) > 0 {
			loose = free
		}
		for _, o := range loose {
			o.exact = true
		}
	}
}

// An op is an operation that may matter to the claim.
type op struct {
	history.Op
	from, to int64 // when it can take effect
	required bool
	exact    bool
	price    int64
}

const (
	dawn    = math.MinInt64
	forever = math.MaxInt64
)

// gather returns the core with every write of its time, and the keys that are ever given an expiry.
func gather(h History, claim Claim) (ops []*op, expiring map[string]bool, err error) {
	timed := func(i int) op {
		o := op{Op: *h.Op(i), to: forever}
		o.from = sum(o.Call, -int64(claim.ClockError))
		if o.Answered() {
			o.to = sum(o.Return, int64(claim.ClockError))
		} else if claim.UnknownWithin > 0 {
			o.to = sum(sum(o.Call, int64(claim.UnknownWithin)), int64(claim.ClockError))
		}
		return o
	}
	keep := func(o op) {
		o.Op = o.Clone()
		ops = append(ops, &o)
	}
	var from, to int64 = forever, dawn
	inCore := map[int]bool{}
	for _, i := range claim.Core {
		if o := timed(i); o.Answered() && !inCore[i] {
			o.required, o.exact, inCore[i] = true, true, true
			from, to = min(from, o.from), max(to, o.to)
			keep(o)
		}
	}
	if claim.FromStart {
		from = dawn
	}
	for key, until := range claim.Missing {
		if claim.matters(key) && until >= from {
			return nil, nil, ErrMissing
		}
	}
	if claim.Unread != nil && *claim.Unread <= to {
		return nil, nil, ErrMissing
	}
	expiring = map[string]bool{}
	maps.Copy(expiring, claim.Expiring)
	for i := range h.Len() {
		o := timed(i)
		if !o.Writes() {
			continue
		}
		for _, key := range o.Keys {
			if o.TTL > 0 {
				expiring[key] = true
			}
		}
		overlaps := o.from <= to && o.to >= from
		if overlaps && !inCore[i] && slices.ContainsFunc(o.Keys, claim.matters) {
			o.price = int64(min(max(claim.Prices[i], 0), math.MaxInt32))
			keep(o)
		}
	}
	return ops, expiring, nil
}

func (c Claim) matters(key string) bool { return c.Keys == nil || c.Keys[key] }

// sum stops at the ends of the range instead of wrapping round.
func sum(a, b int64) int64 {
	if b > 0 {
		return min(a, math.MaxInt64-b) + b
	}
	return max(a, math.MinInt64-b) + b
}
