package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// The reply of a write that removes data may be the only copy of that. If it is too long for the token's retry record,
// it becomes the record's large value. All that passes through a queue would thus be kept for a minute,
// so whoever made the token says when it has the reply.

// longReplyBytesMax has room for the largest item of any type.
const longReplyBytesMax = 4 << 20

// storeLong returns a reply as a large value, or nil if it is too long even for that.
func storeLong(r *Reply) *kv.Large {
	stored, _, fits := r.Store(nil, nil, longReplyBytesMax)
	if !fits {
		return nil
	}
	return kv.ValueOf(stored).Large
}

func fitsRecord(r *Reply) bool {
	_, _, fits := r.Store(nil, nil, longReplyBytesMax)
	return fits
}

const errReplyNotKept Failure = "ERR this request takes over a second and its reply has over 4 MiB, so nothing was done; work on a part at a time"

// SenderCanFetchReply reports whether the batch's sender can repeat it with its token, seconds after it has been told that the outcome is unknown.
func (b *Batch) SenderCanFetchReply() bool { return b.HasToken() && !b.SenderMayGiveUp() }

// SenderMayGiveUp reports whether the batch is from a forwarder that has not marked its token. That waits only so long, and its client may never have seen the token.
func (b *Batch) SenderMayGiveUp() bool { return b.Blocking.Confirms && !retry.IsAwaited(b.Token) }

// CopyToBeFetched returns a Copy that is to run after such a sender has been answered. It fails unless its retry record can hold its reply.
func (b *Batch) CopyToBeFetched() Batch {
	c := b.Copy()
	c.toBeFetched, c.First = true, false // Even a failure needs a record, or the repeat would run for as long again.
	return c
}

// Received takes the 16 bytes of a token whose sender has the reply, and will make no more attempts.
// The record stays, so that no late copy runs, but it lets go of its large value.
const Received = "token-received"

func init() { register(Row{Name: Received, Arity: 2, Flags: Write | Internal, Run: received}) }

func received(c *Call, args [][]byte) error {
	if len(args[1]) != len(kv.Token{}) {
		return ErrSyntax
	}
	if record, _ := c.draft.Recall(kv.Token(args[1])); record.Large != nil {
		c.draft.Detach(kv.Token(args[1]))
	}
	c.Reply.OK()
	return nil
}

// ChangesUnnamedKeys reports whether the batch may flush slots or give them away, which its draft need not show.
func (b *Batch) ChangesUnnamedKeys() bool {
	return b.flags&Internal != 0 && b.Letter == nil && !b.isAboutTokens() && !b.Relays()
}

func (b *Batch) isAboutTokens() bool {
	name := b.rows[0].Name
	return name == Received || name == Confirm || name == Void || name == SettleTallies || name == SpendTallies
}
