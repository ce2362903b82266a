package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync/atomic"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/history/jepsen"
)

const standardInput = "-"

type filesInput struct {
	paths  []string
	copies []*os.File // of those that can be read only once
	format Format
	timed  bool            // some option is about time
	jepsen *jepsen.History // if that is what the file is
}

func (in *filesInput) parts() int           { return len(in.paths) }
func (in *filesInput) name(part int) string { return in.paths[part] }
func (in *filesInput) untimed() bool        { return in.jepsen != nil && !in.timed }

func (in *filesInput) initial() Initial {
	if in.jepsen == nil {
		return Initial{}
	}
	return Initial{Value: in.jepsen.Initial}
}

func (in *filesInput) size() (bytes int64) {
	for _, path := range in.paths {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (in *filesInput) close() {
	for _, file := range in.copies {
		file.Close()
	}
}

// open returns a part from its start. A pipe is first copied to a temporary file.
func (in *filesInput) open(ctx context.Context, part int, bytes *atomic.Int64) (_ io.ReadCloser, err error) {
	if in.copies[part] == nil {
		file := os.Stdin
		if in.paths[part] != standardInput {
			if file, err = os.Open(in.paths[part]); err != nil {
				return nil, err
			}
			if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
				return file, nil
			}
			defer file.Close()
		}
		if in.copies[part], err = copyOf(ctx, countingReader{file, bytes}); err != nil {
			return nil, err
		}
	}
	return io.NopCloser(io.NewSectionReader(in.copies[part], 0, math.MaxInt64)), nil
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

func (in *filesInput) read(ctx context.Context, part int, bytes *atomic.Int64, emit func(chunk)) error {
	if in.jepsen != nil {
		return in.emitJepsen(ctx, emit)
	}
	path := in.paths[part]
	file, err := in.open(ctx, part, bytes)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := history.NewReader(path, countingReader{file, bytes})
	if err != nil {
		return err
	}
	defer reader.Close()

	block, err := reader.Next()
	switch {
	case err == io.EOF:
		return &history.Error{File: path, Line: 1, Err: errors.New("the file is empty")}
	case err == nil && (in.format == Jepsen || in.format == Detect && jepsen.Detect(block.Text)):
		return in.readJepsen(ctx, reader, block, part, emit)
	}
	for index := 0; err == nil && ctx.Err() == nil; index++ {
		emit(chunkOf(block, part, index))
		block, err = reader.Next()
	}
	if err == io.EOF || ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func chunkOf(block history.Block, part, index int) chunk {
	return chunk{part, index, block.Entries(), func(line int) bool {
		return line >= block.FirstLine && line <= block.FirstLine+strings.Count(block.Text, "\n")
	}}
}

func (in *filesInput) readJepsen(ctx context.Context, reader *history.Reader, block history.Block, part int, emit func(chunk)) error {
	if len(in.paths) > 1 {
		return fmt.Errorf("%s: a Jepsen history is one file; check one at a time", in.paths[part])
	}
	var text strings.Builder
	var err error
	for ; err == nil; block, err = reader.Next() {
		text.WriteString(block.Text)
	}
	if err != io.EOF {
		return err
	}
	h, err := jepsen.Parse(in.paths[part], text.String(), in.timed)
	if err != nil {
		return err
	}
	for i := range h.Ops {
		if err := h.Ops[i].Validate(); err != nil {
			return &history.Error{File: in.paths[part], Line: h.Ops[i].Line, Err: err}
		}
	}
	in.jepsen = &h
	return in.emitJepsen(ctx, emit)
}

func (in *filesInput) emitJepsen(ctx context.Context, emit func(chunk)) error {
	emit(chunk{index: -1, mayHold: func(int) bool { return false }, entries: func(yield func(history.Entry, error) bool) {
		for i := 0; i < len(in.jepsen.Faults) && yield(history.Entry{Fault: &in.jepsen.Faults[i]}, nil); i++ {
		}
	}})
	return opsInput(in.jepsen.Ops).read(ctx, 0, nil, emit)
}

type countingReader struct {
	io.Reader
	bytes *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.bytes.Add(int64(n))
	return n, err
}
