package front

import (
	"time"
)

// Clients share each loop by start-time fair queueing, and a client's connections share its part likewise. Each is charged
// the time that its goes really take, and the bytes that it gives the store and gets back. The one that has been
// charged least goes next. Nothing is rationed by the clock, so nobody waits while the node has nothing else to do.
//
// That decides whose commands are taken. A reply that is ready ends a request which has had its turn, and to hold it back would only
// make its client resend. So it is written whatever the charge, by a go that takes no input.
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

	answered   fifo  // those that have replies to write, which take turns
	inAnswered share // This is a client's place in its loop's.
}

// len counts twice those that have both a reply and other work.
func (s *branch) len() int { return s.ready.len() + s.answered.len }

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
	for end := l.spent() + max(part, goTime); l.now+l.owed < end && l.hasWork() && !l.awaitsShedding; {
		c := l.next()
		l.warmNext(c.parent)
		c.checkWaitForGo()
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
	if l.fanOut(); l.hasWork() {
		l.server.slowed.Add(1)
	}
}

func (l *loop) hasWork() bool { return l.len() > 0 }

func (c *conn) isQueued() bool { return c.place+c.inAnswered.place > 0 }

// steps rises with each command that is taken or replied to in the connection's go.
func (c *conn) steps() uint64 { return c.loop.commands.Load() + c.commands }

// spent is a clock that also runs while bytes are charged.
func (l *loop) spent() time.Duration {
	l.readClock()
	return l.now + l.owed
}

// chargeBytes is for the connection that is having its go.
func (l *loop) chargeBytes(n int) { l.owed += time.Duration(n) * byteTime }

// next takes by turns a connection that has a reply to write, and the one that has had least, of the client that has had least.
// Answers come in bursts, and if those held up the reading, requests would reach the store in bursts too.
func (l *loop) next() *conn {
	if l.onlyReplies = l.answered.len > 0 && (!l.onlyReplies || l.ready.len() == 0); l.onlyReplies {
		client := l.answered.peek(0)
		c := client.below.answered.peek(0).conn
		if c.leaveAnswered(); client.place > 0 && l.answered.len > 1 {
			l.answered.remove(client)
			l.answered.push(client)
		}
		return c
	}
	l.ready.relent(l.now)
	client := l.ready.first()
	client.settleIn()
	client.below.ready.relent(l.now)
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
	if client := c.parent; client.place == 0 {
		client.charged = max(client.charged, l.ready.floor)
		l.ready.push(&client.share)
	}
}

// enqueueAnswered is enqueue for a connection whose oldest call has been answered.
func (l *loop) enqueueAnswered(c *conn) {
	switch client := c.parent; {
	case c.pipeline.Barred(): // It must read before it writes. See conn.serve.
		l.enqueue(c)
	case c.inAnswered.place == 0 && c.phase != closed:
		if client.answered.push(&c.inAnswered); client.inAnswered.place == 0 {
			l.answered.push(&client.inAnswered)
		}
	}
}

// dequeue takes a connection out of the queue, if it is there.
func (c *conn) dequeue() {
	for s := &c.share; s.place > 0 && (s.below == nil || s.below.ready.len() == 0); s = &s.parent.share {
		s.parent.ready.remove(s)
		s.settleIn()
	}
	c.leaveAnswered()
}

func (c *conn) leaveAnswered() {
	if client := c.parent; c.inAnswered.place > 0 {
		if client.answered.remove(&c.inAnswered); client.answered.len == 0 {
			c.loop.answered.remove(&client.inAnswered)
		}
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
