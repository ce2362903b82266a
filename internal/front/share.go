package front

import (
	"container/heap"
	"time"
)

// Connections share the loop by start-time fair queueing. Each is charged the time that its goes really
// take, and the bytes that it gives the store and gets back. The one that has been charged least goes next. Nothing
// is rationed by the clock, so nobody waits while the node has nothing else to do.
const (
	// A connection's go ends after about this long, or after one command.
	goTime = 100 * time.Microsecond
	// A go that seems longer than this was preempted, which is no fault of the connection's.
	goTimeMax = 4 * goTime
	// byteTime stands for what the store and the network do outside its goes.
	byteTime = 2 * time.Nanosecond
)

// A share is one connection's account.
type share struct {
	charged time.Duration
	queue   *queue // that it waits in, if any
	place   int    // there
}

type shares struct {
	ready, blocked queue         // for the loop, and with a large command
	floor          time.Duration // the charge of whoever is being served. Nobody saves up by being idle
	owed           time.Duration // all that has been charged for bytes
}

// serve is the clients' part of a turn.
func (l *loop) serve(part time.Duration) {
	defer l.poller.Dispatch()
	l.written = 0
	for end := l.spent() + max(part, goTime); l.now+l.owed < end; {
		c := l.next()
		if c == nil {
			return
		}
		c.dequeue()
		l.floor = max(l.floor, c.charged)
		began, owed := l.now, l.owed
		c.serve(min(began+owed+goTime, end))
		l.readClock()
		c.charge(min(l.now-began, goTimeMax) + l.owed - owed)
	}
	l.server.slowed.Add(uint64(min(1, len(l.ready))))
}

// spent is a clock that also runs while bytes are charged.
func (l *loop) spent() time.Duration {
	l.readClock()
	return l.now + l.owed
}

// chargeBytes is for the connection that is having its go.
func (l *loop) chargeBytes(n int) { l.owed += time.Duration(n) * byteTime }

// next returns the connection that has had least, of those that can go on.
func (l *loop) next() (c *conn) {
	if len(l.ready) > 0 {
		c = l.ready[0]
	}
	if len(l.blocked) > 0 && l.largeBytes < windowBytes && (c == nil || l.blocked[0].charged <= c.charged) {
		c = l.blocked[0]
	}
	return c
}

func (l *loop) enqueue(c *conn) {
	if c.queue == nil {
		c.charged = max(c.charged, l.floor)
	}
	c.join(&l.ready)
}

func (l *loop) awaitRoom(c *conn) { c.join(&l.blocked) }

func (c *conn) join(q *queue) {
	if c.queue != q && c.phase != closed {
		c.dequeue()
		heap.Push(q, c)
	}
}

func (c *conn) dequeue() {
	if c.queue != nil {
		heap.Remove(c.queue, c.place)
	}
}

func (c *conn) charge(spent time.Duration) {
	if c.charged += spent; c.queue != nil {
		heap.Fix(c.queue, c.place)
	}
}

// A queue is a heap of connections, by their charges.
type queue []*conn

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].charged < q[j].charged }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *queue) Push(x any) {
	c := x.(*conn)
	c.queue, c.place, *q = q, len(*q), append(*q, c)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	c := (*q)[last]
	c.queue, (*q)[last], *q = nil, nil, (*q)[:last]
	return c
}
