package client

import (
	"context"
	"errors"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// Only its token can show what became of a forwarded write that is in doubt. This file says how long the token is kept for that:
// for as long as the forwarder's client stays, if an error would harm that client or lose an item. See journal/forwarder-patience.md.

// settlePatience is how long such a call goes on before its client is looked for again. A group that serves others forgets a reply after 30 s.
const settlePatience = 25 * time.Second

// isForwardedPop reports whether the call may wait for an item, which only the forwarder's token can fetch again.
func (call *Call) isForwardedPop() bool {
	return call.Batch != nil && call.ctx != nil && call.writes() && !call.hasOwnToken()
}

func (call *Call) isRecalledPop() bool {
	return call.isForwardedPop() && context.Cause(call.ctx) == resp.ErrRecalled
}

// lastReplyPatience is how long the attempt of a recalled pop may still bring its own reply.
// That may be the only way to get the item, since a user who has been removed cannot ask again.
const lastReplyPatience = 1500 * time.Millisecond

// renewDeadline reports whether a call that has run out of time was given more. A pop gets it once even if its client could go elsewhere.
func (call *Call) renewDeadline(now time.Time) bool {
	switch b := call.Batch; {
	case b == nil || b.Stays == nil:
		return false
	case call.maybe && call.isForwardedPop() && !call.settling:
		call.settling = true
	case !b.WaitsOutTrouble && !call.settling || !b.Stays():
		return false
	}
	call.deadline = now.Add(settlePatience)
	return true
}

func (call *Call) isAbandoned(now time.Time) bool {
	return call.Batch != nil && call.Batch.IsAbandoned != nil && call.Batch.IsAbandoned(now)
}

// settleIfRecalled turns a recalled wait whose last try is in doubt into an attempt that cannot wait. That has
// the try's token, so it gets what the try took, or else a Pending after which the try can take nothing.
func (call *Call) settleIfRecalled(now time.Time) {
	if call.maybe && call.isRecalledPop() {
		call.deadline, call.settling = now.Add(call.Batch.Patience), false
		call.renewDeadline(now)
		call.ctx, call.blockedAt = nil, time.Time{}
		call.request.dropElapsed()
	}
}

// endDoubt is for a call whose token has not run, and never can. Its next attempt takes a new one.
func (call *Call) endDoubt() {
	if call.maybe, call.settling = false, false; call.Batch != nil {
		call.ctx = call.Batch.Interest
	}
}

// voidToken is for a write in doubt whose token has become too old to run. If its group was down meanwhile, that
// has forgotten nothing, and can confirm that the token never ran. The write then begins afresh.
func (c *Client) voidToken(call *Call, refusal error) {
	void := call.aboutToken("token-void")
	void.Deadline = time.Now().Add(c.options.AttemptTimeout)
	void.Finished = func(*Call) {
		switch {
		case void.Outcome == Done && void.Batch.Reply.First().Int == 1:
			call.endDoubt()
			c.retry(call, nil)
		case errors.Is(void.Err, context.DeadlineExceeded) || errors.Is(void.Err, ErrOverloaded):
			c.retry(call, refusal)
		default:
			c.fail(call, refusal)
		}
	}
	c.startOwn(void)
}
