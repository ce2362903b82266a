package dispatch

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

// A reply may bring messages for the channels of other slots. Its caller is told of success only once each of those slots has logged them,
// or has logged a gap in their place. Otherwise the caller's next message could overtake them. See spec/subscriptions.md.

// outboxBytesMax bounds the messages that a client is passing on. Beyond it, they are reported as lost.
const outboxBytesMax = 64 << 20

var errUnsettled = errors.New("it has run, but its messages have not reached their channels in time, and may be published late")

// passOn ends a call whose reply has brought an outbox.
func (c *Client) passOn(call *Call, outbox resp.Outbox) {
	c.relay(outbox, call, call.state.Deadline(), func(settled bool) {
		if !settled {
			call.Outcome, call.Err = Unknown, fmt.Errorf("%w: %w", ErrUnknown, errUnsettled)
		}
		c.end(call)
	})
}

// PassOn publishes the messages of a request that ran elsewhere. It calls done as it would Call.Finished.
func (c *Client) PassOn(outbox resp.Outbox, deadline time.Time, done func(settled bool)) {
	c.relay(outbox, new(Call), deadline, done)
}

// relay has as much time as the call that brought the outbox.
func (c *Client) relay(outbox resp.Outbox, from *Call, deadline time.Time, done func(settled bool)) {
	var left atomic.Int64
	var unsettled atomic.Bool
	bytes, batches := int64(len(outbox)), outbox.Batches()
	end := func() {
		if left.Add(-1) == 0 {
			c.outboxBytes.Add(-bytes)
			done(!unsettled.Load())
		}
	}
	send := func(b *resp.Batch, ifNotLogged func(error)) {
		if b.Waiting = from.state.Waiting; b.Sender != nil {
			b.Sender = committedSender{b.Sender}
		}
		next := &Call{Batch: b, Caller: from.Caller, Deadline: deadline, Finished: func(sent *Call) {
			if sent.Outcome == Done && !hasError(&b.Reply) {
				end()
			} else {
				ifNotLogged(sent.Err)
			}
		}}
		if now := time.Now(); c.begin(next, now) {
			if from.Batch == nil {
				next.heed(from.ctx) // Do must still return when that ends.
			}
			c.start(next, now)
		}
	}
	giveUp := func(error) {
		unsettled.Store(true)
		end()
	}
	hasRoom := c.outboxBytes.Add(bytes) <= outboxBytesMax
	left.Store(int64(len(batches)) + 1)
	for _, b := range batches {
		reportLoss := func(cause error) {
			// A report covers only the channels that its user has now, so the group that keeps the messages must deliver them.
			if said, _ := errors.AsType[resp.ServerError](cause); strings.HasPrefix(string(said), "NOPERM") {
				giveUp(cause)
			} else { // If the time has run out, this fails at once, and closes no subscriber.
				send(resp.LossReport(b.Slot), giveUp)
			}
		}
		if hasRoom {
			send(b, reportLoss)
		} else {
			reportLoss(nil)
		}
	}
	end()
}

// A committedSender is that of a request which has run. Its messages are still worth sending once it has left.
type committedSender struct{ retry.Sender }

func (committedSender) IsAbandoned(time.Time) bool { return false }

func hasError(values *typed.Values) bool {
	for items := values.Cursor(); items.More(); {
		if items.Next().Kind == typed.Error {
			return true
		}
	}
	return false
}
