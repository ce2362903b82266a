package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// outboxBytesMax bounds the messages that a client is passing on. Beyond it, they are reported as lost.
const outboxBytesMax = 64 << 20

// passOn publishes the messages that came with a call's reply, and then ends the call. It is done, whatever becomes of them,
// but the subscribers are told of any that may never arrive. See also overdue.go.
func (c *Client) passOn(call *Call, outbox resp.Outbox) {
	bytes := int64(len(outbox))
	end := func() {
		c.outboxBytes.Add(-bytes)
		c.end(call)
	}
	batches := outbox.Batches()
	if c.outboxBytes.Add(bytes) > outboxBytesMax || len(batches) == 0 {
		for _, batch := range batches {
			c.losses.Report(c.ctx, batch.Slot, c.Go)
		}
		end()
		return
	}
	var left atomic.Int64
	left.Store(int64(len(batches)))
	for _, batch := range batches {
		next := &Call{Batch: batch, Caller: call.Caller, Deadline: call.state.Deadline(), Finished: func(sent *Call) {
			if ranOut := errors.Is(sent.Err, context.DeadlineExceeded) || errors.Is(sent.Err, context.Canceled); ranOut && hasRelayID(batch) {
				c.keepRelaying(batch)
			} else if sent.Outcome != Done || hasError(&batch.Reply) {
				c.losses.Report(c.ctx, batch.Slot, c.Go)
			}
			if left.Add(-1) == 0 {
				end()
			}
		}}
		if now := time.Now(); c.begin(next, now) {
			next.heed(call.ctx) // Do must still return when that ends.
			c.start(next, now)
		}
	}
}

// hasRelayID reports whether a batch of an outbox is safe to send again. Before format.Second, it is a plain PUBLISH.
func hasRelayID(batch *resp.Batch) bool {
	d := wire.NewDecoder(batch.Commands)
	return d.Count() > 2 && string(d.Bytes()) == "relay"
}

func hasError(values *typed.Values) bool {
	for items := values.Cursor(); items.More(); {
		if items.Next().Kind == typed.Error {
			return true
		}
	}
	return false
}

// lossPace is the least time between two reports for one slot.
const lossPace = 250 * time.Millisecond

// Losses tells the leaders of slots that messages for them could not be passed on. It is for Tappet's own forwarder. The zero value is ready.
type Losses struct {
	mu sync.Mutex
	// reporting has the slots that have a report under way. It is true if they need one more.
	reporting map[uint16]bool
}

// Report goes on trying, with calls that it gives to start, until the leader knows or ctx ends. It never blocks.
func (l *Losses) Report(ctx context.Context, slot uint16, start func(*Call)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reporting == nil {
		l.reporting = map[uint16]bool{}
	}
	_, underWay := l.reporting[slot]
	if l.reporting[slot] = true; !underWay {
		go l.sendNext(ctx, slot, start)
	}
}

func (l *Losses) sendNext(ctx context.Context, slot uint16, start func(*Call)) {
	l.mu.Lock()
	if !l.reporting[slot] || ctx.Err() != nil {
		delete(l.reporting, slot)
		l.mu.Unlock()
		return
	}
	l.reporting[slot] = false
	l.mu.Unlock()
	start(&Call{Batch: resp.LossReport(slot), Deadline: time.Now().Add(setWaitMax), Finished: func(call *Call) {
		said, _ := errors.AsType[resp.ServerError](call.Err)
		hopeless := errors.Is(call.Err, ErrDenied) || strings.HasPrefix(string(said), "NOPERM") || strings.HasPrefix(string(said), "ERR unknown command")
		l.mu.Lock()
		defer l.mu.Unlock()
		l.reporting[slot] = l.reporting[slot] || call.Outcome != Done && !hopeless
		time.AfterFunc(lossPace, func() { l.sendNext(ctx, slot, start) })
	}})
}
