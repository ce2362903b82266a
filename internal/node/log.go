package node

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	logLinesMax = 1024 // waiting to be written
	logFlushMax = time.Second
)

// NewLog returns a log that never waits for out, which may be on a disk that hangs: the loop logs too.
// Lines that do not fit are dropped, and counted. Call flush before the process ends.
func NewLog(out io.Writer, level slog.Level) (_ *slog.Logger, flush func()) {
	q := &logQueue{lines: make(chan []byte, logLinesMax)}
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		direct := slog.New(slog.NewTextHandler(out, nil))
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = out.Write(line) // there is nowhere else to say so
			if len(q.lines) == 0 && q.dropped.Load() > 0 {
				direct.Warn("the log could not be written in time", "lines_dropped", q.dropped.Swap(0))
			}
		}
	}()
	return slog.New(slog.NewTextHandler(q, &slog.HandlerOptions{Level: level})), func() {
		go func() { q.lines <- nil }()
		select {
		case <-flushed:
		case <-time.After(logFlushMax):
		}
	}
}

type logQueue struct {
	lines   chan []byte // nil is the last
	dropped atomic.Int64
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}
