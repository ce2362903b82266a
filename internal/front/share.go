package front

import (
	"container/heap"
	"time"
)

// Clients share each loop by start-time fair queueing, and a client's connections share its part likewise. Each is charged
// the time that its goes really take, and the bytes that it gives the store and gets back. The one that has been
// charged least goes next. Nothing is rationed by the clock, so nobody waits while the node has nothing else to do.
const (
	// A connection's go ends after about this long, or after one command.
	goTime = 100 * time.Microsecond
	// A go that seems longer than this was preempted, which is no fault of the connection's.
	goTimeMax = 4 * goTime
	// byteTime stands for what the store and the network do outside its goes.
	byteTime = 2 * time.Nanosecond
)

// A share is a place in a loop's fair queue, which is a tree of three levels: the loop, its clients, and their connections.
type share struct {
	parent *share
	conn   *conn // if it is a connection's

	charged time.Duration
	place   int  // in its parent's queue, from 1; or 0
	isNew   bool // it waits there for its first go

	ready     queue         // those below it that have work
	floor     time.Duration // the charge of the one that is being served. Nobody saves up by being idle
	newcomers int
}

// admit spaces newcomers' first goes, so that however many come, they get about as much as all the others that have work.
func (s *share) admit(newcomer *share) {
	others := len(s.ready) - s.newcomers
	s.newcomers++
	newcomer.parent, newcomer.isNew = s, true
	newcomer.charged = s.floor + goTime*time.Duration(s.newcomers)/time.Duration(others+1)
}

func (s *share) settleIn() {
	if s.isNew {
		s.isNew = false
		s.parent.newcomers--
	}
}

// serve gives connections their goes, for about the given time.
func (l *loop) serve(part time.Duration) {
	l.unblock()
	for end := l.spent() + max(part, goTime); l.now+l.owed < end && len(l.ready) > 0 && !l.awaitsShedding; {
		c := l.next()
		began, owed := l.now, l.owed
		c.serve(min(began+owed+goTime, end))
		l.readClock()
		c.charge(min(l.now-began, goTimeMax) + l.owed - owed)
		if c.needsFirstLoop {
			c.move()
		}
	}
	if len(l.ready) > 0 {
		l.server.slowed.Add(1)
	}
}

// spent is a clock that also runs while bytes are charged.
func (l *loop) spent() time.Duration {
	l.readClock()
	return l.now + l.owed
}

// chargeBytes is for the connection that is having its go.
func (l *loop) chargeBytes(n int) { l.owed += time.Duration(n) * byteTime }

// next takes the connection that has had least, of the client that has had least.
func (s *share) next() *conn {
	for ; s.conn == nil; s = s.ready[0] {
		s.floor = max(s.floor, s.ready[0].charged)
		s.ready[0].settleIn()
	}
	s.dequeue()
	return s.conn
}

func (l *loop) enqueue(c *conn) {
	for s := &c.share; s.parent != nil && s.place == 0 && c.phase != closed; s = s.parent {
		if s.conn == nil || c.shutOut == 0 { // to wait for the window is not to be idle
			s.charged = max(s.charged, s.parent.floor)
		}
		heap.Push(&s.parent.ready, s)
	}
}

func (s *share) dequeue() {
	for ; s.place > 0 && len(s.ready) == 0; s = s.parent {
		heap.Remove(&s.parent.ready, s.place-1)
		s.settleIn()
	}
}

// charge counts a client's time once for each loop that works for it. So it gains nothing on another client by having connections in more of them.
func (c *conn) charge(spent time.Duration) {
	c.share.add(spent)
	c.client.share.add(spent * time.Duration(max(1, c.client.busyLoops.Load())))
}

func (s *share) add(spent time.Duration) {
	if s.charged += spent; s.place > 0 {
		heap.Fix(&s.parent.ready, s.place-1)
	}
}

// A queue is a heap of shares, by their charges.
type queue []*share

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].charged < q[j].charged }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i+1, j+1
}

func (q *queue) Push(x any) {
	s := x.(*share)
	*q = append(*q, s)
	s.place = len(*q)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	s := (*q)[last]
	s.place, (*q)[last], *q = 0, nil, (*q)[:last]
	return s
}
