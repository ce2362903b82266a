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
	"github.com/harrowgate/tappet/internal/core/retry"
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
	state      retry.Call
	ctx        context.Context // only under Do, or for a batch that may wait
	request    request
	slot       uint16
	guess      *toldTime        // by which its token was dated, unless that time was known
	cause      error            // of the last setback
	restTill   time.Time        // while resting
	answeredBy *node            // once it is done
	outbox     resp.Outbox      // came with a reply, and is passed on before the call ends
	turn       *turn            // only under Session.Go
	recorded   func(history.Op) // takes its end, if it is being recorded

	isOwn bool // See startOwn.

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
	call.Result, call.cause, call.guess = Result{Saw: call.Saw[:0]}, nil, nil
	if call.Deadline.IsZero() {
		call.state.Begin(now, now.Add(timeout))
	} else {
		call.state.Begin(now, call.Deadline)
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
		call.prepareBatch()
	} else if call.slot, err = call.check(); err != nil {
		return err
	} else {
		call.state.Terms = retry.Terms{Writes: call.writes(), Spans: call.spans(), Patience: c.options.Timeout, KeepsDeadline: !call.Deadline.IsZero()}
		call.encode(&call.request)
	}
	call.heed(call.ctx)
	if !call.request.fits(0, 0) {
		return ErrTooLarge
	}
	return nil
}

// spans reports whether some of the command's keys are in other slots, or its script may find such ones.
func (call *Call) spans() bool {
	return call.Database == 0 && (call.Kind == Eval && !placement.HasTag([]byte(call.Keys[0])) ||
		slices.ContainsFunc(call.Keys[1:], func(key string) bool { return placement.Slot([]byte(key)) != call.slot }))
}

// heed makes a call that has been prepared end with a context, unless that is nil.
func (call *Call) heed(ctx context.Context) {
	if call.ctx = ctx; ctx != nil {
		call.state.Interest = (*interest)(call)
	}
}

// An interest is a call's context, as package retry sees it.
type interest Call

func (i *interest) Ended() (ended, recalled bool) {
	cause := context.Cause(i.ctx)
	return cause != nil, cause == resp.ErrRecalled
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
	return c.causeOf(call, call.state.Over(now))
}

func (c *Client) causeOf(call *Call, end retry.End) error {
	switch {
	case end == retry.OutOfTime:
		return context.DeadlineExceeded
	case c.closed.Load():
		return ErrClosed
	case end == retry.Unwanted:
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
	if err := c.causeOf(call, call.state.Again(now)); err != nil {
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
		c.rest(call, now.Add(retry.RestMin))
		return
	}
	call.state.Queue(now)
	if target := c.routes.target(call); call.state.Stage() == retry.InTries {
		go target.try(call)
	} else {
		if call.state.Stage() == retry.Fetching {
			call.request.dropElapsed()
		}
		target.linkFor(call, now).queue(call)
	}
}

// appendAttempt is called as an attempt leaves.
func (call *Call) appendAttempt(batch []byte, ticket *ticket, now time.Time, recorder *history.Recorder) []byte {
	if call.Attempts++; call.Attempts == 1 {
		call.Sent = now
		if recorder != nil {
			call.record(recorder)
		}
	}
	newToken, first := call.state.Leave(call.state.Writes && ticket.marks(&call.request))
	if newToken {
		call.guess = ticket.guess()
		call.request.setToken(call.state.Adopt(ticket.nextToken(now)))
	}
	switch {
	case !first:
		return call.request.appendTo(batch)
	case newToken:
		return call.request.appendFirstTo(batch, ticket.text)
	}
	order := ticket.nextToken(now) // The tokens of a forwarder's clients do not rise, so the connection adds one that does.
	return call.request.appendFirstTo(batch, ticket.text+string(order[:]))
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
			call.state.Lost()
			c.fail(call, err)
			return
		}
		c.budget.earn(replyBytes)
		c.acknowledge(call, replyBytes)
		call.Outcome, call.answeredBy = Done, from
		c.end(call)
		return
	}
	c.refusedBy(from, call, resp.ServerError(r.text))
}

// refusedBy acts on an error that is about the request as a whole.
func (c *Client) refusedBy(from *node, call *Call, cause resp.ServerError) {
	if c.roleChanged(call, cause) {
		return
	}
	switch code, detail, _ := strings.Cut(string(cause), " "); {
	case code == "NOSCRIPT" && call.Kind == Eval:
		call.includeSource()
		c.retry(call, cause)
		return
	case call.state.IsMisdated(string(cause)):
		c.routes.knownTime.Store(nil)
	case typed.RefusalOf(code) == typed.Moved:
		c.routes.moved(from, call.slot, detail)
	case tellsOfAnElection(code) && !retry.IsAboutToken(string(cause)):
		from.failed.Store(true)
		c.routes.doubt(from)
	}
	c.take(call.state.Refused(time.Now(), string(cause), &c.budget), call, cause)
}

var errResendRefused = errors.New("the token was refused when it was sent again")

// take carries out a step.
func (c *Client) take(step retry.Step, call *Call, cause error) {
	switch step {
	case retry.Retry:
		c.retry(call, cause)
	case retry.Continue:
		call.cause = nil
		c.dispatch(call, time.Now())
	case retry.Void:
		c.voidToken(call, cause)
	case retry.Fail:
		c.fail(call, cause)
	case retry.FailOverload:
		c.fail(call, fmt.Errorf("%w: %w", ErrOverloaded, cause))
	case retry.FailOnResend:
		c.fail(call, errResendRefused)
	}
}

// retry makes another attempt, at once or after a rest that grows with each setback.
func (c *Client) retry(call *Call, cause error) {
	if call.raw != nil {
		c.fail(call, cause)
		return
	}
	call.cause = cause
	if rest := call.state.Rest(rand.Uint32()); rest > 0 {
		c.rest(call, time.Now().Add(rest))
	} else {
		c.dispatch(call, time.Now())
	}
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
	case call.state.IsUnknown():
		call.Outcome, call.Err = Unknown, fmt.Errorf("%w: %w", ErrUnknown, cause)
		if call.Batch != nil {
			call.Batch.Doubted = [16]byte(call.token())
		}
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

// Spend is part of retry.Budget.
func (b *retryBudget) Spend() bool {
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
