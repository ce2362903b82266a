package auditlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// waitingLinesMax bounds what is kept while the file cannot be written.
	waitingLinesMax = 64 << 10
	// writeEvery is the pause between two writes for which nobody waits, and so bounds their share of the disk's time.
	writeEvery = 100 * time.Millisecond
)

// A file takes events from any goroutine, and appends them as lines of JSON on one of its own.
type file struct {
	path string
	log  *slog.Logger

	mu       sync.Mutex
	throttle throttle
	waiting  []line
	lost     int64

	failing   atomic.Bool
	unwritten []byte // Only the writer uses these two.
	failure   error

	syncs         chan chan error
	stop, stopped chan struct{}
}

// Open returns a Log that appends to a file, unless the path is empty. The file is opened anew for each write, so it may be renamed at any time.
func Open(path string, log *slog.Logger) (*Log, error) {
	if path == "" {
		return new(Log), nil
	}
	f := &file{path: path, log: log, syncs: make(chan chan error), stop: make(chan struct{}), stopped: make(chan struct{})}
	if err := f.append(); err != nil {
		return nil, fmt.Errorf("cannot write the audit log: %w", err)
	}
	go f.keepWriting()
	return &Log{file: f}, nil
}

// Close writes what is left.
func (l *Log) Close() {
	if l.HasFile() {
		close(l.file.stop)
		<-l.file.stopped
	}
}

// Sync returns once the file has the lines of all that has been recorded.
func (l *Log) Sync(ctx context.Context) error {
	if !l.HasFile() {
		return nil
	}
	written := make(chan error, 1)
	for syncs := l.file.syncs; ; syncs = nil {
		select {
		case syncs <- written:
		case err := <-written:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// IsFailing reports whether the last try to write the file has failed.
func (l *Log) IsFailing() bool { return l.HasFile() && l.file.failing.Load() }

func (f *file) add(e Event, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.throttle.admit(e, now) {
		f.enqueue(line{Time: now, Event: e})
	}
}

func (f *file) endPeriod() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, sum := range f.throttle.endPeriod() {
		f.enqueue(sum)
	}
}

func (f *file) enqueue(l line) {
	if len(f.waiting) < waitingLinesMax {
		f.waiting = append(f.waiting, l)
	} else {
		f.lost += max(1, l.Count)
	}
}

func (f *file) keepWriting() {
	defer close(f.stopped)
	for writes, periods := time.Tick(writeEvery), time.Tick(period); ; {
		select {
		case <-writes:
			f.write()
		case written := <-f.syncs:
			f.write()
			written <- f.failure
		case <-periods:
			f.endPeriod()
		case <-f.stop:
			f.endPeriod()
			f.write()
			return
		}
	}
}

// write appends the lines that wait. What could not be written is tried again the next time.
func (f *file) write() {
	for range 2 { // The first round may be for what was left over.
		if len(f.unwritten) == 0 {
			f.unwritten = f.takeWaiting()
		}
		if len(f.unwritten) == 0 && f.failure == nil { // After a failure, lines that were written may not be synced.
			return
		}
		err := f.append()
		if err != nil && f.failure == nil {
			f.log.Error("cannot write the audit log; keeping its lines in memory", "reason", err)
		}
		f.failure = err
		if f.failing.Store(err != nil); err != nil {
			return
		}
	}
}

func (f *file) takeWaiting() []byte {
	f.mu.Lock()
	lines := f.waiting
	if f.lost > 0 {
		lines = append(lines, line{time.Now(), Event{Kind: Lost}, f.lost})
	}
	f.waiting, f.lost = nil, 0
	f.mu.Unlock()

	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	for _, l := range lines {
		l.Time = l.Time.UTC().Truncate(time.Millisecond)
		_ = encoder.Encode(l) // It has only strings, numbers and the time.
	}
	return text.Bytes()
}

func (f *file) append() error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	n, writeErr := out.Write(f.unwritten)
	f.unwritten = f.unwritten[n:]
	syncErr := out.Sync()
	if errors.Is(syncErr, syscall.EINVAL) || errors.Is(syncErr, errors.ErrUnsupported) { // It is a terminal or a pipe, such as /dev/stdout.
		syncErr = nil
	}
	return errors.Join(writeErr, syncErr, out.Close())
}
