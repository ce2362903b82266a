package history

import (
	"sync"
	"time"
)

// A Recorder makes a history in memory, of calls from any number of goroutines. Its zero value is
// ready to use. An error from a call is an unknown outcome, which is always safe to say.
type Recorder struct {
	mu    sync.Mutex
	epoch time.Time
	ops   []Op
}

// Do records op, whose answer call fills in. Its Outcome is OK unless call says otherwise.
func (r *Recorder) Do(op Op, call func(*Op) error) {
	r.mu.Lock()
	if r.epoch.IsZero() {
		r.epoch = time.Now()
	}
	op.Call, op.Outcome = int64(time.Since(r.epoch)), Unknown
	i := len(r.ops)
	r.ops = append(r.ops, op.Clone())
	r.mu.Unlock()

	op.Outcome = OK
	if call(&op) != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	op.Return = int64(time.Since(r.epoch))
	r.ops[i] = op.Clone()
}

// Get records a read of one key.
func (r *Recorder) Get(key string, get func() (value string, found bool, err error)) {
	r.Do(Op{Kind: Get, Keys: []string{key}}, func(op *Op) error {
		value, found, err := get()
		op.Saw = []Value{{}}
		if found {
			op.Saw[0] = Some(value)
		}
		return err
	})
}

// Set records a write of one key.
func (r *Recorder) Set(key, value string, set func() error) {
	r.Do(Op{Kind: Set, Keys: []string{key}, Values: []string{value}}, func(*Op) error { return set() })
}

// CompareAndSet records a write of one key if it held old.
func (r *Recorder) CompareAndSet(key, old, value string, swap func() (swapped bool, err error)) {
	r.Do(Op{Kind: Set, Keys: []string{key}, Values: []string{value}, If: IfEquals, Expect: old}, func(op *Op) error {
		swapped, err := swap()
		if !swapped {
			op.Outcome = Refused
		}
		return err
	})
}

// Ops returns the history so far. A call that has not returned has an unknown outcome.
func (r *Recorder) Ops() []Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return append([]Op(nil), r.ops...)
}
