// Package poll lets one goroutine serve many sockets in turns.
//
// A goroutine for each socket costs a few thread wake-ups for each packet, and
// on a virtual machine those cost more than the work. A busy loop here wakes
// once a turn, and finds all that has arrived.
package poll

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/base/prefetch"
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
//
// Nor does one that has just had a lull: a whole pace in which nothing came. It then serves a few clients who each wait
// for their last answer, so a rest would gather nothing, and only delay every step of their requests.
const (
	spacing    = 8
	lullPaces  = 4                     // for which a lull is remembered
	timerSlack = 50 * time.Microsecond // by which the kernel lengthens a sleep
)

// A loop that is seldom idle for longer than this sleeps in the kernel, where it keeps its thread and
// its processor. That is the cheapest way to wake, but keeps Go's monitor awake too; so an idle one parks.
const dozeMax = time.Millisecond

// The thread that wakes a parked loop runs it too, and may be the only one awake. No
// other goroutine can wake until Go's monitor notices, which Nap makes it do.
const unnoticedMax = time.Millisecond

// A Poller is for one goroutine, but for Wake.
type Poller struct {
	set     *set
	sockets []*Socket // by descriptor
	state   atomic.Int32
	closer
	outbox outbox

	seat     seat
	loadedAt time.Time // Its turns were last long enough for a seat then.

	pace     time.Duration
	wokeAt   time.Time // from parking; zero once the monitor has noticed
	unparked bool      // See keepWatchman.
	turnAt   time.Time
	lullAt   time.Time     // when the last one ended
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
	p := &Poller{set: s, pace: pace, turnAt: time.Now()}
	p.outbox.loop = p
	return p, err
}

// Watch changes what is awaited of a socket. Breakage is always reported.
func (p *Poller) Watch(s *Socket, what Readiness) error {
	if what&Once != 0 { // It costs nothing to go on watching for these, and a system call to stop.
		what |= Readable | Ended | urgent
	}
	if what == Unwatched { // It may be on its way to another loop.
		s.Recall()
	}
	if what == s.watched {
		return nil
	}
	if err := p.set.watch(s.fd, s.watched, what); err != nil {
		return err
	}
	for s.fd >= len(p.sockets) {
		p.sockets = append(p.sockets, nil)
	}
	if s.watched, p.sockets[s.fd] = what, s; what == Unwatched {
		p.sockets[s.fd] = nil
	}
	return nil
}

// WakeOn ends a Wait whenever a descriptor that is no socket is readable.
func (p *Poller) WakeOn(fd int) error { return p.set.watch(fd, Unwatched, Readable) }

// Wait begins the next turn. It returns once it has told some sockets that they
// are ready, after a Wake, or at the latest after about the timeout.
func (p *Poller) Wait(timeout time.Duration) {
	p.outbox.flush()
	p.closeDiscarded()
	now := time.Now()
	if p.idleTime < p.pace && p.turnTime > p.pace/4 {
		p.loadedAt = now
	}
	if !p.seat.keep(now, p.loadedAt) {
		keepThread(p.idleTime < p.pace)
	}
	began, due, took := now, now.Add(timeout), now.Sub(p.turnAt)
	if !p.wokeAt.IsZero() && now.Sub(p.wokeAt) > unnoticedMax {
		p.wokeAt = time.Time{}
		Nap(0)
	}
	p.turnTime += (min(took, p.pace) - p.turnTime) / 8
	if rest := min(p.restAfter(took, now), timeout) - timerSlack; rest > 0 {
		doze(rest)
		now = time.Now()
	}
	p.await(due)
	p.state.Store(awake)
	if p.turnAt = time.Now(); p.turnAt.Sub(began) > p.pace && p.turnAt.Sub(now) > timerSlack { // A rest that ran over is none.
		p.lullAt = p.turnAt
	}
	p.idleTime += (min(p.turnAt.Sub(now), 8*dozeMax) - p.idleTime) / 8
	p.keepWatchman()
	p.set.report(p.warm)
	p.set.report(p.report)
	p.outbox.report(p.report)
}

// restAfter returns how long to rest after a turn that took so long, and has just ended.
func (p *Poller) restAfter(took time.Duration, now time.Time) time.Duration {
	if p.idleTime >= p.pace || now.Sub(p.lullAt) < lullPaces*p.pace {
		return 0
	}
	return min(p.pace, spacing*p.turnTime) - took
}

// keepWatchman is for a loop that has been woken by the one thread that watches Go's poller, and may now keep that thread while it dozes.
// Every parked goroutine would then sleep through its input. To start a goroutine wakes another thread, which goes on to take up the watch.
func (p *Poller) keepWatchman() {
	if p.unparked && p.idleTime < dozeMax {
		p.unparked = false
		go func() {}()
	}
}

// StepDown is for a loop whose goroutine is about to end or to do something else. It gives up the seat and the thread.
func (p *Poller) StepDown() {
	if p.loadedAt = (time.Time{}); !p.seat.keep(time.Now(), p.loadedAt) {
		keepThread(false)
	}
}

// TurnBegan returns when the last Wait stopped waiting, and began to tell the sockets.
func (p *Poller) TurnBegan() time.Time { return p.turnAt }

// keepThread ties a busy loop to its thread. The kernel places threads by their recent load, so it would
// take each new one for nearly idle, and crowd others onto its core. A loop that parks is cheaper to wake untied.
// So a loop must keep no coroutine, such as that of iter.Pull, from one turn to the next: Go would end the process (B620).
func keepThread(busy bool) {
	if runtime.UnlockOSThread(); busy {
		runtime.LockOSThread()
	}
}

// await collects the sockets that are ready.
func (p *Poller) await(due time.Time) {
	var first time.Duration
	left := time.Until(due)
	sleeps := left > 0 && p.state.CompareAndSwap(awake, asleep)
	if sleeps && left > dozeMax && p.idleTime < dozeMax {
		first = dozeMax
	}
	if !p.set.collect(first) && sleeps {
		if !p.seat.taken {
			keepThread(false)
		}
		p.set.park(max(time.Until(due), 1)) // 0 would turn the alarm off
		p.wokeAt, p.unparked = time.Now(), true
	}
}

// warm asks the processor for a socket that is about to be reported. Of thousands, each has left the cache since its last use.
func (p *Poller) warm(fd int, _ Readiness) {
	if fd >= 0 && fd < len(p.sockets) {
		prefetch.Value(p.sockets[fd])
	}
}

func (p *Poller) report(fd int, is Readiness) {
	if fd >= 0 && fd < len(p.sockets) && p.sockets[fd] != nil {
		s := p.sockets[fd]
		s.stopsShort = s.stopsShort || s.watched&Once != 0 && is&(Ended|Broken|urgent) != 0
		s.Ready(is)
	}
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

// Close leaves the sockets open that have not been discarded.
func (p *Poller) Close() {
	p.closeDiscarded()
	p.closing.Wait()
	p.set.close()
}

// Pollers are those of several loops.
type Pollers []*Poller

// NewPollers returns so many, as New does.
func NewPollers(n int, pace time.Duration) (all Pollers, _ error) {
	for range n {
		p, err := New(pace)
		if err != nil {
			all.Close()
			return nil, err
		}
		all = append(all, p)
	}
	return all, nil
}

// Wake wakes them all.
func (all Pollers) Wake() {
	for _, p := range all {
		p.Wake()
	}
}

// Close closes them all.
func (all Pollers) Close() {
	for _, p := range all {
		p.Close()
	}
}
