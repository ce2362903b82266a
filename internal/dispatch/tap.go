package dispatch

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// A loop takes so much from one twin in a turn, and so much at a time.
	tapTurnBytes, tapReadBytes = 256 << 10, 32 << 10
	// A longer reply is left to the twin's goroutine, since it may have to wait for its turn. See intake.
	tapReplyBytesMax = longReplyBytesMin / 2
)

// A tap lies between a twin's connection and its intake. A loop must not wait, so the tap lets a reply be parsed only once it has all come.
type tap struct {
	link *link
	conn *connection
	line Line
	wake chan struct{} // It has the twin's goroutine read.

	hasArrived bool // It is in Loop.arrived. Only the loop uses this.

	mu      sync.Mutex // Whoever reads holds it. The goroutine keeps it for good once the connection has ended.
	buffer  *[]byte    // It has what has come of the next reply, and is nil if nothing has.
	framer  framer
	unread  []byte // This is what the parser has been given, and has yet to take.
	mayWait bool   // The parser may go on to the connection itself.
	reply   Reply
	err     error
}

var tapBuffers = sync.Pool{New: func() any { return new([]byte) }}

// attach gives a new connection to the twin's loop. One that the loop cannot watch is left to the goroutines.
func (l *link) attach(conn *connection) error {
	if conn.from.Buffered() > 0 {
		return errors.New("a reply to no request")
	}
	t := &tap{link: l, conn: conn, wake: make(chan struct{}, 1)}
	t.mu.Lock() // It is opened by keepReading.
	line, err := l.loop.Watch(conn.outlet.Conn, func() {
		if !t.hasArrived {
			t.hasArrived, l.loop.arrived = true, append(l.loop.arrived, t)
		}
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	} else if err == nil {
		t.line, conn.tap, conn.outlet.Conn, conn.intake.source = line, t, line, t
	}
	return err
}

// keepReading is the twin's goroutine. It returns why the connection has ended.
func (t *tap) keepReading() error {
	t.mu.Unlock()
	for {
		select {
		case <-t.line.Done():
			t.mu.Lock()
			return cmp.Or(t.err, net.ErrClosed)
		case <-t.wake:
		}
		t.mu.Lock()
		for t.readArrived(false) || t.err == nil && t.framer.isLong && t.readLong() {
		}
		t.mu.Unlock()
	}
}

// readOnLoop reports whether more may be waiting.
func (t *tap) readOnLoop() (more bool) {
	if !t.mu.TryLock() {
		signal(t.wake)
		return false
	}
	defer t.mu.Unlock()
	if more = t.readArrived(true); t.framer.isLong {
		signal(t.wake)
	}
	return more
}

// readArrived passes on the replies that have come whole, up to a long one. It reports whether it has stopped only to let others have their turn.
func (t *tap) readArrived(onLoop bool) (more bool) {
	if t.buffer == nil {
		t.buffer = tapBuffers.Get().(*[]byte)
	}
	in, left := *t.buffer, tapTurnBytes
	for t.err == nil && !t.framer.isLong && left > 0 {
		in = slices.Grow(in, tapReadBytes)
		n, err := t.conn.Read(in[len(in):][:tapReadBytes])
		in, left = in[:len(in)+n], left-n
		if whole := t.framer.frame(in); whole > 0 {
			for t.unread = in[:whole]; t.err == nil && len(t.unread)+t.conn.from.Buffered() > 0; {
				t.readOne(onLoop)
			}
			in = in[:copy(in, in[whole:])]
		}
		if errors.Is(err, syscall.EAGAIN) {
			break
		}
		t.fail(err)
	}
	t.link.receiving.Store(len(in) > 0)
	if *t.buffer, t.unread = in, nil; len(in) == 0 {
		tapBuffers.Put(t.buffer)
		t.buffer = nil
	}
	return left <= 0
}

// readLong waits for the rest of a long reply, and reports whether the connection goes on.
func (t *tap) readLong() bool {
	t.unread, t.mayWait = *t.buffer, true
	t.readOne(false)
	next, _ := t.conn.from.Peek(t.conn.from.Buffered())
	*t.buffer = append(append((*t.buffer)[:0], next...), t.unread...)
	_, _ = t.conn.from.Discard(len(next)) // They are in its buffer.
	t.unread, t.mayWait, t.framer = nil, false, framer{}
	return t.err == nil
}

func (t *tap) readOne(onLoop bool) {
	t.fail(t.link.readOne(&t.reply, t.conn.from, &t.conn.intake, onLoop))
}

func (t *tap) fail(err error) {
	if err != nil && t.err == nil {
		t.err = err
		t.line.Close()
	}
}

// Read is for the parser.
func (t *tap) Read(p []byte) (int, error) {
	if len(t.unread) > 0 {
		n := copy(p, t.unread)
		t.unread = t.unread[n:]
		return n, nil
	}
	for t.mayWait {
		if n, err := t.conn.Read(p); !errors.Is(err, syscall.EAGAIN) {
			return n, err
		} else if n > 0 {
			return n, nil
		}
		t.line.AwaitInput()
	}
	return 0, io.ErrUnexpectedEOF
}

// A framer finds where replies end, and looks at each line only once.
type framer struct {
	at     int   // The next line begins there, which may be beyond what has come.
	due    int64 // The present reply has so many more items than the one that is next.
	ends   bool  // That reply ends where the next line begins.
	isLong bool  // It is too long for a loop, or it is no reply, which the parser will say.
}

// frame returns how many bytes at the start of the input are whole replies. The next input must go on from there.
func (f *framer) frame(in []byte) (whole int) {
	for f.at <= len(in) && !f.isLong {
		if f.ends {
			whole, f.ends = f.at, false
		}
		length := bytes.IndexByte(in[f.at:], '\n') + 1
		if length == 0 {
			break
		}
		f.take(in[f.at:][:length])
	}
	f.at -= whole
	f.isLong = f.isLong || max(f.at, len(in)-whole) > tapReplyBytesMax
	return whole
}

func (f *framer) take(line []byte) {
	f.at += len(line)
	switch kind := line[0]; kind {
	case resp.NumberKind:
		return
	case '$', '!', '=', '?', resp.OutboxKind, '*', '~', '%':
		n, ok := resp.ParseInt(line[1:max(1, len(line)-len("\r\n"))])
		switch {
		case !ok || n > replyLengthMax:
			f.isLong = true
		case n < 0:
		case kind == '%':
			f.due += 2 * n
		case hasItems(kind):
			f.due += n
		default:
			f.at += int(n) + len("\r\n")
		}
		if kind == resp.OutboxKind { // It comes before the reply's first item.
			return
		}
	}
	if f.ends = f.due == 0; !f.ends {
		f.due--
	}
}
