package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// A leader goes on giving items to the waiting pops of a forwarder that is cut off, which may come back for them only after
// their retry records have expired. So the record of such a pop is awaited (see package kv), whether or not its token has the mark.
//
// At format level 11, snapshots and handoffs have no awaited records, so there the pop logs a second copy of its record instead.
// The copy answers only a repeat that would otherwise be refused as too old, so it has no say in whether a token runs.

// roomToKeepUnconfirmed is how many times the room of those copies a group's nodes must have.
const roomToKeepUnconfirmed = 16

// Confirm takes any number of tokens as one argument. Their forwarder has the replies.
const Confirm = "pops-confirmed"

func init() { register(Row{Name: Confirm, Arity: 2, Flags: Write | Internal, Run: confirm}) }

func unconfirmedToken(token kv.Token) kv.Token { return derivedToken(token, 0).AsUnconfirmed() }

// keepCopy takes the retry record of a pop, at format level 11.
func (c *Call) keepCopy(d *kv.Draft, record kv.Record) {
	bytes := int64(len(record.Reply.Bytes()))
	all := d.UnconfirmedBytes() + bytes
	if bytes <= 2*ValueBytesMax && all <= kv.KeptBytesMax && (c.hasRoom == nil || c.hasRoom(roomToKeepUnconfirmed*all)) {
		record.Token, record.Expiry = unconfirmedToken(record.Token), kv.MillisUp(d.Now())+kv.KeptMillis
		d.Remember(record)
	}
}

// repeatLate answers a batch whose token is too old to run, and has no retry record.
func (r *Reply) repeatLate(d *kv.Draft, b *Batch, f fingerprint) {
	if record, found := d.Recall(unconfirmedToken(b.Token)); found {
		r.repeat(record, b, f)
	} else if record, found := d.RecallAwaited(b.Token); found {
		r.repeat(record, b, f)
	} else {
		r.Err = TokenTooOld
	}
}

func confirm(c *Call, args [][]byte) error {
	const tokenBytes = len(kv.Token{})
	if len(args[1])%tokenBytes != 0 {
		return ErrSyntax
	}
	for token := range slices.Chunk(args[1], tokenBytes) {
		kept := unconfirmedToken(kv.Token(token))
		if _, found := c.draft.Recall(kept); found {
			c.draft.Detach(kept)
		}
		if c.level.KeepsAwaited() {
			c.draft.Confirm(c.Slot(), kv.Token(token))
		} else if retry.IsAwaited(kv.Token(token)) {
			c.draft.Detach(kv.Token(token))
		}
	}
	c.Reply.OK()
	return nil
}
