package check

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A history may be spread over the files of several recorders. No verdict, not even valid, means anything
// unless their times can be compared. This file puts them on one clock, or says why it cannot.

const (
	whyNoClockError = "the files' recorders are related only by their wall clocks; say with --clock-error how far those may be off"
	whySomeEpochs   = `some files begin with an "epoch" and others do not, so their times cannot be compared; give each its epoch in Unix nanoseconds`
	whyNoEpochs     = `the files are of several recorders, each of which may count time from its own start; begin each with its "epoch" in Unix nanoseconds, ` +
		"or give --one-clock if all times were read from one clock"
)

// unixTimeMin, in nanoseconds, is in 2001. A clock that counts from the start of a process or a machine would take 31 years to get there.
const unixTimeMin = 1e18

// unrelatedClocks returns why the times of the parts cannot be compared, or "" if they can.
func (c *checker) unrelatedClocks(in *input, parts []provenance) string {
	// The zero clock is the one that the format asks for. Files with no watermarks and files in Unix time are on it.
	type clock struct{ recorder, file string }
	dated, undated := map[int64]bool{}, map[clock]bool{}
	for i, p := range parts {
		switch epoch, hasEpoch := in.epochs[i]; {
		case p.call.line == 0:
		case hasEpoch:
			dated[epoch] = true
		case !p.marked() || p.call.time >= unixTimeMin:
			undated[clock{}] = true
		case p.recorder != "":
			undated[clock{recorder: p.recorder}] = true
		default:
			undated[clock{file: in.names[i]}] = true
		}
	}
	ofAnother := func(p provenance) bool { return p.recorder == "" || p.recorder != parts[0].recorder }
	switch {
	case len(dated) > 0 && len(undated) > 0 && slices.ContainsFunc(parts, ofAnother):
		return whySomeEpochs
	case len(dated) > 1 && c.ClockError == 0:
		return whyNoClockError
	case len(undated) > 1 && !c.OneClock:
		return whyNoEpochs
	}
	return ""
}

// readEpochs notes the epoch of each file that begins with one.
func (in *files) readEpochs(ctx context.Context) error {
	in.epochs = map[int]int64{}
	for part, name := range in.names {
		file, err := in.open(ctx, part, new(atomic.Int64))
		if err != nil {
			return err
		}
		if epoch := firstEntry(name, file).Epoch; epoch >= unixTimeMin {
			in.epochs[part] = epoch
		}
		file.Close()
	}
	return nil
}

// firstEntry leaves errors to be reported when the whole file is read.
func firstEntry(name string, file io.Reader) history.Entry {
	for b := range blocks(name, file, 1) {
		for entry := range b.entries {
			return entry
		}
	}
	return history.Entry{}
}

// aligned returns the chunk with its times counted from the earliest epoch of all the files.
func (in *input) aligned(c chunk) chunk {
	var shift time.Duration
	if own, has := in.epochs[c.part]; has {
		shift = time.Duration(own - slices.Min(slices.Collect(maps.Values(in.epochs))))
	}
	if entries := c.entries; shift > 0 {
		c.entries = func(yield func(history.Entry, error) bool) {
			for entry, err := range entries {
				if op := entry.Op; op != nil {
					op.Call, op.Return = later(op.Call, shift), later(op.Return, shift)
				} else if f := entry.Fault; f != nil {
					f.Start, f.End = later(f.Start, shift), later(f.End, shift)
				}
				if entry.Watermark = later(entry.Watermark, shift); !yield(entry, err) {
					return
				}
			}
		}
	}
	return c
}
