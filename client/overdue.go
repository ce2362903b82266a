package client

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// A call's time may run out while the channel of its messages has no leader. To report a loss then would close subscribers for a mere failover.
// So the call ends, but its relay goes on. Meanwhile the client sends no other write to that slot, since one might publish ahead of it.

const (
	// overduePatience ends well before a relay's id is too old to be let in.
	overduePatience = 20 * time.Second
	// overdueBatchBytesMax bounds the relays that are joined.
	overdueBatchBytesMax = 64 << 10
)

// overdue has the commands of those relays, in order. They count towards outboxBytesMax.
type overdue struct {
	slots  atomic.Int32 // This is the length of bySlot.
	mu     sync.Mutex
	bySlot map[uint16][][]byte
}

// holdsUp reports whether a call must wait unsent.
func (o *overdue) holdsUp(call *Call) bool {
	if o.slots.Load() == 0 || call.isOverdue || !call.state.Writes || call.state.MayHaveRun() {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	_, waits := o.bySlot[call.slot]
	return waits
}

// keepRelaying never blocks.
func (c *Client) keepRelaying(relay *resp.Batch) {
	o := &c.overdue
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bySlot == nil {
		o.bySlot = map[uint16][][]byte{}
	}
	earlier, underWay := o.bySlot[relay.Slot]
	o.bySlot[relay.Slot] = append(earlier, bytes.Clone(relay.Commands)) // They are a part of a whole outbox.
	if c.outboxBytes.Add(int64(len(relay.Commands))); !underWay {
		o.slots.Add(1)
		go c.relayOverdue(relay.Slot)
	}
}

func (c *Client) relayOverdue(slot uint16) {
	lost := false
	for commands := c.overdue.take(slot); commands != nil; commands = c.overdue.take(slot) {
		if !lost {
			batch, done := &resp.Batch{Slot: slot, Mode: resp.AsTransaction, Writes: true, Commands: commands}, make(chan Outcome, 1)
			c.Go(&Call{Batch: batch, isOverdue: true, Deadline: time.Now().Add(overduePatience), Finished: func(call *Call) { done <- call.Outcome }})
			lost = <-done != Done || hasError(&batch.Reply)
		}
		c.outboxBytes.Add(-int64(len(commands)))
	}
	if lost {
		c.losses.Report(c.ctx, slot, c.Go)
	}
}

// take returns the next commands for a slot. If there are none, it lets the slot's writes go.
func (o *overdue) take(slot uint16) (commands []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	left := o.bySlot[slot]
	for len(left) > 0 && (commands == nil || len(commands)+len(left[0]) <= overdueBatchBytesMax) {
		commands = append(commands, left[0]...)
		left[0], left = nil, left[1:]
	}
	if o.bySlot[slot] = left; commands == nil {
		delete(o.bySlot, slot)
		o.slots.Add(-1)
	}
	return commands
}
