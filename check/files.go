package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync/atomic"

	"github.com/harrowgate/tappet/check/internal/jepsen"
)

const standardInput = "-"

// jepsenGrowth is about how many times its size a Jepsen history takes while it is read.
const jepsenGrowth = 5

var errJepsenSize = errors.New("a Jepsen history is read whole, and this one would pass the memory limit")

// files are an input.
type files struct {
	input
	copies      []*os.File // of those that can be read only once
	format      Format
	memoryBytes int64
	reading     jepsen.Options
	jepsen      *jepsen.History // if that is what the file is
}

func newFiles(paths []string, o Options) *files {
	in := &files{format: o.Format, memoryBytes: cmp.Or(o.MemoryBytesMax, DefaultMemoryBytesMax), copies: make([]*os.File, len(paths))}
	in.names, in.read, in.mayBeCut = paths, in.readPart, true
	in.reading = jepsen.Options{Timed: o.ClockError != 0 || o.ClockRateError != 0 || o.UnknownWithin != 0, StrictCAS: o.StrictCAS}
	if len(paths) > 1 {
		in.prepare = in.readEpochs
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			in.size += info.Size()
		}
	}
	return in
}

// check gives the files a verdict. Where a Jepsen history's order and its times disagree, either
// may be the truth, so it has a verdict only if both give the same.
func (in *files) check(ctx context.Context, options Options) (Result, error) {
	ctx, cancel := options.limit(ctx)
	defer cancel()
	byPlace, err := run(ctx, &in.input, options)
	h := in.jepsen
	if err != nil || byPlace.Verdict == Inconclusive || !in.untimed || h.Disorder == nil {
		return byPlace, err
	}
	in.jepsen, in.reading.Timed = nil, true
	switch byTime, err := run(ctx, &in.input, options); {
	case err == nil && byTime.Verdict == byPlace.Verdict:
		return byPlace, nil
	case err == nil && byTime.Verdict == Inconclusive:
		return byTime, nil
	}
	return Result{}, &lineError{in.names[0], h.DisorderLine, h.Disorder}
}

func (in *files) close() {
	for _, file := range in.copies {
		file.Close()
	}
}

// open returns a part from its start. A pipe is first copied to a temporary file.
func (in *files) open(ctx context.Context, part int, bytes *atomic.Int64) (_ io.ReadCloser, err error) {
	if in.copies[part] == nil {
		pipe := io.ReadCloser(os.Stdin)
		if name := in.names[part]; name != standardInput {
			if pipe, err = open(name); err != nil {
				return nil, err
			} else if _, isFile := pipe.(*os.File); isFile {
				return pipe, nil
			}
			defer pipe.Close()
		}
		if in.copies[part], err = copyOf(ctx, counting(pipe, bytes)); err != nil {
			return nil, err
		}
	}
	return io.NopCloser(io.NewSectionReader(in.copies[part], 0, math.MaxInt64)), nil
}

// open returns an *os.File only for a regular file. To open a FIFO is to wait for its writer, so
// anything else is opened in the background, where the wait cannot outlast a time limit.
func open(path string) (io.ReadCloser, error) {
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		return os.Open(path)
	}
	out, in := io.Pipe()
	go func() {
		file, err := os.Open(path)
		if err == nil {
			defer file.Close()
			_, err = io.Copy(in, file)
		}
		in.CloseWithError(err)
	}()
	return out, nil
}

func copyOf(ctx context.Context, pipe io.Reader) (*os.File, error) {
	file, err := temporaryFile()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSpool, err)
	}
	copied := make(chan error, 1)
	go func() {
		_, err := io.Copy(file, pipe)
		copied <- err
	}()
	select {
	case err = <-copied:
	case <-ctx.Done(): // a pipe may never end
		err = ctx.Err()
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// temporaryFile has no name, so it goes away however the process ends.
func temporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "tappet-check-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func (in *files) readPart(ctx context.Context, part int, bytes *atomic.Int64, emit func(chunk)) error {
	path := in.names[part]
	if in.jepsen != nil {
		return emitOps(ctx, path, in.jepsen.Ops, emit)
	}
	file, err := in.open(ctx, part, bytes)
	if err != nil {
		return err
	}
	defer file.Close()
	var text strings.Builder // of a Jepsen history
	empty := true
	for b, err := range blocks(path, counting(file, bytes), 1<<20) {
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if text.Len() > 0 || empty && (in.format == Jepsen || in.format == Detect && jepsen.Detect(b.text)) {
			if text.WriteString(b.text); int64(text.Len()) > in.memoryBytes/jepsenGrowth {
				return errJepsenSize
			}
		} else {
			emit(in.aligned(b.chunk(part)))
		}
		empty = false
	}
	switch {
	case empty:
		return &lineError{path, 1, errors.New("the file is empty")}
	case text.Len() == 0:
		return nil
	case len(in.names) > 1:
		return fmt.Errorf("%s: a Jepsen history is one file; check one at a time", path)
	}
	h, line, err := jepsen.Parse(ctx, text.String(), in.reading)
	if err != nil {
		return &lineError{path, line, err}
	}
	in.jepsen, in.initial.Value, in.untimed, in.faults = &h, h.Initial, !in.reading.Timed, h.Faults
	return emitOps(ctx, path, h.Ops, emit)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func counting(in io.Reader, bytes *atomic.Int64) readerFunc {
	return func(b []byte) (int, error) {
		n, err := in.Read(b)
		bytes.Add(int64(n))
		return n, err
	}
}
