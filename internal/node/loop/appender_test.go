package loop_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// A lone node has one group, and a queue that does as the test says, on any system.
type lone struct {
	*testing.T
	wal.OS
	loop  *loop.Loop
	ended chan error

	noQueue   error
	readOnly  atomic.Bool                  // for its log
	before    atomic.Pointer[func() error] // each submitted write
	held      atomic.Bool                  // the write does not end
	result    chan error
	bell      [2]int // a pipe
	submitted atomic.Int64
	fallbacks atomic.Int64 // as logged
}

func startLone(t *testing.T, noQueue error) *lone {
	l := &lone{T: t, ended: make(chan error, 1), noQueue: noQueue, result: make(chan error, 1)}
	l.onSubmit(func() error { return nil })
	m, _ := placement.Found("test", []placement.Node{{Name: "n"}}, 1)
	poller, err := poll.New(loop.TurnPace)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		l.loop, err = loop.Open(loop.Config{
			Dir: t.TempDir(), WitnessDir: t.TempDir() + "/witness", Self: 1, Map: m, Found: true, Listener: listener, FS: l,
			Poller: poller, LeadersChanged: func() {}, Clients: nobody{}, Log: slog.New(slog.NewTextHandler(l, nil)),
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { l.ended <- l.loop.Run(ctx) })
	t.Cleanup(func() { cancel(); running.Wait() })
	l.mustWrite()
	return l
}

func (l *lone) onSubmit(do func() error) { l.before.Store(&do) }

func (l *lone) Write(line []byte) (int, error) {
	l.fallbacks.Add(int64(strings.Count(string(line), "a thread of its own")))
	return l.Output().Write(line)
}

func (l *lone) NewQueue() (wal.Queue, error) {
	if l.noQueue != nil {
		return nil, l.noQueue
	}
	return l, syscall.Pipe(l.bell[:])
}

func (l *lone) Submit(f wal.File, blocks []byte, offset int64) {
	l.submitted.Add(1)
	if offset%wal.BlockBytes != 0 || len(blocks)%wal.BlockBytes != 0 {
		l.Errorf("a frame of %d bytes at %d shares a block", len(blocks), offset)
	}
	err := (*l.before.Load())()
	if err == nil {
		_, err = f.WriteAt(blocks, offset)
	}
	syscall.Write(l.bell[1], []byte{1})
	l.result <- err
}

func (l *lone) Reap() (bool, error) {
	if l.held.Load() {
		return false, nil
	}
	select {
	case err := <-l.result:
		syscall.Read(l.bell[0], []byte{0})
		return true, err
	default:
		return false, nil
	}
}

func (l *lone) Descriptor() int { return l.bell[0] }
func (l *lone) Close()          { syscall.Close(l.bell[0]); syscall.Close(l.bell[1]) }

func (l *lone) write() group.Outcome {
	w, command := make(group.Signal, 1), commandtest.Batch("incrby", key(0), 0)
	req := &group.Request{Group: 1, Batch: command, Caller: w}
	l.loop.Submit(req)
	select {
	case <-w:
	case <-time.After(time.Minute):
		l.Fatal("the loop has stopped")
	}
	return req.Outcome
}

func (l *lone) mustWrite() {
	for end := time.Now().Add(time.Minute); l.write() != group.Done; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			l.Fatal("it takes no writes")
		}
	}
}

// meet writes until a write has met the fault, which lasts.
func (l *lone) meet(fault func() error) (outcome group.Outcome) {
	var met atomic.Bool
	l.onSubmit(func() error { met.Store(true); return fault() })
	for end := time.Now().Add(time.Minute); !met.Load(); outcome = l.write() {
		if time.Now().After(end) {
			l.Fatal("nothing is submitted")
		}
	}
	return outcome
}

// Only a tick can end the wait of a write that is never synced.
func TestAStuckSubmissionStopsNoTicksAndAcknowledgesNothing(t *testing.T) {
	l, thawed := startLone(t, nil), make(chan struct{})
	thaw := sync.OnceFunc(func() { close(thawed) })
	defer thaw()
	l.meet(func() error { <-thawed; return nil })
	if outcome := l.write(); outcome == group.Done {
		t.Error("a write was acknowledged")
	}
	thaw()
	l.mustWrite()
}

func TestNothingIsAcknowledgedUntilItsFrameIsReaped(t *testing.T) {
	l := startLone(t, nil)
	l.meet(func() error { l.held.Store(true); return nil })
	if l.write() == group.Done {
		t.Error("a write was acknowledged")
	}
	l.onSubmit(func() error { return nil })
	l.held.Store(false)
	l.mustWrite()
}

func TestAFailedSubmittedSyncEndsTheNode(t *testing.T) {
	l := startLone(t, nil)
	l.meet(func() error { return wal.ErrSync })
	if l.write() == group.Done || !errors.Is(<-l.ended, disk.ErrFatal) {
		t.Error("it went on")
	}
}

func TestAFrameThatTheQueueRefusesIsWrittenAnyway(t *testing.T) {
	for _, refusal := range []error{syscall.EAGAIN, syscall.ENOSPC} {
		l := startLone(t, nil)
		l.meet(func() error { return refusal })
		l.mustWrite()
		l.meet(func() error { return nil }) // and the queue is tried again
	}
}

func TestTheLogDoesWithoutAQueueAndSaysSoOnce(t *testing.T) {
	forbidden, useless := startLone(t, syscall.EPERM), startLone(t, nil)
	useless.meet(func() error { return errors.ErrUnsupported })
	for _, l := range []*lone{forbidden, useless} {
		l.mustWrite()
		before := l.submitted.Load()
		for range 20 {
			l.mustWrite()
		}
		if more := l.submitted.Load() - before; more > 0 || l.fallbacks.Load() != 1 {
			t.Errorf("it submitted %d more, and logged %d times", more, l.fallbacks.Load())
		}
	}
}
