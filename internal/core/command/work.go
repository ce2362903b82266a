package command

import "time"

// A batch runs in one piece on the leader's loop, so its work is bounded. The core has no clock, so work is counted in
// steps. A step is about the time to read the next element
// of a collection. BenchmarkTheMostWork shows how long stepsMax takes, which must stay far below the election timeout.
const (
	stepsMax      = 1 << 21
	scoreSteps    = 2   // To write a score as text.
	keepSteps     = 8   // To hold an element in a result that is being built.
	lookupSteps   = 16  // To find an element by its name or its rank.
	changeSteps   = 96  // To add, replace or remove one, on the leader and then on every replica.
	rangeSteps    = 960 // To remove a range of them with one effect.
	readKeySteps  = 20  // To read one of many keys.
	writeKeySteps = 60  // To write one, and apply that.
	bytesPerStep  = 64
	stepTime      = 50 * time.Nanosecond
)

const errTooMuchWork Failure = "ERR this request would read or change too many elements at once, so nothing was done; " +
	"work on a part at a time, with ranges, counts or scans"

// work is what a batch has done so far.
type work struct {
	steps      int
	trimmed    int  // So many bytes of effects have trimmed feeds.
	upkeep     int  // These steps take time, but count towards no limit.
	unbounded  bool // The batch is a letter, whose home has seen to its size.
	scriptTime time.Duration
	passed     error // The limit that it has passed, if any.
	failure    error // Why the running command has failed, if it has. The writing of feeds can set it between commands.
}

// took estimates how long the work has taken.
func (w *work) took() time.Duration { return time.Duration(w.steps+w.upkeep)*stepTime + w.scriptTime }

// fail makes err the running command's reply, unless that has failed already. The command may then carry on as if
// nothing were wrong: its collections look empty and ignore writes, and Run undoes the rest.
func (c *Call) fail(err error) {
	if c.failure == nil {
		c.failure = err
	}
}

// require fails the command unless ok is true.
func (c *Call) require(ok bool, err Failure) {
	if !ok {
		c.fail(err)
	}
}

func (c *Call) failed() bool { return c.failure != nil }

// spend counts work that is about to be done, and reports whether the command may go on with it.
func (c *Call) spend(steps, bytes int) bool {
	if c.failed() {
		return false
	}
	c.steps += steps + bytes/bytesPerStep
	c.failure = c.PassedLimit()
	return !c.failed()
}

// spendOnKeys counts the keys of a command that is about to run, and reports whether it may. One key by itself is not worth counting.
func (x *Runner) spendOnKeys(row *Row, args [][]byte) bool {
	c := &x.call
	if row.Keys == oneKey && !c.Batch.Transaction {
		return true
	}
	each := readKeySteps
	if row.Flags&Write != 0 {
		each = writeKeySteps
	}
	x.keys = row.AppendKeys(emptied(x.keys), args)
	c.steps += each * len(x.keys)
	return c.PassedLimit() == nil
}

// spendOnSorting counts one item's part in a sort, in which it may be compared some twenty times.
func (c *Call) spendOnSorting(item []byte) { c.spend(lookupSteps, 4*len(item)) }

// allSteps first adds the work that only package kv can count.
func (c *Call) allSteps() int {
	c.steps += c.TakeEffort(stepTime)
	return c.steps
}

// overworked reports whether the batch has passed the limit on work.
func (c *Call) overworked() bool { return c.allSteps()-c.excused > stepsMax && !c.unbounded }

// mayWriteKey fails a command whose batch is to be undone for its work, since it may have thousands of keys left.
func (c *Call) mayWriteKey() bool {
	if c.overworked() {
		c.fail(c.PassedLimit())
		return false
	}
	return true
}

// PassedLimit returns an error if the batch has done more than it may. None of its changes will then stand.
func (c *Call) PassedLimit() error {
	switch {
	case c.halt != OK:
		c.passed = Failure(c.halt.String())
	case c.lackedTime:
		c.passed = c.whyNoTime
	case c.overworked():
		c.passed = errTooMuchWork
		c.ranOut = true
	case c.unbounded:
	case c.Written() > WrittenBytesMax:
		c.passed = errWritesTooMuch
	}
	return c.passed
}
