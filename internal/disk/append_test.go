package disk

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A slowQueue is done when the test says so. It is its own file system, too.
type slowQueue struct {
	wal.FS
	refusal error // to make one

	write        func()
	done, closed bool
	err          error
}

func (q *slowQueue) NewQueue() (wal.Queue, error) {
	if q.refusal != nil {
		return nil, q.refusal
	}
	return q, nil
}

func (q *slowQueue) Submit(f wal.File, blocks []byte, offset int64) {
	q.write = func() { _, q.err = f.WriteAt(blocks, offset) }
}

func (q *slowQueue) Reap() (bool, error) {
	if q.done && q.err == nil {
		q.write()
	}
	return q.done, q.err
}

func (q *slowQueue) Descriptor() int { return 7 }
func (q *slowQueue) Close()          { q.closed = true }

func startWith(t *testing.T, q *slowQueue) (*rig, *Disk) {
	r := newRig(t)
	q.FS, r.FS, r.SegmentBytes = r.FS, q, 64<<20
	d, _ := r.start()
	r.must(store(d, 1, 2))
	return r, d
}

func TestASubmittedFrameCountsOnlyOnceItIsReapedWithNoError(t *testing.T) {
	q := &slowQueue{}
	r, d := startWith(t, q)
	if fd, _ := d.Descriptor(); fd != 7 || !d.CanSubmit(make([]byte, submitBytesMax)) || d.CanSubmit(make([]byte, submitBytesMax+1)) {
		t.Fatal("it does not queue just the frames that are small")
	}
	before := d.log.Last()
	for _, step := range []struct {
		done bool
		err  error
	}{{false, nil}, {true, io.ErrShortWrite}, {true, nil}} {
		q.done, q.err = step.done, step.err
		d.Submit(before.Batch+1, recordsOf(1))
		done, err := d.Reap()
		witnessed, _ := d.witness.read(d.witness.file)
		if counts := step.done && step.err == nil; done != step.done || err != step.err || d.log.Last() != before != counts || witnessed != d.log.Last() {
			t.Errorf("%+v: it is done: %v, %v; the log ends at %v, and the witness at %v", step, done, err, d.log.Last(), witnessed)
		}
	}
	if d.Close(); !d.CanSubmit(nil) || !q.closed || r.standings() != "1:sound" {
		t.Error("it gave the queue up or left it open, or the frame is not there")
	}
}

func TestADiskDoesWithoutAQueueThatRefusesIt(t *testing.T) {
	for _, q := range []*slowQueue{{refusal: syscall.EPERM}, {done: true, err: errors.ErrUnsupported}} {
		r, d := startWith(t, q)
		if _, ok := d.Descriptor(); ok {
			d.Submit(d.LastBatch()+1, nil)
			_, _ = d.Reap()
		}
		if d.CanSubmit(nil) || r.logs.Len() == 0 {
			t.Errorf("%+v: it goes on trying, or does not say why not", q)
		}
	}
}
