package poll

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Nearly half of a busy loop's time is the kernel's sending of small replies, for which any thread will do. So a loop that has more
// work waiting may post a write to its outbox. A thread with nothing to do sends it from there, and the loop sends whatever is left
// when its turn ends. See journal/idle-threads-send.md.

const (
	lettersMax     = 16
	letterBytesMax = 480
	// Fewer letters are not worth waking a thread for.
	lettersWorthWaking = 3
)

// An outbox is a ring of letters.
type outbox struct {
	loop    *Poller
	sender  atomic.Pointer[Bell] // It is nil if no thread has offered to send.
	ringing sync.Mutex           // The sender is not closed while this is held.

	posted, begun atomic.Uint64 // These count letters.
	letters       [lettersMax]letter

	stuck []int // The kernel has not taken all of a letter to these descriptors. Only the loop uses this.
}

// A letter is one write. From when it is posted until it is done, it belongs to whichever thread begins it.
type letter struct {
	outbox *outbox
	socket *Socket // It is nil while the letter's place is free. Only the loop uses this.

	fd, size, sent int
	done           atomic.Bool
	text           [letterBytesMax]byte
}

// Post calls write, whose small write to the socket may be left to another thread. Until Recall, Unsent and Taken may then leave that out.
// If the kernel does not take it all, the socket is reported as Writable, and has the rest among its Unsent.
func (p *Poller) Post(s *Socket, write func() error) error {
	if p.outbox.sender.Load() != nil {
		s.outbox = &p.outbox
		defer func() { s.outbox = nil }()
	}
	return write()
}

// Recall returns once the socket has nothing in an outbox. Whatever writes to it or closes it does this first.
func (s *Socket) Recall() {
	for l := s.letter; l != nil && !l.collect(); {
		if !l.outbox.sendNext() {
			runtime.Gosched() // Another thread is in the middle of it.
		}
	}
}

// post reports whether there was room.
func (o *outbox) post(s *Socket, text []byte) bool {
	n := o.posted.Load()
	l := &o.letters[n%lettersMax]
	if len(text) > letterBytesMax || !l.collect() {
		return false
	}
	l.outbox, l.socket, l.fd, l.size, s.letter = o, s, s.fd, copy(l.text[:], text), l
	l.done.Store(false)
	if o.posted.Store(n + 1); n+1-o.begun.Load() == lettersWorthWaking {
		o.ringing.Lock()
		defer o.ringing.Unlock()
		if sender := o.sender.Load(); sender != nil {
			sender.Ring()
		}
	}
	return true
}

func (o *outbox) setSender(b *Bell) {
	o.ringing.Lock()
	defer o.ringing.Unlock()
	o.sender.Store(b)
}

// sendNext is for any goroutine. It reports whether there was a letter that nobody had begun.
func (o *outbox) sendNext() bool {
	n := o.begun.Load()
	if n == o.posted.Load() {
		return false
	}
	if o.begun.CompareAndSwap(n, n+1) {
		l := &o.letters[n%lettersMax]
		sent, _ := write(l.fd, l.text[:l.size]) // The loop meets any error again, when it sends the rest.
		l.sent = max(sent, 0)
		isStuck := sent < l.size
		if l.done.Store(true); isStuck {
			o.loop.Wake()
		}
	}
	return true
}

// collect tells the socket what has become of a letter that is done, and reports whether its place is free.
func (l *letter) collect() bool {
	s := l.socket
	if s == nil || !l.done.Load() {
		return s == nil
	}
	l.socket, s.letter = nil, nil
	if s.keep(l.text[:l.size], l.sent); l.sent < l.size {
		l.outbox.stuck = append(l.outbox.stuck, l.fd)
		l.outbox.loop.Wake()
	}
	return true
}

// flush ends a turn.
func (o *outbox) flush() {
	for o.sendNext() {
	}
}

// report begins one.
func (o *outbox) report(report func(fd int, is Readiness)) {
	for i := range min(o.posted.Load(), lettersMax) {
		o.letters[i].collect()
	}
	for _, fd := range o.stuck {
		report(fd, Writable)
	}
	o.stuck = o.stuck[:0]
}
