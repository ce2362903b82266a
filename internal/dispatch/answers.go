package dispatch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file decides what follows an attempt: the call ends, or is sent again.

// answered acts on a node's reply.
func (c *Client) answered(call *Call, from *node, r *Reply) {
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
		} else if err := call.Command.Take(r); err != nil {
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
	case code == "NOSCRIPT" && call.Command != nil && call.includeSource():
		c.retry(call, cause)
		return
	case code == "NOSCRIPT" && call.Batch != nil && call.Batch.WithSources != nil:
		c.resendWithSources(call)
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

// includeSource keeps the token, because an earlier attempt may yet run. To a node, a script is the same command whether or not its source comes with it.
func (call *Call) includeSource() bool {
	r := &call.request
	if !call.state.Writes {
		return false
	}
	token := [tokenTextBytes]byte(r.body[r.tokenAt:])
	included := call.Command.IncludeSource(r)
	copy(r.body[r.tokenAt:], token[:])
	return included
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
