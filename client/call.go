package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Call is a command in progress. It belongs to the client from Go until
// Finished is called, and may then be used again, which saves allocating.
type Call struct {
	Command

	// Caller names who is asking, in a recorded history. Unless it is 0, one
	// caller's calls to a node share a connection, except while that connection is held up.
	Caller int

	// Deadline is when to give up. If zero, Options.Timeout applies.
	Deadline time.Time

	// Finished is called once, with Result filled in, on a goroutine of the client
	// and never within Go. It may start calls, but must not block, as Do and Close do.
	Finished func(*Call)

	Result

	// Batch is for Tappet's own forwarder. If it is set, it is sent in place of the Command, and takes the reply.
	Batch *resp.Batch

	// At any moment a call is in one place: a link's queue, the resting list, or
	// the hands of one goroutine. Whoever holds it there owns these fields.
	ctx        context.Context // only under Do, or for a batch that may wait
	request    request
	slot       uint16
	spans      bool // some of its keys are in other slots, or its script may find such ones
	deadline   time.Time
	queuedAt   time.Time        // for its latest attempt
	blockedAt  time.Time        // when its command began to wait, if it has
	guess      *toldTime        // by which its token was dated, unless that time was known
	setbacks   int              // attempts that ended without an answer to the command
	restTill   time.Time        // while resting
	maybe      bool             // some attempt, or a copy of one, may have been applied or may yet be
	settling   bool             // it is a pop in doubt that has been given more time; see doubt.go
	cause      error            // of the last setback
	answeredBy *node            // once it is done
	outbox     resp.Outbox      // came with a reply, and is passed on before the call ends
	turn       *turn            // only under Session.Go
	recorded   func(history.Op) // takes its end, if it is being recorded

	isOwn     bool // See startOwn.
	isOverdue bool // See overdue.go.

	// raw marks a question of the client's own to one node. It is never retried.
	raw func(*reply, error)
}

// begin reports whether the call is now in progress. If not, it is refused.
func (c *Client) begin(call *Call, now time.Time) bool {
	call.reset(now, c.options.Timeout)
	if c.closed.Load() {
		c.endings.add(func() { call.refuse(ErrClosed) }) // not pending, or callers who never stop would keep Close waiting
		return false
	}
	c.addPending(1)
	err := c.prepare(call)
	if err == nil && !c.reserve(1) {
		err = ErrOverloaded
	}
	if err != nil {
		c.endings.add(func() {
			call.refuse(err)
			c.pending.Add(-1)
		})
	}
	return err == nil
}

func (call *Call) reset(now time.Time, timeout time.Duration) {
	call.Result, call.queuedAt = Result{Saw: call.Saw[:0]}, now
	call.setbacks, call.maybe, call.settling, call.cause, call.blockedAt, call.spans = 0, false, false, nil, time.Time{}, false
	call.guess = nil
	if call.deadline = call.Deadline; call.deadline.IsZero() {
		call.deadline = now.Add(timeout)
	}
}

// reserve takes so many of the PendingMax places, or none.
func (c *Client) reserve(places int) bool {
	for n := c.admitted.Load(); n+int64(places) <= int64(c.options.PendingMax); n = c.admitted.Load() {
		if c.admitted.CompareAndSwap(n, n+int64(places)) {
			return true
		}
	}
	return false
}

// prepare finds the call's slot, and encodes it.
func (c *Client) prepare(call *Call) (err error) {
	call.request.asReader = call.Batch == nil && c.role.readsOnly.Load() && call.runsScript()
	if call.Batch != nil {
		call.slot, call.blockedAt, call.ctx = placement.Home(call.Batch.Slot), call.Batch.BlockedAt, call.Batch.Interest
		call.spans = call.Batch.Spans
		encodeBatch(call.Batch, &call.request)
	} else if call.slot, err = call.check(); err != nil {
		return err
	} else {
		call.spans = call.Database == 0 && slices.ContainsFunc(call.Keys[1:], func(key string) bool { return placement.Slot([]byte(key)) != call.slot })
		call.spans = call.spans || call.Kind == Eval && call.Database == 0 && !placement.HasTag([]byte(call.Keys[0]))
		call.encode(&call.request)
	}
	if !call.request.fits(0, 0) {
		return ErrTooLarge
	}
	return nil
}

func (call *Call) writes() bool {
	if call.Batch != nil {
		return call.Batch.Writes
	}
	return call.Command.writes()
}

func (call *Call) refuse(cause error) {
	call.Outcome, call.Err = NotDone, fmt.Errorf("%w: %w", ErrNotDone, cause)
	if call.Finished != nil {
		call.Finished(call)
	}
}

func (c *Client) addPending(n int) {
	if c.pending.Add(int64(n)) == int64(n) {
		signal(c.busy)
	}
}

// over returns why the call must end now, if it must.
func (c *Client) over(call *Call, now time.Time) error {
	switch {
	case now.After(call.deadline) && !call.renewDeadline(now), call.isAbandoned(now):
		return context.DeadlineExceeded
	case c.closed.Load():
		return ErrClosed
	case call.ctx != nil && !call.hasFirstChance(now):
		return call.ctx.Err()
	}
	return nil
}

// endings are those of calls that could not be started. One call's end may start another, without
// limit, so none ends on the stack that starts it. They wait here, for one goroutine at most.
type endings struct {
	mu      sync.Mutex
	waiting []func()
	running bool
}

func (e *endings) add(end func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiting = append(e.waiting, end)
	if !e.running {
		e.running = true
		go e.run()
	}
}

func (e *endings) run() {
	for batch := e.take(); len(batch) > 0; batch = e.take() {
		for _, end := range batch {
			end()
		}
	}
}

func (e *endings) take() (batch []func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	batch, e.waiting, e.running = e.waiting, nil, len(e.waiting) > 0
	return batch
}

// start queues a call's first attempt.
func (c *Client) start(call *Call, now time.Time) {
	if err := c.over(call, now); err != nil {
		c.endings.add(func() { c.fail(call, err) })
		return
	}
	c.send(call, now)
}

// dispatch queues a call again, or ends it.
func (c *Client) dispatch(call *Call, now time.Time) {
	call.settleIfRecalled(now)
	if err := c.over(call, now); err != nil {
		c.fail(call, err)
		return
	}
	if call.raw != nil { // withdrawn from a broken link
		c.fail(call, errors.New("no routes"))
		return
	}
	c.send(call, now)
}

// send queues an attempt with the node that is thought to lead the call's slot.
func (c *Client) send(call *Call, now time.Time) {
	if call.lacksRoom() {
		call.cause = ErrOverloaded
		c.rest(call, now.Add(backoffMin))
		return
	}
	if c.overdue.holdsUp(call) {
		c.rest(call, now.Add(backoffMin))
		return
	}
	call.queuedAt = now
	if target := c.routes.target(call); call.blocked() {
		go target.try(call)
	} else {
		target.linkFor(call, now).queue(call)
	}
}

// appendAttempt is called as an attempt leaves. The network may repeat it, at any time and to any node.
//
// Only an attempt that is marked as its token's first is safe from that: its own connection lets it in once, and no other
// at all. If it is turned away, its token can never run, and the next attempt begins afresh. After any other end, the
// token is kept for good, which is what makes a retry apply once, and no error shows that the write is not done.
//
// The node need not record a refusal of a token's first attempt. That is safe because a call has one
// attempt at a time: it makes another only after a reply, or once it has left the last to be ignored.
func (call *Call) appendAttempt(batch []byte, ticket *ticket, now time.Time, recorder *history.Recorder) []byte {
	if call.Attempts++; call.Attempts == 1 {
		call.Sent = now
		if recorder != nil {
			call.record(recorder)
		}
	}
	switch {
	case !call.writes() || call.maybe:
	case !call.hasOwnToken():
		call.guess = ticket.guess()
		call.request.setToken(ticket.nextToken(now))
		if ticket.marks(&call.request) {
			return call.request.appendFirstTo(batch, ticket.text)
		}
		call.maybe = true
	case call.Batch.First: // The tokens of a forwarder's clients do not rise, so the connection adds one that does.
		if ticket.marks(&call.request) && strings.HasSuffix(ticket.text, resp.OpenTicket) {
			order := ticket.nextToken(now)
			return call.request.appendFirstTo(batch, ticket.text+string(order[:]))
		}
		call.maybe = true
	}
	return call.request.appendTo(batch)
}

// answered acts on a node's reply.
func (c *Client) answered(call *Call, from *node, r *reply) {
	if call.raw != nil {
		call.raw(r, nil)
		c.pending.Add(-1)
		return
	}
	if r.kind == '?' && (call.Batch == nil || !call.Batch.Relayed) {
		c.resume(call, r)
		return
	}
	if r.kind != '-' {
		replyBytes := r.size()
		if r.outbox != nil {
			call.outbox = r.outbox
		}
		if call.Batch != nil {
			if err := call.takeReply(r); err != nil {
				c.retry(call, err)
				return
			}
		} else if err := call.read(&call.Command, r); err != nil {
			call.maybe = true
			c.fail(call, err)
			return
		}
		c.budget.earn(replyBytes)
		c.acknowledge(call, replyBytes)
		call.Outcome, call.answeredBy = Done, from
		c.end(call)
		return
	}
	cause := resp.ServerError(r.text)
	if c.tokenRefused(call, cause) || c.roleChanged(call, cause) {
		return
	}
	switch code, detail, _ := strings.Cut(r.text, " "); code {
	case "MOVED":
		c.routes.moved(from, call.slot, detail)
	case "CLUSTERDOWN", "LOADING", "NOTDONE":
		from.failed.Store(true)
		c.routes.doubt(from)
	case "UNCERTAIN":
		call.maybe = true
		from.failed.Store(true)
		c.routes.doubt(from)
	case "TRYAGAIN", "TRYAGAIN:":
		contended := r.text == typed.Contended || call.spans && detail == "" // The first reply of a pipeline has only its code.
		if contended && call.writes() && !call.maybe && time.Until(call.deadline) < contendedTime && !call.renewDeadline(time.Now()) {
			c.fail(call, cause)
			return
		}
		// A write in doubt is worth settling whatever the load.
		if !(call.maybe && call.writes()) && !c.budget.spend() {
			c.fail(call, fmt.Errorf("%w: %w", ErrOverloaded, cause))
			return
		}
		call.setbacks = max(call.setbacks, promptRetriesMax)
	case "NOSCRIPT":
		if call.Kind != Eval {
			c.fail(call, cause)
			return
		}
		call.includeSource()
	case "ERR", "OOM", "CROSSSLOT", "NOPERM", "WRONGTYPE":
		c.fail(call, cause)
		return
	default: // nothing is promised about a code we do not know
		call.maybe = true
		c.fail(call, cause)
		return
	}
	c.retry(call, cause)
}

const (
	promptRetriesMax = 2 // enough to follow a lost connection and then a redirection
	backoffMin       = 10 * time.Millisecond
	backoffMax       = 160 * time.Millisecond
	// contendedTime allows for the queue of a crowded key. With less, another attempt could leave a write in doubt that is known not to be done.
	contendedTime = 1200 * time.Millisecond
)

// retry makes another attempt, at once or after a rest that grows with each setback.
func (c *Client) retry(call *Call, cause error) {
	if call.raw != nil {
		c.fail(call, cause)
		return
	}
	now := time.Now()
	call.cause = cause
	if call.setbacks++; call.setbacks <= promptRetriesMax {
		c.dispatch(call, now)
		return
	}
	backoff := min(backoffMin<<min(call.setbacks-promptRetriesMax-1, 8), backoffMax)
	c.rest(call, now.Add(backoff/2+rand.N(backoff/2)))
}

func (c *Client) rest(call *Call, till time.Time) {
	call.restTill = till
	c.mu.Lock()
	c.resting = append(c.resting, call)
	c.mu.Unlock()
}

// fail ends a call that has no answer. It is not done only if no attempt can have been applied.
func (c *Client) fail(call *Call, cause error) {
	if call.cause != nil {
		cause = fmt.Errorf("%w, after: %w", cause, call.cause)
	}
	switch {
	case call.raw != nil:
		call.raw(nil, cause)
		c.pending.Add(-1)
		return
	case call.maybe && call.writes():
		call.Outcome, call.Err = Unknown, fmt.Errorf("%w: %w", ErrUnknown, cause)
	default:
		call.Outcome, call.Err = NotDone, fmt.Errorf("%w: %w", ErrNotDone, cause)
	}
	c.end(call)
}

func (c *Client) end(call *Call) {
	if outbox := call.outbox; outbox != nil {
		call.outbox = nil
		c.passOn(call, outbox)
		return
	}
	if call.recorded != nil {
		call.recorded(call.answer())
		call.recorded = nil
	}
	var freed []*Call
	if call.turn != nil {
		freed = call.turn.end(call)
	}
	if !call.isOwn {
		c.admitted.Add(-1) // so that Finished can start a call in its place
	}
	if call.Finished != nil {
		call.Finished(call)
	}
	for _, next := range freed {
		if now := time.Now(); c.over(next, now) != nil {
			go c.dispatch(next, now) // its end frees the next; Close waits for that chain, so it does not queue among the endings
		} else {
			c.send(next, now)
		}
	}
	c.pending.Add(-1)
}

// retryBudget keeps retries from adding to an overload. Once the savings are
// spent, only one refused call is retried for every ten that were done.
type retryBudget struct{ debt atomic.Int64 }

const (
	retryCost       = 10
	earningBytes    = 512    // of a reply count as one more call, since a refusal costs a node far less than a large reply
	retriesSavedMax = 50_000 // covers the backlog of a failover at the peak
)

func (b *retryBudget) earn(replyBytes int) {
	if b.debt.Load() > 0 {
		b.debt.Add(-1 - int64(replyBytes/earningBytes))
	}
}

func (b *retryBudget) spend() bool {
	if b.debt.Load() >= retriesSavedMax*retryCost {
		return false
	}
	b.debt.Add(retryCost)
	return true
}

// signal leaves a wake-up in a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
