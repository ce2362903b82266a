package dispatch

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// receiptsMax bounds the receipts that are on their way, with the client's other calls of its own. A reply that gets none is forgotten within a minute.
const receiptsMax = 1 << 10

// shortReplyBytesMax is the most that a retry record holds in itself.
const shortReplyBytesMax = 4 << 10

// acknowledge tells a group that it need no longer keep a write's long reply. If the caller chose the token, the caller may yet repeat it.
func (c *Client) acknowledge(call *Call, replyBytes int) {
	if b := call.Batch; b != nil && call.state.Confirms(&b.Reply) {
		c.confirm(call)
	}
	if replyBytes <= shortReplyBytesMax || !call.state.Writes || call.state.HasToken {
		return
	}
	c.sendReceipt(call.aboutToken("token-received"))
}

// confirmedBytesMax bounds the tokens that gather for one slot.
const confirmedBytesMax = 256 << 10

// confirmations has the tokens of the writes whose replies have come, until their groups are told.
type confirmations struct {
	mu     sync.Mutex
	bySlot map[uint16][]byte
}

func (c *Client) confirm(call *Call) {
	all, slot, caller := &c.confirmations, call.slot, call.Caller
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.bySlot == nil {
		all.bySlot = map[uint16][]byte{}
	}
	earlier := all.bySlot[slot]
	if len(earlier) < confirmedBytesMax {
		all.bySlot[slot] = append(earlier, call.token()...)
	}
	if earlier != nil {
		return
	}
	time.AfterFunc(retry.ConfirmAfter, func() {
		all.mu.Lock()
		tokens := all.bySlot[slot]
		delete(all.bySlot, slot)
		all.mu.Unlock()
		c.sendReceipt(aboutTokens("pops-confirmed", tokens, slot, caller))
	})
}

func (c *Client) sendReceipt(receipt *Call) {
	if own := c.pending.Load() - c.admitted.Load(); own < receiptsMax {
		c.startOwn(receipt)
	}
}

// voidToken is for a write in doubt whose token has become too old to run. Its group may know that it never ran.
func (c *Client) voidToken(call *Call, refusal error) {
	void := call.aboutToken("token-void")
	void.Deadline = time.Now().Add(c.options.AttemptTimeout)
	void.Finished = func(*Call) {
		answer := retry.CannotTell
		switch {
		case void.Outcome == Done && void.Batch.Reply.First().Int == 1:
			answer, refusal = retry.NeverRan, nil
		case errors.Is(void.Err, context.DeadlineExceeded) || errors.Is(void.Err, ErrOverloaded):
			answer = retry.NoAnswer
		}
		c.take(call.state.Voided(answer), call, refusal)
	}
	c.startOwn(void)
}

func (call *Call) token() []byte {
	token := uuid.MustParse(string(call.request.body[call.request.tokenAt:][:tokenTextBytes]))
	return token[:]
}

func (call *Call) aboutToken(name string) *Call {
	return aboutTokens(name, call.token(), call.slot, call.Caller)
}

// aboutTokens returns a call whose command takes those. It is harmless to repeat, and so needs none of its own.
func aboutTokens(name string, tokens []byte, slot uint16, caller int) *Call {
	command := wire.AppendBytes(wire.AppendBytes(wire.AppendUints(nil, 2), []byte(name)), tokens) // It has two words.
	return &Call{Batch: &resp.Batch{Slot: slot, Commands: command}, Caller: caller}
}

// startOwn starts such a call. It takes none of the PendingMax places.
func (c *Client) startOwn(call *Call) {
	now := time.Now()
	call.isOwn = true
	call.reset(now, c.options.Timeout)
	_ = c.prepare(call) // It is not too large.
	c.addPending(1)
	c.start(call, now)
}

// size returns no more than a retry record would need for the reply.
func (r *Reply) size() int {
	if r.flat != nil {
		return r.flat.Len() + r.flat.StringBytes()
	}
	size := 1 + len(r.text)
	for i := range r.items {
		size += r.items[i].size()
	}
	return size
}
