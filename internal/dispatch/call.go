package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Payload is a command of package client. Only whoever holds its call uses it.
type Payload interface {
	// Prepare checks the command and encodes it. Of the terms, it gives only Writes and Spans.
	Prepare(*Request) (slot uint16, _ retry.Terms, _ error)
	// IncludeSource encodes the command again, with its script's source. It reports false if there is none to add.
	IncludeSource(*Request) bool
	RunsScript() bool
	OnlyReads() bool
	// OrderedBy returns the keys by which a Session orders it.
	OrderedBy() []string
	// Record is for when it is first sent.
	Record(_ *history.Recorder, spans bool)
	// Take is given a reply that is not an error of the store.
	Take(*Reply) error
}

// Outcome says whether a call took effect. The values are those of package client.
type Outcome uint8

const (
	Unknown Outcome = iota
	Done
	NotDone
)

// Every error of a call wraps exactly one of these, as well as its cause.
var (
	ErrNotDone = errors.New("not done")
	ErrUnknown = errors.New("outcome unknown")
)

// Result is how a call ended.
type Result struct {
	Outcome  Outcome
	Err      error     // nil exactly when Outcome is Done
	Attempts int       // how often it was sent
	Sent     time.Time // when it was first sent
}

// A Call belongs to the client from Go until Finished is called, and may then be used again.
type Call struct {
	// Exactly one of these is set, and takes the reply.
	Command Payload
	Batch   *resp.Batch

	Caller   int         // Unless it is 0, it chooses the connection.
	Deadline time.Time   // If it is zero, Options.Timeout applies.
	Finished func(*Call) // It is called once, on a goroutine of the client, and must not block.

	Result

	// At any moment a call is in one place: a link's queue, the resting list, or
	// the hands of one goroutine. Whoever holds it there owns these fields.
	state      retry.Call
	ctx        context.Context // only under Do, or for a batch that may wait
	request    Request
	slot       uint16
	guess      *toldTime   // by which its token was dated, unless that time was known
	cause      error       // of the last setback
	restTill   time.Time   // while resting
	answeredBy *node       // once it is done
	outbox     resp.Outbox // came with a reply, and is passed on before the call ends
	turn       *turn       // only under Session.Go

	isOwn bool // See startOwn.

	// raw marks a question of the client's own to one node. It is never retried.
	raw func(*Reply, error)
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
	call.Result, call.cause, call.guess = Result{}, nil, nil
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
	call.request.asReader = call.Batch == nil && c.role.readsOnly.Load() && call.Command.RunsScript()
	if call.Batch != nil {
		call.prepareBatch()
		call.request.seal = c.seal.get()
	} else if call.slot, call.state.Terms, err = call.Command.Prepare(&call.request); err != nil {
		return err
	} else {
		call.state.Patience, call.state.KeepsDeadline = c.options.Timeout, !call.Deadline.IsZero()
	}
	call.heed(call.ctx)
	if !call.request.fits(0, 0) {
		return ErrTooLarge
	}
	return nil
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
func (call *Call) appendAttempt(batch []byte, ticket *ticket, number int64, now time.Time, recorder *history.Recorder) []byte {
	if call.Attempts++; call.Attempts == 1 {
		call.Sent = now
		if recorder != nil && call.Command != nil {
			call.Command.Record(recorder, call.state.Spans)
		}
	}
	newToken, first := call.state.Leave(call.state.Writes && ticket.marks(&call.request))
	if newToken {
		call.guess = ticket.guess()
		call.request.setToken(call.state.Adopt(ticket.nextToken(now)))
	}
	switch {
	case !first:
		return call.request.appendTo(batch, "", number)
	case newToken:
		return call.request.appendTo(batch, ticket.text, number)
	}
	order := ticket.nextToken(now) // The tokens of a forwarder's clients do not rise, so the connection adds one that does.
	return call.request.appendTo(batch, ticket.text+string(order[:]), number)
}

// signal leaves a wake-up in a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
