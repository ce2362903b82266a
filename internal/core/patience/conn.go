package patience

import (
	"bytes"
	"cmp"
	"time"

	"github.com/harrowgate/tappet/internal/base/fifo"
	"github.com/harrowgate/tappet/internal/core/tally"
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
	RestWithin = tally.AloneAfter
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
	Owed       bool // Input, End: a reply had yet to reach the client. See Conn.WasSlow.
	Missed     bool // Input: it arrived while the forwarder stood still for GiveUpAfter.
	Reset      bool // End: the client has thrown replies away.
	Blocks     bool // Reply, Tick: the request is one that may wait for data, so silence is no stall.
	Succeeded  bool // Reply
	WasCopy    bool // Reply: it refuses the request as a possible copy.
	Backlogged bool // Take, Tick: there is input that cannot be read yet, behind which the client may have closed.

	Reach Reach // Tick

	// Write is for Take and Reply. It is a hash of the client's login and of the request, which is the same at every node, if that
	// would take effect again when resent. It is 0 for a read, a request that blocks, and one with a token.
	// But a request that keeps the input behind it from being taken stands for the writes that may be there.
	Write uint64
	// Since is for Take. It is the earliest time at which the request may have arrived.
	Since time.Duration
	// Unseen is for Take. The request arrived while the forwarder stood still for StalledAfter, so a copy may have come right behind it.
	Unseen bool
	// CanWait is for Take. It allows the verdict Wait, and is false once the client has sent nothing for RestWithin. CanHold allows Hold.
	CanWait, CanHold bool
	// Bytes is for Input and Take. For Take, it is what has arrived behind the request. It is not kept.
	Bytes []byte
}

// A Reach says how far a node gets through the network.
type Reach uint8

const (
	ToAll  Reach = iota
	ToSome       // Other nodes may have had no warning. The same goes for a node that has just stood still.
	ToNone       // The cut may hide the ends of its clients' connections too.
)

func (e *Event) stalledAfter() time.Duration {
	if e.Backlogged || e.Reach == ToNone {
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
	Wait         // Only what follows it can tell. It is to be taken again once more has arrived, or nothing has for RestWithin.
	Hold         // Only another connection can tell. It is to be taken again after TickEvery.
)

// A Conn is the rule's state for one client's connection. The zero value is ready.
type Conn struct {
	servedAt  time.Duration // When a request last succeeded, or the client made room for replies.
	repliedAt time.Duration // The same, but an error counts too.
	inputAt   time.Duration

	volley   volley
	pieces   pieces
	writes   []write // The client may not have read the replies to these.
	answered int     // So many of them have had replies, which may be lost, or were late enough to cross a timeout.
	memory   fifo.Memory[write]
	copying  copying
	open     openWrites
	delivery delivery
	heldAt   time.Duration // When the request that is being taken was first put off, or 0.
	isQuiet  bool          // A request has waited in vain for more input, so those behind it need not.
	replays  *lease        // Its last write was the copy of a piece with this lease, so the next piece needs no proof.

	lease     *lease // It is set while the connection is stalled, and once it has ended late.
	marked    int    // So many of the writes have marks under that lease.
	mayRepeat bool   // Its next write may be a copy of one of its own.
	movedOn   bool   // Something has been taken since the end of the last stall.

	ended, gaveUp bool
	hasUntaken    bool // Input has come behind the last request that was taken.
	isBacklogged  bool // as of its last Tick
}

// A volley is what a connection sends from when it is owed nothing until it is owed nothing again.
type volley struct {
	begun     bool
	began     time.Duration
	first     uint64 // its first write
	following []byte
	digest    Digest
	bytes     int   // So much has come behind that write in all.
	requests  int   // from that write on
	mark      *mark // the latest that was made of it

	unsureUntil time.Duration // If the connection ends before then, the client may have missed a late reply.
	hasCopy     bool
	isUnheard   bool
	taken       int           // These are all its requests.
	replied     int           // So many of them have had replies.
	streamsFrom time.Duration // See Warning.Streams.
	hidden      *hiddenEnd
}

type write struct {
	hash    uint64
	since   time.Duration // It arrived then, or was answered then if it has been.
	offset  int           // So many of the volley's bytes lie before its end.
	isFirst bool
	isOpen  bool // See Conn.Open.
}

// copying is the state of a connection that seems to be resending a marked volley.
type copying struct {
	of       *mark
	spends   *mark  // This is used up in the end. It is the same mark, or one of a piece that fits too.
	left     int    // So many of the volley's requests have yet to come.
	expected []byte // So has this part of its following bytes.
	bytes    int    // So have so many of all its bytes.
	until    time.Duration
	hasSpent bool
	// A copy that begins in the middle of a volley has no bytes to be compared with. But until it has come to the last of the marked writes, each of its own must be among those.
	isAmongMarks bool
}

// outlastsPause reports whether more of the copy is to come. Refusals are quick, so a long copy may seem to pause.
// Past the bytes that are known, only time can show that it has ended.
func (k *copying) outlastsPause(now, pause time.Duration) bool {
	m := k.of
	switch {
	case len(k.expected) > 0:
		return k.left > 0 || m.goesOn
	case k.bytes > 0 && (k.left > 0 || m.goesOn) && (m.isVolley || m.piece != nil || now <= k.until+ResendWithin):
		return pause < GiveUpAfter
	case now > k.until:
		return false
	case k.left > 0 && m.isLong():
		return pause < GiveUpAfter
	}
	return m.goesOn && m.hasUnread && pause < RestWithin
}

// covers reports whether the copy is as long as the input that a mark's connection may yet take.
func (k *copying) covers(m *mark) bool { return !m.goesOn || k.bytes <= 0 && !m.hasUnread }

// Step takes one event. Times must not go back.
func (c *Conn) Step(now time.Duration, e Event, shared Shared) Verdict {
	switch e.Kind {
	case Input:
		if c.input(now, &e); c.ended && e.Missed { // A quick reply to its first command must not pass for progress.
			c.giveUp(now, shared)
		}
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

// IsUnheard reports whether the volley has stalled, and its client could have resent it at another node with no sign here and no warning there.
// The copy may then run and be forgotten before the original reaches its leader.
func (c *Conn) IsUnheard() bool { return c.volley.isUnheard }

// WasSlow reports whether the last volley has had a reply so late, and so lately, that its client may have timed out and may still resend it.
// Only then does it matter that a reply which was written may not have been read. So only then need the forwarder count
// a reply as owed until the client's kernel has acknowledged it, and look out for a reset behind the end of the input.
func (c *Conn) WasSlow(now time.Duration) bool {
	return c.volley.begun && c.repliedAt-c.volley.began >= GiveUpAfter && now-c.repliedAt < ResendWithin
}

// HeldBytes returns how much memory the connection keeps alive for the rule.
func (c *Conn) HeldBytes() int {
	const writeBytes, pieceBytes = 32, 40
	return cap(c.volley.following) + cap(c.writes)*writeBytes + cap(c.pieces.all)*pieceBytes
}

// Shrink frees that memory, if the connection has been owed nothing for so long that its last volley can no longer be resent.
func (c *Conn) Shrink(now time.Duration) {
	if len(c.writes) == c.answered && !c.delivery.isCut && now-max(c.repliedAt, c.inputAt) > ResendWithin {
		c.open.endVolley(now, 0)
		c.open.settleEarlier(now)
		c.forgetAnswered(c.answered)
		c.volley, c.pieces, c.writes, c.memory = volley{}, pieces{}, nil, fifo.Memory[write]{}
	}
}

func (c *Conn) forgetAnswered(n int) {
	c.writes, c.answered, c.marked = c.writes[n:], c.answered-n, max(0, c.marked-n)
}

func (c *Conn) forgetAnsweredBefore(at time.Duration) {
	n := 0
	for n < c.answered && c.writes[n].since < at {
		n++
	}
	c.forgetAnswered(n)
}

// forgetRead is for a connection whose replies get through. Only those of a slow volley's last crossingTime may have gone unread.
func (c *Conn) forgetRead() {
	if c.repliedAt-c.volley.began >= GiveUpAfter {
		c.forgetAnsweredBefore(c.repliedAt - crossingTime + 1)
	} else {
		c.forgetAnswered(c.answered)
	}
}

func (c *Conn) silence(now time.Duration) time.Duration {
	return now - max(c.volley.began, c.repliedAt)
}

func (c *Conn) input(now time.Duration, e *Event) {
	v, k := &c.volley, &c.copying
	if c.hasUntaken, c.isQuiet = true, false; k.of != nil {
		differs, continues := !agree(k.expected, e.Bytes), k.outlastsPause(now, now-c.inputAt)
		k.bytes -= len(e.Bytes)
		if k.expected = k.expected[min(len(k.expected), len(e.Bytes)):]; differs || e.Paused && !continues {
			*k = copying{}
		}
	}
	if o := &c.open; e.Paused && !e.Owed && (now-max(c.inputAt, c.repliedAt) >= RestWithin || now-o.refusedAt >= resendAgainWithin) {
		o.refused = 0
	}
	if e.Paused && !e.Owed && k.of == nil {
		c.beginVolley(now, e)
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
	v.bytes += len(more)
	v.digest.add(more)
	v.following = append(v.following, more[:min(len(more), followingBytesMax-len(v.following))]...)
}

// giveUp is for input that has waited too long, on a connection that has ended. That end may have seemed to be owed nothing, and so left no marks.
func (c *Conn) giveUp(now time.Duration, shared Shared) {
	isUnmarked := !c.gaveUp && c.lease == nil
	if c.gaveUp = true; isUnmarked {
		c.mark(now, now, shared)
	}
}

func (c *Conn) take(now time.Duration, e *Event, shared Shared) Verdict {
	v, waited := &c.volley, now-max(e.Since, c.repliedAt)
	if c.ended && waited >= GiveUpAfter {
		c.giveUp(now, shared)
	}
	if c.gaveUp {
		return Gone
	}
	if !v.begun {
		v.begun, v.began = true, e.Since
	}
	c.isQuiet = c.isQuiet || c.heldAt != 0 && !e.CanWait
	e.CanWait = e.CanWait && !c.isQuiet
	verdict, isPiece := Run, false
	if c.copying.of != nil || e.Write != 0 && !shared.IsEmpty() {
		if verdict, isPiece = c.compare(now, e, shared); verdict == Wait || verdict == Hold {
			c.heldAt = cmp.Or(c.heldAt, now)
			return verdict
		}
		v.hasCopy = v.hasCopy || verdict == Copy
	}
	if c.copiesLongVolley() {
		verdict = Copy
	}
	if c.heldAt, c.hasUntaken = 0, len(e.Bytes) > 0; e.Write != 0 {
		isFirst := v.first == 0
		if isFirst {
			v.first = e.Write
			v.follow(e.Bytes)
		}
		c.writes = c.memory.Append(c.writes, write{e.Write, e.Since, v.bytes - len(e.Bytes), isFirst, false})
		if v.hidden != nil {
			v.hidden.take(now, e.Write, shared)
		}
	}
	if v.taken++; v.first != 0 {
		v.requests++
	}
	if !isPiece { // Otherwise the copy of the next piece is yet to come.
		c.mayRepeat, c.movedOn = c.mayRepeat && e.Write == 0, true
		if e.Write != 0 {
			c.replays = nil
		}
	}
	if e.Unseen || waited >= e.stalledAfter() { // Its copy may be waiting to be taken too.
		v.isUnheard = v.isUnheard || v.first != 0 && (e.Unseen || e.Backlogged && c.hasUntaken)
		c.mark(now, e.Since, shared)
	}
	return verdict
}

// compare uses up a mark only once all that it stands for has been refused, whether that was taken or not. Otherwise the true copy may be yet to come.
func (c *Conn) compare(now time.Duration, e *Event, shared Shared) (_ Verdict, isPiece bool) {
	marks, k := shared.Lock(), &c.copying
	defer shared.Unlock()
	if k.isAmongMarks && e.Write != 0 && now <= k.until && !marks.has(e.Write, k.of.lease) {
		*k = copying{}
	}
	if k.of == nil {
		admits := func(m *mark) bool {
			return (m.lease.owner != c || c.mayRepeat || e.Unseen) && c.fitOfDigest(m, e) != differs
		}
		m := marks.find(e, admits)
		piece, fit := marks.findPiece(e, c.replays, admits)
		awaitsWord := false
		if piece == nil {
			m, awaitsWord = c.findWarning(now, e, marks, m)
		}
		switch {
		case fit == mayFit && (c.heldAt == 0 || now-c.heldAt < GiveUpAfter): // A client that is still sending after that is taken to be copying.
			return Wait, false
		case awaitsWord, m == nil && piece == nil && c.awaitsHiddenEnd(now, e, marks):
			return Hold, false
		case m == nil && piece == nil:
			return Run, false
		case m == nil || piece != nil && piece.requests >= m.requests:
			m = piece
		case e.CanWait && len(e.Bytes) < max(1, m.needs) && len(m.following) > 0: // Every push of Sidekiq's begins with the same write.
			return Wait, false
		}
		if e.CanWait && c.fitOfDigest(m, e) == mayFit && (c.heldAt == 0 || now-c.heldAt < GiveUpAfter) {
			return Wait, false
		}
		*k = copying{m, cmp.Or(piece, m), m.requests, m.following[min(len(m.following), len(e.Bytes)):], m.bytes - len(e.Bytes), m.lease.until, false, !m.isVolley && m.piece == nil}
	} else if own := marks.find(e, func(m *mark) bool { return m.lease == k.of.lease && !m.isVolley }); own != nil && k.spends.piece == nil && k.covers(own) {
		own.count--
	}
	k.isAmongMarks = k.isAmongMarks && e.Write != k.of.lease.last
	if isPiece = k.spends.piece != nil; isPiece { // A copy that has begun in time may be sent as slowly as the first was.
		c.replays = k.spends.lease
		c.replays.extend(now + GiveUpAfter)
	}
	if k.left--; k.left <= 0 && !k.hasSpent && k.covers(k.spends) {
		k.spends.count--
		k.hasSpent = true
	}
	if k.left <= 0 && !k.of.goesOn {
		*k = copying{}
	}
	return Copy, isPiece
}

func (c *Conn) tick(now time.Duration, e *Event, shared Shared) {
	limit := e.stalledAfter()
	c.isBacklogged = e.Backlogged
	switch silence := c.silence(now); {
	case e.Blocks:
	case c.ended: // It closed too soon to have timed out, and may only have closed its own half.
		c.gaveUp = c.gaveUp || silence >= Usual
	case silence >= limit:
		c.volley.isUnheard = c.volley.isUnheard || e.Backlogged || e.Reach != ToAll && c.HasWrite()
		c.mark(now, now-limit, shared)
	case c.volley.bytes > digestBytesMax: // Its mark would also fit another job that only begins alike.
	case silence >= GiveUpAfter && c.HasWrite() && c.open.patience == WhileHeard: // The marks stand in for the error that Brief would have given.
		c.mark(now, now-GiveUpAfter, shared)
	}
	if e.Backlogged && !c.ended {
		c.mayHideEnd(now, shared)
	}
}

func (c *Conn) reply(now time.Duration, e *Event, shared Shared) {
	if silence := c.silence(now); !e.Blocks && silence >= GiveUpAfter {
		c.volley.unsureUntil = now + crossingTime
		c.tick(now, e, shared)
	}
	if !c.delivery.isCut {
		c.endStall()
	}
	if d := &c.delivery; !d.isAwaited && c.volley.first != 0 {
		d.isAwaited, d.since = true, now
	}
	if e.Write != 0 && !c.ended { // A client that has closed may never read it, and a reset then marks the write again.
		c.writes[c.answered].since = now
		if c.writes[c.answered].isOpen {
			c.open.answer(now, e)
		}
		if c.answered++; c.answered > unheardMax && (now-c.volley.began < GiveUpAfter || now-c.writes[0].since >= crossingTime) {
			c.forgetAnswered(1)
		}
	}
	if c.repliedAt = now; e.Succeeded {
		c.servedAt = now
	}
	c.volley.replied++
	c.letGoOfAnswered(now)
}

func (c *Conn) endStall() {
	if c.lease != nil && !c.ended {
		c.lease, c.marked, c.movedOn = nil, 0, false
	}
}

func (c *Conn) end(now time.Duration, e *Event, shared Shared) {
	v := &c.volley
	c.ended = true
	isLate := e.Owed && now-v.began >= GiveUpAfter ||
		e.Reset && c.WasSlow(now) ||
		now < v.unsureUntil
	if !v.begun || !isLate || c.gaveUp {
		return
	}
	// A client that is being served may only have closed its own half. If it has gone, the next reply brings a reset.
	c.gaveUp = e.Reset || c.silence(now) >= GiveUpAfter
	marks := shared.Lock()
	defer shared.Unlock()
	if c.lease != nil { // Some of its marks may have been used up by other writes.
		c.lease.until, c.lease, c.marked = replaced, nil, 0
	}
	if !c.delivery.isCut {
		c.forgetRead()
	}
	c.markIn(marks, now, now)
}

// mark marks the volley, the pieces before it and the unanswered writes that had arrived by the given time, or renews their marks.
func (c *Conn) mark(now, arrivedBy time.Duration, shared Shared) {
	if c.volley.first != 0 || len(c.pieces.all) > 0 {
		if c.ended {
			c.forgetRead()
		} else if !c.delivery.isCut { // A client that stays connected reads what it is sent.
			c.forgetAnswered(c.answered)
		}
		defer shared.Unlock()
		c.markIn(shared.Lock(), now, arrivedBy)
	}
}

func (c *Conn) markIn(marks *Marks, now, arrivedBy time.Duration) {
	v, hasUnread := &c.volley, c.isBacklogged && !c.ended
	isOverdue := c.silence(now) > c.open.patience || c.open.patience == WhileHeard && v.isUnheard
	if v.first != 0 && (c.ended || c.delivery.isCut || isOverdue) { // Otherwise it will have an answer before it resends.
		c.open.retire(now, c.readWrites())
		c.open.doubt()
	}
	if c.lease == nil {
		c.lease = &lease{owner: c}
		marks.addPieces(c.pieces.all, c.lease)
	}
	if v.first != 0 && (v.mark == nil || v.mark.lease != c.lease) {
		if v.mark != nil {
			v.mark.count = 0
		}
		v.mark = &mark{
			lease: c.lease, count: 1, isVolley: true, following: bytes.Clone(v.following), digest: v.digest, requests: v.requests + max(0, c.copying.left),
			goesOn: !c.gaveUp && len(v.following) > 0, bytes: v.bytes, hasUnread: hasUnread, needs: c.copyNeeds(),
		}
		marks.add(v.first, v.mark)
		c.share(marks)
	}
	for ; c.marked < len(c.writes) && c.writes[c.marked].since <= arrivedBy; c.marked++ { // ioredis resends only these.
		if w := c.writes[c.marked]; !w.isFirst {
			c.lease.last = w.hash
			marks.add(w.hash, &mark{
				lease: c.lease, count: 1, requests: 1, goesOn: !c.gaveUp && (c.hasUntaken || hasUnread), bytes: v.bytes - w.offset, hasUnread: hasUnread,
			})
		}
	}
	if c.lease.until = now + ResendWithin; v.hasCopy || c.open.book != nil { // A load balancer may give a frozen node the next attempt.
		c.lease.until = now + resendAgainWithin
	}
}
