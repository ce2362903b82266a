package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/check/internal/explain"
)

// The memory that a check plans for unless told otherwise.
const (
	DefaultMemoryBytesMax       = 7 << 30
	DefaultFollowMemoryBytesMax = 900 << 20
	FollowReserveBytes          = 80 << 20 // what a process that follows takes besides
)

// Options adjust a check. The zero value is ready to use.
type Options struct {
	// Initial is what each key holds before the history.
	Initial Initial
	// Timeout, if not zero, ends the check as the context does. With neither, keys that prove hard
	// are given up after two minutes.
	Timeout time.Duration
	// MemoryBytesMax is what the check plans for. More of a history than fits goes to a temporary file.
	MemoryBytesMax int64
	// ClockError is how far any recorded time may be from the truth. It widens every interval.
	// It spares a correct store the blame for its recorders' clocks; that gain was not measured. It is off because
	// it also hides stale reads that short. Set it if several machines recorded. It has no journal entry of its own;
	// journal/checker-trust.md is the nearest.
	ClockError time.Duration
	// ClockRateError is the share, such as 0.001, by which the store may end an expiry early.
	// It spares a store whose clock runs fast; that gain was not measured. It is off because it also hides expiries
	// that early. Set it if the store and the recorder have different clocks. See journal/expiry.md.
	ClockRateError float64
	// UnknownWithin, if not zero, is how long after its call a write of unknown outcome can still take
	// effect. Without it, one from long ago can excuse a stale read of a value that repeats.
	// How many more it catches was not measured. It is off because it would blame a store that has no such limit.
	// Set it if yours has one. It has no journal entry of its own; journal/checker-shapes.md is the nearest.
	UnknownWithin time.Duration
	// OneRecorder says that no file or stream whose watermarks name no recorder was joined from several. It lets a fault after
	// the first such watermark be called invalid. It is off because a joined file could then blame a correct store.
	// Set it if your own program wrote the history in one run. See journal/bugs/96-joined-files.md.
	OneRecorder bool
	// OneClock says that files which have watermarks but no epoch all took their times from one clock, and so gets them a verdict.
	// It is off because times that count from different starts can hide a lost write. See journal/bugs/96-joined-files.md.
	OneClock bool
	// StrictCAS takes a Jepsen :cas that fails with no :error to have found another value, and not just to have had no effect.
	// That can show more faults, though it changed none of 102 verdicts on etcd's logs. It is off because Jepsen promises no such thing.
	// Set it if your client gives every other failure an :error. See journal/checker-jepsen.md.
	StrictCAS bool
	// LagMax, if not zero, makes Follow give up when a line has waited this long to be checked.
	LagMax time.Duration
	// Format applies to Files.
	Format Format
	// Progress, if not nil, is called five times a second, from one goroutine.
	Progress func(Progress)
}

func (o *Options) validate() error {
	switch {
	case o.ClockError < 0 || o.ClockError > 24*time.Hour:
		return errors.New("the clock error must be from 0 to 24h")
	case !(o.ClockRateError >= 0 && o.ClockRateError < 1):
		return errors.New("the clock rate error must be from 0 to below 1")
	case o.UnknownWithin < 0 || o.LagMax < 0:
		return errors.New("a duration must not be negative")
	case o.Initial.Any && o.Initial.Value.Present:
		return errors.New("keys start with any value or with one value, not both")
	}
	return nil
}

func (o *Options) limit(ctx context.Context) (context.Context, func()) {
	if o.Timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, o.Timeout, fmt.Errorf("the time limit of %s passed", o.Timeout))
}

// Progress is how far a stage of a check has come. Total is 0 if it is not known.
type Progress struct {
	Stage       string // "reading" counts bytes; "checking" and "following" count operations
	Done, Total int64

	// While following, all that was answered before UpTo has an order, except in the windows of time that the check gave up on.
	UpTo    *int64
	Lag     time.Duration // for which the oldest line that is still to be checked has waited
	GivenUp int           // how many such windows there are
	GaveUp  []Unfinished  // some of those, since the last Progress
}

func (p Progress) String() string {
	switch {
	case p.Stage == "following":
		state := "waiting for a watermark"
		if p.UpTo != nil && p.GivenUp > 0 {
			state = "checked up to " + explain.Elapsed(*p.UpTo) + " but for " + explain.Plural(p.GivenUp, "window") + " given up"
		} else if p.UpTo != nil {
			state = "valid up to " + explain.Elapsed(*p.UpTo)
		} else if p.Lag > 0 {
			state = "nothing checked yet"
		}
		return fmt.Sprintf("following: %s, %s, %s behind", explain.Plural(int(p.Done), "operation"), state, p.Lag.Round(10*time.Millisecond))
	case p.Stage != "reading":
		return p.Stage + ": " + humanize.Comma(p.Done) + " of " + explain.Plural(int(p.Total), "operation")
	case p.Total == 0:
		return "reading: " + humanize.Bytes(uint64(p.Done))
	}
	return "reading: " + humanize.Bytes(uint64(p.Done)) + " of " + humanize.Bytes(uint64(p.Total))
}
