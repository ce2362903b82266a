package front

import (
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
	// The same is assumed beyond this much for each command, and once more for the go. But only the connection is let off, not its client.
	commandTimeMax = 20 * time.Microsecond
	// byteTime stands for what the store and the network do outside its goes.
	byteTime = 2 * time.Nanosecond
)

// A share is a place in a loop's fair queue, which is a tree of three levels: the loop, its clients, and their connections.
type share struct {
	parent *branch
	conn   *conn   // if it is a connection's
	below  *branch // if it is a client's

	charged time.Duration
	spot         // in its parent's queue
	isNew   bool // it waits there for its first go
}

// A branch is a share that has others below it.
type branch struct {
	share
	ready     queue // those that have work
	newcomers int
}

// admit spaces newcomers' first goes, so that however many come, they get about as much as all the others that have work.
func (s *branch) admit(newcomer *share) {
	others := s.ready.len() - s.newcomers
	s.newcomers++
	newcomer.parent, newcomer.isNew = s, true
	newcomer.charged = s.ready.floor + goTime*time.Duration(s.newcomers)/time.Duration(others+1)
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
	for end := l.spent() + max(part, goTime); l.now+l.owed < end && l.ready.len() > 0 && !l.awaitsShedding; {
		c := l.next()
		c.parent.ready.warmNext()
		if c.onlyPushes() {
			c.joinFanOut()
			continue
		}
		began, owed, commands := l.now, l.owed, c.steps()
		c.serve(min(began+owed+goTime, end))
		l.readClock()
		c.chargeGo(l.now-began, c.steps()-commands, l.owed-owed)
		if c.needsFirstLoop {
			c.move()
		}
	}
	if l.fanOut(); l.ready.len() > 0 {
		l.server.slowed.Add(1)
	}
}

// steps rises with each command that is taken or replied to in the connection's go.
func (c *conn) steps() uint64 { return c.loop.commands.Load() + c.commands }

// spent is a clock that also runs while bytes are charged.
func (l *loop) spent() time.Duration {
	l.readClock()
	return l.now + l.owed
}

// chargeBytes is for the connection that is having its go.
func (l *loop) chargeBytes(n int) { l.owed += time.Duration(n) * byteTime }

// next takes the connection that has had least, of the client that has had least.
func (l *loop) next() *conn {
	client := l.ready.first()
	client.settleIn()
	c := client.below.ready.first().conn
	c.dequeue()
	return c
}

// enqueue gives a connection a go.
func (l *loop) enqueue(c *conn) {
	if c.place > 0 || c.phase == closed {
		return
	}
	q := &c.parent.ready
	if c.shutOut == 0 { // to wait for the window is not to be idle
		c.charged = max(c.charged, q.floor)
	}
	if midCommand := len(c.in) > 0 || c.parser.Partial(); c.head == nil && !c.paused && !c.isNew && !midCommand {
		q.forgive(&c.share)
	}
	q.push(&c.share)
	l.enqueueClient(c.parent)
}

// enqueueAnswered is enqueue for a connection whose oldest call has been answered.
func (l *loop) enqueueAnswered(c *conn) {
	if c.place > 0 || c.head != c.tail || c.paused || c.readable || c.head.replyBytes > 0 {
		l.enqueue(c)
		return
	}
	c.parent.ready.answered.push(&c.share)
	l.enqueueClient(c.parent)
}

func (l *loop) enqueueClient(client *branch) {
	if client.place == 0 {
		client.charged = max(client.charged, l.ready.floor)
		l.ready.push(&client.share)
	}
}

// dequeue takes a connection out of the queue, if it is there.
func (c *conn) dequeue() {
	for s := &c.share; s.place > 0 && (s.below == nil || s.below.ready.len() == 0); s = &s.parent.share {
		s.parent.ready.remove(s)
		s.settleIn()
	}
}

func (c *conn) charge(spent time.Duration) {
	c.share.add(spent)
	c.client.charge(spent)
}

// chargeGo is for a go that seemed to take so long. In a crowd whose requests take 15 µs, to be charged goTimeMax is to miss 25 rounds.
func (c *conn) chargeGo(took time.Duration, commands uint64, forBytes time.Duration) {
	took = min(took, goTimeMax)
	c.share.add(min(took, time.Duration(commands+1)*commandTimeMax) + forBytes)
	c.client.charge(took + forBytes)
}

// charge counts a client's time once for each loop that works for it. So it gains nothing on another client by having connections in more of them.
func (p *clientPart) charge(spent time.Duration) {
	p.share.add(spent * time.Duration(max(1, p.busyLoops.Load())))
}

func (s *share) add(spent time.Duration) {
	if s.charged += spent; s.place > 0 {
		s.parent.ready.recharge(s)
	}
}
