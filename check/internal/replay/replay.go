// Package replay verifies that an order explains a history.
//
// It is the only code that a verdict of valid depends on, and the definition of what each operation
// means. It shares nothing with the search, and is kept plain enough to be checked by eye.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/history"
)

// History gives the operations, numbered from 0. What Op returns may be overwritten by the next call.
type History interface {
	Len() int
	Op(i int) *history.Op
}

// Clock says how far times can be trusted.
type Clock struct {
	Error     time.Duration // widens intervals at both ends
	RateError float64       // the share by which an expiry may be early
	// UnknownWithin, if not zero, is how long after its call an unanswered write can take effect.
	UnknownWithin time.Duration
}

// Verify returns nil if order is a linearization of a new replay's whole history. Each step
// is the number of an operation, or -1 and a key that expires.
func (r *Replay) Verify(ctx context.Context, order iter.Seq2[int, string]) error {
	for i, key := range order {
		if err := cmp.Or(ctx.Err(), r.Step(i, key)); err != nil {
			return err
		}
	}
	return r.Finish(math.MaxInt64)
}

// A Key is what a key holds. The zero Key is absent.
type Key struct {
	Value history.Value
	Lease *Lease
	// Since, if not nil, is when an earlier replay left the key so. No step on it can be earlier.
	Since *int64
}

// A Lease is the expiry that one write gave to its keys.
type Lease struct {
	Keys  []string
	End   int64
	Apart bool // Each key vanishes by itself.
}

// A Replay is an order that has been verified so far.
type Replay struct {
	h       History
	clock   Clock
	initial func(key string) Key
	keys    map[string]Key // that have been written
	used    []bool
	now     int64
	latest  Delay
}

// A Delay is an unanswered write, and how long after its call an order takes it.
type Delay struct {
	Op int
	By time.Duration
}

// LongestDelay returns that of the steps so far. No verdict depends on it.
func (r *Replay) LongestDelay() Delay { return r.latest }

// New begins a replay, from keys that start as initial says.
func New(h History, initial func(key string) Key, clock Clock) *Replay {
	return &Replay{h: h, clock: clock, initial: initial, keys: map[string]Key{}, used: make([]bool, h.Len()), now: math.MinInt64}
}

// Now returns the earliest instant for the latest step.
func (r *Replay) Now() int64 { return r.now }

// Key returns what a key holds now.
func (r *Replay) Key(key string) Key {
	if k, written := r.keys[key]; written {
		return k
	}
	return r.initial(key)
}

// Step takes operation i, or if that is -1 lets key expire.
func (r *Replay) Step(i int, key string) error {
	if i < 0 {
		return r.expire(key)
	}
	op := r.h.Op(i)
	if r.used[i] {
		return fmt.Errorf("line %d takes effect twice", op.Line)
	}
	r.used[i] = true
	if err := r.apply(op); err != nil {
		return fmt.Errorf("line %d: %w", op.Line, err)
	}
	if by := time.Duration(r.now - op.Call); !op.Answered() && by > r.latest.By {
		r.latest = Delay{i, by}
	}
	return nil
}

// Finish returns nil if every operation that was answered by the given time has been taken.
func (r *Replay) Finish(by int64) error {
	for i, used := range r.used {
		if !used && r.h.Op(i).Answered() && r.h.Op(i).Return <= by {
			return fmt.Errorf("line %d is left out", r.h.Op(i).Line)
		}
	}
	return nil
}

// find is Key for a step that is being taken.
func (r *Replay) find(key string) Key {
	k := r.Key(key)
	if k.Since != nil {
		r.now = max(r.now, *k.Since)
	}
	return k
}

func (r *Replay) expire(key string) error {
	lease := r.find(key).Lease
	if lease == nil {
		return fmt.Errorf("key %q has no expiry", key)
	}
	r.now = max(r.now, lease.End)
	for _, mate := range lease.Keys {
		if (mate == key || !lease.Apart) && r.Key(mate).Lease == lease {
			r.find(mate)
			r.keys[mate] = Key{}
		}
	}
	return nil
}

func (r *Replay) apply(op *history.Op) error {
	holds := true
	for i, key := range op.Keys {
		holds = holds && meets(op.Step(i), r.find(key).Value)
	}
	call := sum(op.Call, -int64(r.clock.Error))
	r.now = max(r.now, call)
	if op.Outcome == history.Failed || r.now > r.deadline(op) {
		return errors.New("it cannot take effect this late")
	}
	if holds == (op.Outcome == history.Refused) {
		return errors.New("its condition disagrees with its outcome")
	}

	var granted *Lease
	if op.TTL > 0 && holds {
		early := int64(float64(op.TTL) * r.clock.RateError)
		granted = &Lease{append([]string(nil), op.Keys...), sum(call, int64(op.TTL)-early), op.Apart}
	}
	for i, key := range op.Keys {
		step, e := op.Step(i), r.find(key)
		shown := e.Value
		switch {
		case !holds || step.Kind == history.Get:
		case step.Kind == history.Set && op.KeepTTL:
			r.keys[key] = Key{Value: history.Some(step.Value), Lease: e.Lease}
		case step.Kind == history.Set:
			r.keys[key] = Key{Value: history.Some(step.Value), Lease: granted}
		case step.Kind == history.Del:
			r.keys[key] = Key{}
		case step.Kind == history.Expire && e.Value.Present:
			r.keys[key] = Key{Value: e.Value, Lease: granted}
		case step.Kind == history.Append:
			r.keys[key] = Key{Value: history.Some(e.Value.Text + step.Value), Lease: e.Lease}
		case step.Kind == history.Incr:
			if shown = increment(e.Value, step.By); !shown.Present {
				return errors.New("the value cannot be incremented")
			}
			r.keys[key] = Key{Value: shown, Lease: e.Lease}
		}
		if step.Shown && step.Saw != shown {
			return fmt.Errorf("it saw %v, not %v", step.Saw, shown)
		}
	}
	return nil
}

func (r *Replay) deadline(op *history.Op) int64 {
	switch {
	case op.Answered():
		return sum(op.Return, int64(r.clock.Error))
	case r.clock.UnknownWithin > 0:
		return sum(sum(op.Call, int64(r.clock.UnknownWithin)), int64(r.clock.Error))
	}
	return math.MaxInt64
}

func meets(step history.Step, v history.Value) bool {
	switch step.If {
	case history.IfAbsent:
		return !v.Present
	case history.IfPresent:
		return v.Present
	case history.IfEquals:
		return v == history.Some(step.Expect)
	case history.IfDiffers:
		return v != history.Some(step.Expect)
	}
	return true
}

// increment returns the absent value if v is not a number or the result would overflow.
func increment(v history.Value, by int64) history.Value {
	n, err := strconv.ParseInt(v.Text, 10, 64)
	if v.Present && (err != nil || strconv.FormatInt(n, 10) != v.Text) || sum(n, by) != n+by {
		return history.Value{}
	}
	return history.Some(strconv.FormatInt(n+by, 10))
}

// sum stops at the ends of the range instead of wrapping round.
func sum(a, b int64) int64 {
	if b > 0 {
		return min(a, math.MaxInt64-b) + b
	}
	return max(a, math.MinInt64-b) + b
}
