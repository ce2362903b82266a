package front

import (
	"container/heap"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/net/security"
)

// Clients share the loop by start-time fair queueing, and a client's connections share its part likewise. Each is charged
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

// An origin names a client: the connections from one address that first logged in as one user.
type origin struct {
	source netip.Prefix
	login  security.Login
}

// A share is an account, in a tree of three levels: the loop's, its clients', and their connections'.
type share struct {
	parent *share
	conn   *conn // if it is a connection's
	number int   // if it is a client's
	// These are for a client too. See origin.hashes.
	hostHash, loginHash uint64

	held    [pools]int
	replies replyAccount
	ofUser  *userReplies // if it is a client's, and there are logins
	// heldBack marks a client whose connections are to take no more memory, since they cannot be closed. See shed.
	heldBack    atomic.Bool
	onProbation atomic.Bool // It marks a connection that may have replaced a slow reader. See shedLaggards.
	// keyBytes is the most that a client's wide reads have got for each key. It halves in each tick.
	keyBytes int

	charged time.Duration
	place   int  // in its parent's queue, from 1; or 0
	isNew   bool // it waits there for its first go

	ready     queue         // those below it that have work
	floor     time.Duration // the charge of the one that is being served. Nobody saves up by being idle
	newcomers int
}

// open gives a new connection its account.
func (l *loop) open(c *conn) {
	if l.clients[c.origin] == nil {
		l.clientsSeen++
		host, login := c.origin.hashes()
		l.clients[c.origin] = &share{number: l.clientsSeen, hostHash: host, loginHash: login, ofUser: l.repliesOfUser(c)}
		l.admit(l.clients[c.origin])
	}
	l.clients[c.origin].admit(&c.share)
	c.conn, c.pipeline.Streams = c, &l.streams
	c.hold(sockets, 1)
	c.checkProbation()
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
	defer l.poller.Dispatch()
	l.written = 0
	l.unblock()
	for end := l.spent() + max(part, goTime); l.now+l.owed < end && len(l.ready) > 0; {
		c := l.next()
		began, owed := l.now, l.owed
		c.serve(min(began+owed+goTime, end))
		l.readClock()
		c.charge(min(l.now-began, goTimeMax) + l.owed - owed)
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

func (s *share) charge(spent time.Duration) {
	for ; s.parent != nil; s = s.parent {
		if s.charged += spent; s.place > 0 {
			heap.Fix(&s.parent.ready, s.place-1)
		}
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
