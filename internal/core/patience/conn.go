package patience

import (
	"bytes"
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/base/fifo"
)

const (
	// GiveUpAfter is a little under the shortest timeout of a client that closes its connection before it resends: redis-rb's 1 s.
	GiveUpAfter = 850 * time.Millisecond
	// StalledAfter is the same for one that leaves its connection open, and allows for a late Tick: Redisson waits 3 s.
	StalledAfter = 2700 * time.Millisecond
	// TickEvery is how often a connection that waits needs a Tick.
	TickEvery = 100 * time.Millisecond

	// ResendWithin covers a pause of 3 s before a client's first resend.
	ResendWithin = 3500 * time.Millisecond
	// resendAgainWithin covers the later pauses, which grow. Those of redis-py reach 10 s.
	resendAgainWithin = 12 * time.Second
	// RestWithin is how long a client may take between two commands of a pipeline. redis-rb 4 writes each by itself, and its thread may lose its turn.
	RestWithin = 250 * time.Millisecond
	// crossingTime is for how long a reply and the end of its connection may be on their way past each other.
	crossingTime = 100 * time.Millisecond

	// followingBytesMax is how much of the input behind its first write tells one volley from another.
	followingBytesMax = 4 << 10
)

// A Kind is a kind of Event.
type Kind uint8

const (
	// Input is for Bytes that are about to be parsed.
	Input Kind = iota + 1
	// Take is for a request that is about to be sent to the cluster. Only this has a Verdict other than Run.
	Take
	// Reply is for the reply to the oldest request, as it leaves.
	Reply
	// Progress is for a client that has made room for replies.
	Progress
	// Tick is for a connection whose oldest request has no answer yet.
	Tick
	// End is for the end of the client's input, as soon as that is known. A reset may follow it, as a second End.
	End
)

// An Event is something that has happened on a connection. Each field names the kinds that use it.
type Event struct {
	Kind Kind

	Paused     bool // Input: all earlier input had been taken when this arrived.
	Owed       bool // Input, End: the client was still owed a reply.
	Missed     bool // Input: it arrived while the forwarder stood still for GiveUpAfter.
	Reset      bool // End: the client has thrown replies away.
	Blocks     bool // Reply, Tick: the request is one that may wait for data, so silence is no stall.
	Succeeded  bool // Reply
	Backlogged bool // Take, Tick: there is input that cannot be read yet, behind which the client may have closed.

	// Write is for Take and Reply. It is a hash of the client's host and login and of the request, if that
	// would take effect again when resent. It is 0 for a read, a request that blocks, and one with a token.
	// But a request that keeps the input behind it from being taken stands for the writes that may be there.
	Write uint64
	// Since is for Take. It is the earliest time at which the request may have arrived.
	Since time.Duration
	// Unseen is for Take. The request arrived while the forwarder stood still for StalledAfter, so a copy may have come right behind it.
	Unseen bool
	// CanWait is for Take. It allows the verdict Wait.
	CanWait bool
	// Bytes is for Input and Take. For Take, it is what has arrived behind the request. It is not kept.
	Bytes []byte
}

func (e *Event) stalledAfter() time.Duration {
	if e.Backlogged {
		return GiveUpAfter
	}
	return StalledAfter
}

// A Verdict says what to do with a request.
type Verdict uint8

const (
	Run  Verdict = iota
	Copy         // It may be a copy, or part of one. A write is answered UNCERTAIN, and a read is refused.
	Gone         // Its client has given up. It is refused as not done.
	Wait         // Only what follows it can tell. It is to be taken again once more has arrived, or after RestWithin.
)

// A Conn is the rule's state for one client's connection. The zero value is ready.
type Conn struct {
	servedAt  time.Duration // When a request last succeeded, or the client made room for replies.
	repliedAt time.Duration // The same, but an error counts too.
	inputAt   time.Duration

	volley     volley
	unanswered []write
	memory     fifo.Memory[write]
	copying    copying

	lease     *lease // It is set while the connection is stalled, and once it has ended late.
	marked    int    // So many of the unanswered writes have marks under that lease.
	mayRepeat bool   // Its next write may be a copy of one of its own.
	movedOn   bool   // Something has been taken since the end of the last stall.

	ended, gaveUp bool
}

// A volley is what a connection sends from when it is owed nothing until it is owed nothing again.
type volley struct {
	begun     bool
	began     time.Duration
	first     uint64 // its first write
	following []byte
	requests  int   // from that write on
	mark      *mark // the latest that was made of it

	unsureUntil time.Duration // If the connection ends before then, the client may have missed a late reply.
	hasCopy     bool
}

type write struct {
	hash    uint64
	since   time.Duration
	isFirst bool
}

// copying is the state of a connection that seems to be resending a marked volley.
type copying struct {
	of       *mark
	left     int    // So many of the volley's requests have yet to come.
	expected []byte // So has this part of its following bytes.
	until    time.Duration
}

// Step takes one event. Times must not go back.
func (c *Conn) Step(now time.Duration, e Event, shared Shared) Verdict {
	switch e.Kind {
	case Input:
		c.input(now, &e)
	case Take:
		return c.take(now, &e, shared)
	case Reply:
		c.reply(now, &e, shared)
	case Progress:
		c.servedAt, c.repliedAt = now, now
	case Tick:
		c.tick(now, &e, shared)
	case End:
		c.end(now, &e, shared)
	}
	return Run
}

// WaitsSince returns from when the patience of a request that arrived at the given time counts.
func (c *Conn) WaitsSince(arrived time.Duration) time.Duration { return max(arrived, c.servedAt) }

// GaveUp reports whether the client has left after a wait, so that nothing more may be sent for it.
func (c *Conn) GaveUp() bool { return c.gaveUp }

// HeldBytes returns how much memory the connection keeps alive for the rule.
func (c *Conn) HeldBytes() int {
	const writeBytes = 24
	return cap(c.volley.following) + cap(c.unanswered)*writeBytes
}

// Shrink frees that memory, if the connection has been owed nothing for so long that its last volley can no longer be resent.
func (c *Conn) Shrink(now time.Duration) {
	if len(c.unanswered) == 0 && now-max(c.repliedAt, c.inputAt) > ResendWithin {
		c.volley, c.unanswered, c.memory = volley{}, nil, fifo.Memory[write]{}
	}
}

func (c *Conn) silence(now time.Duration) time.Duration {
	return now - max(c.volley.began, c.repliedAt)
}

func (c *Conn) input(now time.Duration, e *Event) {
	c.gaveUp = c.gaveUp || c.ended && e.Missed // A quick reply to its first command must not pass for progress.
	v, k := &c.volley, &c.copying
	if k.of != nil {
		// Refusals are quick, so a long copy may seem to pause. Past the bytes that are known, only time can show that it has ended.
		pastKnown := len(k.expected) == 0 && len(k.of.following) == followingBytesMax && now-c.inputAt < GiveUpAfter && now <= k.until
		differs, continues := !agree(k.expected, e.Bytes), k.left > 0 && (pastKnown || len(k.expected) > 0)
		if k.expected = k.expected[min(len(k.expected), len(e.Bytes)):]; differs || e.Paused && !continues {
			*k = copying{}
		}
	}
	if e.Paused && !e.Owed && k.of == nil {
		*v = volley{following: v.following[:0]}
	}
	if v.first != 0 {
		v.follow(e.Bytes)
	}
	// A connection is spared its own marks within a pipeline, and once it has been answered and has gone on to something else.
	// A worker of RQ repeats some writes every few seconds, and exits after any error.
	if c.inputAt = now; e.Paused {
		c.mayRepeat = c.lease != nil || !c.movedOn
	}
}

func (v *volley) follow(more []byte) {
	v.following = append(v.following, more[:min(len(more), followingBytesMax-len(v.following))]...)
}

func (c *Conn) take(now time.Duration, e *Event, shared Shared) Verdict {
	v, waited := &c.volley, now-max(e.Since, c.repliedAt)
	if c.gaveUp = c.gaveUp || c.ended && waited >= GiveUpAfter; c.gaveUp {
		return Gone
	}
	if !v.begun {
		v.begun, v.began = true, e.Since
	}
	verdict := Run
	if c.copying.of != nil || e.Write != 0 && !shared.IsEmpty() {
		if verdict = c.compare(e, shared); verdict == Wait {
			return Wait
		}
		v.hasCopy = v.hasCopy || verdict == Copy
	}
	if e.Write != 0 {
		c.unanswered = c.memory.Append(c.unanswered, write{e.Write, e.Since, v.first == 0})
		if v.first == 0 {
			v.first = e.Write
			v.follow(e.Bytes)
		}
	}
	if v.first != 0 {
		v.requests++
	}
	if c.mayRepeat, c.movedOn = c.mayRepeat && e.Write == 0, true; e.Unseen || waited >= e.stalledAfter() { // Its copy may be waiting to be taken too.
		c.mark(now, e.Since, shared)
	}
	return verdict
}

// compare uses up a mark only once all the requests that it stands for have been refused. Otherwise the true copy may be yet to come.
func (c *Conn) compare(e *Event, shared Shared) Verdict {
	marks, k := shared.Lock(), &c.copying
	defer shared.Unlock()
	if k.of == nil {
		m := marks.find(e, func(m *mark) bool { return m.lease.owner != c || c.mayRepeat || e.Unseen })
		if m == nil {
			return Run
		}
		if e.CanWait && len(e.Bytes) == 0 && len(m.following) > 0 { // Every push of Sidekiq's begins with the same write.
			return Wait
		}
		*k = copying{m, m.requests, m.following[min(len(m.following), len(e.Bytes)):], m.lease.until}
	} else if own := marks.find(e, func(m *mark) bool { return m.lease == k.of.lease && !m.isVolley }); own != nil {
		own.count--
	}
	if k.left--; k.left == 0 {
		k.of.count--
	}
	if k.left <= 0 && !k.of.goesOn {
		*k = copying{}
	}
	return Copy
}

func (c *Conn) tick(now time.Duration, e *Event, shared Shared) {
	limit := e.stalledAfter()
	switch silence := c.silence(now); {
	case e.Blocks:
	case c.ended: // It closed too soon to have timed out, and may only have closed its own half.
		c.gaveUp = c.gaveUp || silence >= Usual
	case silence >= limit:
		c.mark(now, now-limit, shared)
	}
}

func (c *Conn) reply(now time.Duration, e *Event, shared Shared) {
	if silence := c.silence(now); !e.Blocks && silence >= GiveUpAfter {
		c.volley.unsureUntil = now + crossingTime
		c.tick(now, e, shared)
	}
	if c.lease != nil && !c.ended {
		c.lease, c.marked, c.movedOn = nil, 0, false
	}
	if e.Write != 0 && !c.ended { // A client that has closed may never read it, and a reset then marks the write again.
		c.unanswered, c.marked = c.unanswered[1:], max(0, c.marked-1)
	}
	if c.repliedAt = now; e.Succeeded {
		c.servedAt = now
	}
}

func (c *Conn) end(now time.Duration, e *Event, shared Shared) {
	v := &c.volley
	c.ended = true
	isLate := e.Owed && now-v.began >= GiveUpAfter ||
		e.Reset && c.repliedAt-v.began >= GiveUpAfter && now-c.repliedAt < ResendWithin ||
		now < v.unsureUntil
	if !v.begun || !isLate || c.gaveUp {
		return
	}
	// A client that is being served may only have closed its own half. If it has gone, the next reply brings a reset.
	c.gaveUp = e.Reset || c.silence(now) >= GiveUpAfter
	marks := shared.Lock()
	defer shared.Unlock()
	if c.lease != nil { // Some of its marks may have been used up by other writes.
		c.lease.until, c.lease, c.marked = math.MinInt64, nil, 0
	}
	c.markIn(marks, now, now)
}

// mark marks the volley and the unanswered writes that had arrived by the given time, or renews their marks.
func (c *Conn) mark(now, arrivedBy time.Duration, shared Shared) {
	if c.volley.first != 0 {
		defer shared.Unlock()
		c.markIn(shared.Lock(), now, arrivedBy)
	}
}

func (c *Conn) markIn(marks *Marks, now, arrivedBy time.Duration) {
	v := &c.volley
	if v.first == 0 {
		return
	}
	if c.lease == nil {
		c.lease = &lease{owner: c}
		if v.mark != nil {
			v.mark.count = 0
		}
		v.mark = &mark{
			lease: c.lease, count: 1, isVolley: true, following: bytes.Clone(v.following), requests: v.requests + max(0, c.copying.left),
			goesOn: !c.gaveUp && len(v.following) > 0,
		}
		marks.add(v.first, v.mark)
	}
	for ; c.marked < len(c.unanswered) && c.unanswered[c.marked].since <= arrivedBy; c.marked++ { // ioredis resends only these.
		if w := c.unanswered[c.marked]; !w.isFirst {
			marks.add(w.hash, &mark{lease: c.lease, count: 1, requests: 1})
		}
	}
	if c.lease.until = now + ResendWithin; v.hasCopy {
		c.lease.until = now + resendAgainWithin
	}
}
