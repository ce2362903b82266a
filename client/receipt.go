package client

import (
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// receiptsMax bounds the receipts that are on their way, with the client's other calls of its own. A reply that gets none is forgotten within a minute.
const receiptsMax = 1 << 10

// shortReplyBytesMax is the most that a retry record holds in itself.
const shortReplyBytesMax = 4 << 10

// acknowledge tells a group that it need no longer keep a write's long reply. If the caller chose the token, the caller may yet repeat it.
func (c *Client) acknowledge(call *Call, replyBytes int) {
	if replyBytes <= shortReplyBytesMax || !call.writes() || call.hasOwnToken() {
		return
	}
	if own := c.pending.Load() - c.admitted.Load(); own >= receiptsMax {
		return
	}
	c.startOwn(call.aboutToken("token-received"))
}

// aboutToken returns a call whose command takes this one's token. It is harmless to repeat, and so needs none of its own.
func (call *Call) aboutToken(name string) *Call {
	token := uuid.MustParse(string(call.request.body[call.request.tokenAt:][:tokenTextBytes]))
	command := wire.AppendBytes(wire.AppendBytes(wire.AppendUints(nil, 2), []byte(name)), token[:]) // It has two words.
	return &Call{Batch: &resp.Batch{Slot: call.slot, Commands: command}, Caller: call.Caller}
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
func (r *reply) size() int {
	if r.flat != nil {
		return r.flat.Len() + r.flat.StringBytes()
	}
	size := 1 + len(r.text)
	for i := range r.items {
		size += r.items[i].size()
	}
	return size
}
