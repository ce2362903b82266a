package front

import (
	"sync"
	"sync/atomic"
	"time"
)

// All subscribers are in the first loop, but nearly all the work of a wide fan-out is the cipher's and the kernel's, and
// touches only one socket. So that loop collects a turn's writes, and the other loops help to make them while it waits.

const (
	// pushTime stands for such a write, besides its bytes.
	pushTime = 4 * time.Microsecond
	// Fewer writes are not worth waking a loop for.
	pushesPerLoopMin = 4
)

// A fanOut is the writes of one turn.
type fanOut struct {
	pushes []push
	begun  atomic.Int64
	left   sync.WaitGroup
}

type push struct {
	conn *conn
	text []byte
	err  error
}

// onlyPushes reports whether a go would do nothing but write messages.
func (c *conn) onlyPushes() bool {
	return c.canPush() && c.phase == serving && c.head == nil && !c.readable && !c.writable && !c.paused && !c.pipeline.Barred() && !c.pipeline.Told()
}

// joinFanOut takes the place of such a go.
func (c *conn) joinFanOut() {
	l, cost := c.loop, pushTime+time.Duration(min(c.subscriber.Behind(), pushBytesMax))*byteTime
	c.charge(cost)
	l.owed += cost / time.Duration(len(l.server.loops))
	if !c.isInFanOut {
		c.isInFanOut, l.fanning = true, append(l.fanning, c)
	}
}

// fanOut writes to the connections that have joined. Other goes may have changed them since.
func (l *loop) fanOut() {
	if len(l.fanning) == 0 {
		return
	}
	f, texts := &fanOut{pushes: make([]push, 0, len(l.fanning))}, l.out[:0]
	for _, c := range l.fanning {
		if c.isInFanOut = false; !c.onlyPushes() {
			l.enqueue(c)
			continue
		}
		start := len(texts)
		texts = c.subscriber.Take(texts, start+pushBytesMax)
		c.noteOutput(len(texts) - start)
		f.pushes = append(f.pushes, push{conn: c, text: texts[start:]})
	}
	clear(l.fanning)
	l.fanning, l.out = l.fanning[:0], texts

	f.left.Add(len(f.pushes))
	for _, helper := range l.server.loops[1:max(1, min(len(l.server.loops), len(f.pushes)/pushesPerLoopMin))] {
		helper.soon(f.write)
	}
	f.write()
	f.left.Wait()
	for _, p := range f.pushes {
		p.end()
	}
}

// write is for any loop. One that comes late finds nothing left, so a busy helper holds nobody up.
func (f *fanOut) write() {
	for i := f.begun.Add(1) - 1; i < int64(len(f.pushes)); i = f.begun.Add(1) - 1 {
		p := &f.pushes[i]
		p.err = p.conn.transmit(p.text)
		f.left.Done()
	}
}

func (p push) end() {
	c := p.conn
	defer c.closeIfPanicked()
	switch {
	case c.phase == closed: // It had to make room for one before it.
	case p.err != nil:
		c.end(broken)
	default:
		c.settle()
	}
}
