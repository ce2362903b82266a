// Package poll lets one goroutine serve many sockets in turns.
//
// A goroutine for each socket costs a few thread wake-ups for each packet, and
// on a virtual machine those cost more than the work. A busy loop here wakes
// once a turn, and finds all that has arrived.
package poll

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Readiness is what a Poller awaits or reports. epoll uses poll's bits.
type Readiness uint32

const (
	Unwatched Readiness = 0
	Readable  Readiness = unix.POLLIN
	Writable  Readiness = unix.POLLOUT
	Broken    Readiness = unix.POLLERR | unix.POLLHUP
)

// A turn has a fixed cost, in system calls and in waking others, however little
// it does. So a loop spaces its turns by several times what they take, up to
// its pace. A nearly idle loop never rests, and neither does a saturated one.
const (
	spacing    = 8
	timerSlack = 50 * time.Microsecond // by which the kernel lengthens a sleep
)

// The thread that wakes a loop runs it too, and may be the only one awake. No
// other loop can wake until Go's monitor notices, which any nap makes it do.
const unnoticedMax = time.Millisecond

// A Poller is for one goroutine, but for Wake.
type Poller struct {
	set   *set
	state atomic.Int32

	pace     time.Duration
	wokeAt   time.Time
	turnAt   time.Time
	turnTime time.Duration // a moving average
	idleTime time.Duration // likewise, of how long it found nothing to do
}

const (
	awake = iota
	woken // the next wait must not sleep
	asleep
)

// New returns a Poller whose loop, once busy, takes a turn at the given pace.
func New(pace time.Duration) (*Poller, error) {
	s, err := newSet()
	return &Poller{set: s, pace: pace, turnAt: time.Now()}, err
}

// Watch changes what is awaited of a socket. Breakage is always reported.
func (p *Poller) Watch(s *Socket, what Readiness) (err error) {
	if what != s.watched {
		if err = p.set.watch(s.fd, s.watched, what); err == nil {
			s.watched = what
		}
	}
	return err
}

// WakeOn has Wait report a descriptor that is no socket, whenever it is readable.
func (p *Poller) WakeOn(fd int) error { return p.set.watch(fd, Unwatched, Readable) }

// Wait begins the next turn. It returns once it has reported some descriptors,
// after a Wake, or at the latest after about the timeout.
func (p *Poller) Wait(timeout time.Duration, report func(fd int, is Readiness)) {
	took := time.Since(p.turnAt)
	p.turnTime += (min(took, p.pace) - p.turnTime) / 8
	if rest := min(p.pace, spacing*p.turnTime) - took - timerSlack; rest > 0 && p.idleTime < p.pace {
		Nap(rest)
	} else if time.Since(p.wokeAt) > unnoticedMax {
		Nap(0)
	}
	readyAt := time.Now()
	if !p.set.collect() && timeout > 0 && p.state.CompareAndSwap(awake, asleep) {
		p.set.sleep(timeout, func() bool { return p.state.Load() == asleep })
		p.wokeAt = time.Now()
	}
	p.state.Store(awake)
	p.turnAt = time.Now()
	p.idleTime += (min(p.turnAt.Sub(readyAt), spacing*p.pace) - p.idleTime) / 8
	p.set.report(report)
}

// Nap sleeps in the kernel, because Go's timers round up to a millisecond. It
// keeps its processor meanwhile, so the process needs one to spare.
func Nap(d time.Duration) {
	timeout := unix.NsecToTimeval(int64(d))
	_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interrupted nap is only a short one
}

// Wake ends the present or the next Wait. The loop must look for the reason after Wait returns.
func (p *Poller) Wake() {
	if p.state.Load() != woken && p.state.Swap(woken) == asleep {
		p.set.interrupt()
	}
}

// Close leaves the sockets open.
func (p *Poller) Close() { p.set.close() }
