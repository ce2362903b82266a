package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// Void takes the 16 bytes of a token. It replies with 1 if that has never run, and never will, so that its
// write may be sent under another. It replies with 0 if the token has run, or may have, or else with Withdrawn. See spec/void.murphi.
const Void = "token-void"

// voidRecord is no fingerprint, so a late copy of the token's write is refused.
const voidRecord = "void"

func init() { register(Row{Name: Void, Arity: 2, Flags: Write | Internal, Run: void}) }

func void(c *Call, args [][]byte) error {
	if len(args[1]) != len(kv.Token{}) {
		return ErrSyntax
	}
	token := kv.Token(args[1])
	if c.isWithdrawn(token) {
		c.Reply.Int(Withdrawn)
		return nil
	}
	record, found := c.draft.RecallAwaited(token)
	isVoid := string(record.Small) == voidRecord
	if !found && c.draft.WouldRecall(token) && token.UnixMilli() < c.wall {
		c.draft.Remember(kv.Record{Token: token, Slot: c.Slot(), Expiry: recordExpiry(c.draft, 0), Reply: kv.Value{Small: []byte(voidRecord)}})
		isVoid = true
	}
	c.Reply.Int(int64(wire.Bit(isVoid)))
	return nil
}
