package loop

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	appendRetryPause = 100 * time.Millisecond
	// A submission that two checks in a row find under way is stuck, and the next ones are likely to be.
	stuckCheckInterval = 10 * time.Millisecond
	stuckRest          = 5 * time.Second
	// A log that takes so much in a second is busy.
	busyBytesMin = 8 << 20
)

// An appender writes the log, one frame at a time, and gathers batches for the next meanwhile.
//
// The loop submits a frame at the end of one turn and reaps it in another, so no thread is
// woken for it. Whatever is known to wait is left to a worker. But no flag keeps a submission from waiting on a
// disk that is sick or frozen. So if one is stuck, its goroutine becomes the worker, and a new one runs the loop.
type appender struct {
	next, frame batches
	released    uint64
	hollowed    uint64
	state       appenderState
	began       time.Time     // of the frame
	missed      time.Time     // when the loop last found it unfinished,
	unwatched   time.Duration // and how long that turn took, which is not the disk's fault
	restUntil   time.Time
	roomy       bool      // the disk can afford spare files
	secondAt    time.Time // since when it has taken
	secondBytes int       // so much

	waiter      func() // see withLog
	startLoop   func()
	submissions uint64
	submitting  atomic.Uint64 // the number of the one that is under way; whoever clears it runs the loop
	watched     atomic.Bool
}

type appenderState int

const (
	idle       appenderState = iota
	submitted                // the frame is with the kernel
	withWorker               // it, and the disk's log, are not the loop's to touch
)

type batches struct {
	last    uint64
	records []byte
	since   time.Time // The first of them came then.
}

func (w world) Append(batch uint64, records []byte) {
	next := &w.appender.next
	if next.last == 0 {
		next.since = time.Now()
	}
	next.last, next.records = batch, append(next.records, records...)
}

func (w world) Release(batch uint64) { w.appender.released = batch }
func (w world) Hollow(batch uint64)  { w.appender.hollowed = batch }

// host runs the loop until it returns. It may be abandoned in submitLog, and called again on another goroutine.
func (l *Loop) host(loop func()) {
	ended := make(chan struct{})
	l.appender.startLoop = func() { l.workers.Go(func() { loop(); close(ended) }) }
	l.appender.startLoop()
	<-ended
}

// reapLog tells the engine what has been synced.
func (l *Loop) reapLog() {
	a := &l.appender
	if a.state != submitted {
		return
	}
	switch done, err := l.disk.Reap(); {
	case !done:
		a.missed = time.Now()
	case err == nil:
		l.synced(time.Since(a.began) - a.unwatched)
	case errors.Is(err, disk.ErrFatal):
		a.state = withWorker // for good
		l.stop(err)
	default:
		l.leaveToWorker()
	}
}

func (l *Loop) synced(took time.Duration) {
	if first := l.config.FirstSync; first != nil {
		if err := first(); err != nil {
			l.appender.state = withWorker // for good
			l.stop(err)
			return
		}
		l.config.FirstSync = nil
	}
	a, now := &l.appender, time.Now()
	l.stopwatch.syncs.Record(now.Sub(a.frame.since), a.began.Sub(a.frame.since), now.Sub(a.began))
	a.state, a.frame.records = idle, wire.Reusable(a.frame.records)
	l.engine.Synced(a.frame.last, took)
}

// submitLog must be the last thing in a turn, for it may not return.
func (l *Loop) submitLog() {
	l.stopwatch.begin(logging)
	a := &l.appender
	if a.waiter != nil && a.state != withWorker {
		a.waiter()
		a.waiter = nil
	}
	if a.state == submitted {
		a.unwatched = time.Since(a.missed)
	}
	if a.state != idle || a.next.last == 0 {
		return
	}
	a.frame, a.next = a.next, batches{records: a.frame.records}
	a.began, a.unwatched = time.Now(), 0
	l.disk.Release(a.released)
	l.disk.Hollow(a.hollowed)
	if a.secondBytes += len(a.frame.records); a.began.Sub(a.secondAt) >= time.Second {
		l.disk.KeepSpares(a.roomy && a.secondBytes >= busyBytesMin)
		a.secondAt, a.secondBytes = a.began, 0
	}
	if a.began.Before(a.restUntil) || !l.disk.CanSubmit(a.frame.records) {
		l.leaveToWorker()
		return
	}

	a.state = withWorker
	a.submissions++
	number := a.submissions
	a.submitting.Store(number)
	a.watch(number)
	l.disk.Submit(a.frame.last, a.frame.records)
	if !a.submitting.CompareAndSwap(number, 0) {
		l.inbox.addEvent(func(*engine.Engine) {
			a.state, a.restUntil = submitted, time.Now().Add(stuckRest)
			l.reapLog()
		})
		runtime.Goexit()
	}
	a.state = submitted
}

// watch keeps one timer going for as long as checks find submissions. One for each would wake a thread.
func (a *appender) watch(number uint64) {
	if number == 0 || a.watched.Swap(true) {
		return
	}
	time.AfterFunc(stuckCheckInterval, func() {
		a.watched.Store(false)
		if a.submitting.CompareAndSwap(number, 0) {
			a.startLoop()
		}
		a.watch(a.submitting.Load())
	})
}

// mayPass reports whether a write that has failed is worth trying again. After any other failure the node ends, so that it is replaced.
func mayPass(err error) bool { return wal.IsShortage(err) && !errors.Is(err, disk.ErrFatal) }

// leaveToWorker has the frame written by calls that wait, and waits out a full disk.
func (l *Loop) leaveToWorker() {
	l.appender.state = withWorker
	frame := l.appender.frame
	l.workers.Go(func() {
		for attempt := 0; ; attempt++ {
			began := time.Now()
			switch err := l.disk.Append(frame.last, frame.records); {
			case err == nil:
				took := time.Since(began)
				l.inbox.addEvent(func(*engine.Engine) { l.synced(took) })
				return
			case !mayPass(err):
				l.stop(err)
			case attempt%int(waitLogInterval/appendRetryPause) == 0:
				l.config.Log.Error("cannot write the log, so this node acknowledges nothing; it will go on by itself once there is room", "error", err)
			}
			if !pause.For(l.ctx, appendRetryPause) {
				return
			}
		}
	})
}
