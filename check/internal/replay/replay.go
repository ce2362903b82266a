// Package replay verifies that an order explains a history.
//
// It is the only code that a verdict of valid depends on, and the definition of what each operation
// means. It shares nothing with the search, and is kept plain enough to be checked by eye.
package replay

import (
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

// Verify returns nil if order is a linearization of h, from keys that start as initial says. Each step
// is the number of an operation, or -1 and a key that expires. Intervals are widened by clockError at
// both ends, and an expiry may be early by the share clockRateError.
func Verify(h History, initial func(key string) history.Value, order iter.Seq2[int, string], clockError time.Duration, clockRateError float64) error {
	s := store{keys: map[string]entry{}, initial: initial, now: math.MinInt64, clockError: int64(clockError), clockRateError: clockRateError}
	used := make([]bool, h.Len())
	for i, key := range order {
		if i < 0 {
			if err := s.expire(key); err != nil {
				return fmt.Errorf("key %q: %w", key, err)
			}
			continue
		}
		op := h.Op(i)
		if used[i] {
			return fmt.Errorf("line %d takes effect twice", op.Line)
		}
		used[i] = true
		if err := s.apply(op); err != nil {
			return fmt.Errorf("line %d: %w", op.Line, err)
		}
	}
	for i := range used {
		if !used[i] && h.Op(i).Answered() {
			return fmt.Errorf("line %d is left out", h.Op(i).Line)
		}
	}
	return nil
}

type store struct {
	keys           map[string]entry
	initial        func(key string) history.Value
	now            int64 // the earliest instant for the latest step
	clockError     int64
	clockRateError float64
}

type entry struct {
	value history.Value
	lease *lease
}

// A lease is the expiry that one write gave to its keys.
type lease struct {
	keys []string
	end  int64
}

func (s *store) expire(key string) error {
	lease := s.keys[key].lease
	if lease == nil {
		return errors.New("it has no expiry")
	}
	s.now = max(s.now, lease.end)
	for _, key := range lease.keys {
		if s.keys[key].lease == lease {
			s.keys[key] = entry{}
		}
	}
	return nil
}

func (s *store) find(key string) entry {
	if e, written := s.keys[key]; written {
		return e
	}
	return entry{value: s.initial(key)}
}

func (s *store) apply(op *history.Op) error {
	call := sum(op.Call, -s.clockError)
	s.now = max(s.now, call)
	if op.Outcome == history.Failed || op.Answered() && s.now > sum(op.Return, s.clockError) {
		return errors.New("it cannot take effect this late")
	}

	holds := true
	for i, key := range op.Keys {
		holds = holds && meets(op.Step(i), s.find(key).value)
	}
	if holds == (op.Outcome == history.Refused) {
		return errors.New("its condition disagrees with its outcome")
	}

	var granted *lease
	if op.TTL > 0 && holds {
		early := int64(float64(op.TTL) * s.clockRateError)
		granted = &lease{append([]string(nil), op.Keys...), sum(call, int64(op.TTL)-early)}
	}
	for i, key := range op.Keys {
		step, e := op.Step(i), s.find(key)
		shown := e.value
		switch {
		case !holds || step.Kind == history.Get:
		case step.Kind == history.Set && op.KeepTTL:
			s.keys[key] = entry{history.Some(step.Value), e.lease}
		case step.Kind == history.Set:
			s.keys[key] = entry{history.Some(step.Value), granted}
		case step.Kind == history.Del:
			s.keys[key] = entry{}
		case step.Kind == history.Expire && e.value.Present:
			s.keys[key] = entry{e.value, granted}
		case step.Kind == history.Append:
			s.keys[key] = entry{history.Some(e.value.Text + step.Value), e.lease}
		case step.Kind == history.Incr:
			if shown = increment(e.value, step.By); !shown.Present {
				return errors.New("the value cannot be incremented")
			}
			s.keys[key] = entry{shown, e.lease}
		}
		if step.Shown && step.Saw != shown {
			return fmt.Errorf("it saw %v, not %v", step.Saw, shown)
		}
	}
	return nil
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
