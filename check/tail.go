package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// settleTime is how long after its last change a file that has not been seen to grow counts as finished.
const settleTime = 10 * time.Second

var (
	errStalled   = errors.New("the file stopped growing, and does not say that it is complete")
	errRewritten = errors.New("the file was rewritten or replaced while it was followed; give each run a file of its own")
)

// A tail is a file that is read as it grows.
type tail struct {
	file     *os.File
	opened   os.FileInfo
	finished time.Time // unless it grows

	mu       sync.Mutex
	from, to int64 // what has been read
	digest   *xxh3.Hasher
}

// tailOf returns nil for what is not a file.
func tailOf(in io.Reader) *tail {
	file, isFile := in.(*os.File)
	if !isFile {
		return nil
	}
	opened, statErr := file.Stat()
	at, seekErr := file.Seek(0, io.SeekCurrent)
	if statErr != nil || seekErr != nil || !opened.Mode().IsRegular() {
		return nil
	}
	finished := time.Now().Add(settleTime - max(time.Since(opened.ModTime()), 0))
	return &tail{file: file, opened: opened, finished: finished, from: at, to: at, digest: xxh3.New()}
}

// reader waits at the end of the file for more, until the history has ended.
func (t *tail) reader(ctx context.Context, ended func() bool, lagMax time.Duration) readerFunc {
	return func(b []byte) (int, error) {
		for waiting := time.Now(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			grown := t.to > t.opened.Size()
			over := ended() || !grown && time.Now().After(t.finished)
			n, err := t.file.Read(b)
			t.note(b[:n])
			switch {
			case err != io.EOF || over:
				return n, err
			case t.displaced():
				return 0, errRewritten
			case grown && lagMax > 0 && time.Since(waiting) > lagMax:
				return 0, errStalled
			}
		}
		return 0, ctx.Err()
	}
}

func (t *tail) note(read []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.to += int64(len(read))
	_, _ = t.digest.Write(read) // it never fails
}

func (t *tail) read() (bytes int64, digest xxh3.Uint128) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.to - t.from, t.digest.Sum128()
}

// displaced reports whether the file has shrunk, or its name has gone to another.
func (t *tail) displaced() bool {
	bytes, _ := t.read()
	now, err := t.file.Stat()
	named, nameErr := os.Stat(t.file.Name())
	return err == nil && now.Size() < t.from+bytes || nameErr == nil && !os.SameFile(named, t.opened)
}

// verify reads again all that has been read. A file can be emptied and filled between two looks at
// its size, and a verdict on the start of one run and the end of another is true of neither.
func (t *tail) verify(ctx context.Context) error {
	bytes, digest := t.read()
	again, section := xxh3.New(), io.NewSectionReader(t.file, t.from, bytes)
	_, err := io.Copy(again, readerFunc(func(b []byte) (int, error) {
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		return section.Read(b)
	}))
	if err != nil {
		return fmt.Errorf("reading the file again: %w", err)
	} else if again.Sum128() != digest || t.displaced() {
		return errRewritten
	}
	return nil
}
