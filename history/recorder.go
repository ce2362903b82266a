package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// ErrNoAnswer, wrapped in the error of a recorded call, says that its outcome is unknown.
var ErrNoAnswer = errors.New("no answer")

// epoch is when the clock of every Recorder in this process showed 0, so their histories can be checked together.
var epoch = time.Now()

func now() int64 { return int64(time.Since(epoch)) }

// A Recorder makes a history of calls from any number of goroutines. Its zero value keeps it in memory.
type Recorder struct {
	mu        sync.Mutex
	open      map[*Op]bool
	ops       []Op
	out       *Writer // instead of ops
	err       error
	leftOutAt *int64 // when the first call was left out
}

// NewRecorder writes to out, with the watermarks that let a check follow it, until it is closed.
func NewRecorder(out *Writer) *Recorder {
	out.Start(epoch)
	r := &Recorder{out: out}
	go func() {
		for r.watermark() {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return r
}

func (r *Recorder) watermark() (more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.out == nil {
		return false
	}
	oldest := now()
	for op := range r.open {
		oldest = min(oldest, op.Call)
	}
	r.out.Watermark(r.completeUntil(oldest))
	return true
}

func (r *Recorder) completeUntil(latest int64) int64 {
	if r.leftOutAt != nil {
		return min(latest, *r.leftOutAt)
	}
	return latest
}

// LeaveOut says that a call is about to be sent which may write, and cannot be recorded. Ops and Close then return why.
// No later watermark passes this moment, so a check of the file neither passes it nor blames the store for that write.
func (r *Recorder) LeaveOut(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leftOutAt == nil {
		r.leftOutAt, r.err = new(now()), fmt.Errorf("the history is incomplete: %w", why)
	}
}

// Begin records that op is about to be sent. Call end once, with op's Outcome and what it saw filled in.
func (r *Recorder) Begin(op Op) (end func(Op)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	op = op.Clone()
	op.Call, op.Outcome = now(), Unknown
	if r.open == nil {
		r.open = map[*Op]bool{}
	}
	r.open[&op] = true
	return func(ended Op) {
		r.mu.Lock()
		defer r.mu.Unlock()
		ended.Call, ended.Return = op.Call, now()
		if delete(r.open, &op); r.out != nil {
			r.out.Write(&ended)
		} else {
			r.ops = append(r.ops, ended.Clone())
		}
	}
}

// Do records an operation of any kind, whose answer call fills in. Its Outcome is OK unless call says otherwise.
//
// An error must be a timeout, or wrap ErrNoAnswer. Any other might be an answer, such as "not found",
// and to take that for none would hide a lost write. So Ops and Close report it.
func (r *Recorder) Do(op Op, call func(*Op) error) {
	end, answered := r.Begin(op), op.Clone()
	answered.Outcome = OK
	err := call(&answered)
	if err == nil {
		end(answered)
		return
	}
	var timeout interface{ Timeout() bool }
	if !errors.Is(err, ErrNoAnswer) && !(errors.As(err, &timeout) && timeout.Timeout()) {
		r.mu.Lock()
		r.err = fmt.Errorf("%s of %q: %w; if that is an answer, record it as one, and if not wrap history.ErrNoAnswer", op.Kind, op.Keys, err)
		r.mu.Unlock()
	}
	op.Outcome = Unknown
	end(op)
}

// Get records a read of one key.
func (r *Recorder) Get(key string, get func() (value string, found bool, err error)) {
	r.Do(Op{Kind: Get, Keys: []string{key}}, func(op *Op) error {
		value, found, err := get()
		if op.Saw = []Value{{}}; found {
			op.Saw[0] = Some(value)
		}
		return err
	})
}

// Set records a write of one key.
func (r *Recorder) Set(key, value string, set func() error) {
	r.Do(Op{Kind: Set, Keys: []string{key}, Values: []string{value}}, func(*Op) error { return set() })
}

// Ops returns the history that is in memory. A call that has not returned has an unknown outcome.
func (r *Recorder) Ops() ([]Op, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ops := slices.Clone(r.ops)
	for op := range r.open {
		ops = append(ops, *op)
	}
	return ops, r.err
}

// Close completes the history that is being written, and closes its Writer. A call that has not
// returned has an unknown outcome.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	out := r.out
	if r.out = nil; out == nil {
		return r.err
	}
	for op := range r.open {
		out.Write(op)
	}
	out.Watermark(r.completeUntil(End))
	return errors.Join(r.err, out.Close())
}
