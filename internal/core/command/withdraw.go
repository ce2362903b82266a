package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A node that could not send a forwarder the reply to its pop cannot know whether that forwarder has died, or will ask again.
// So the group decides who gets the items: whichever comes first of a repeat and a withdrawal leaves a claim, and the other gets nothing.
// See spec/giving_back.md.

// Withdraw takes a key, the 16 bytes of a pop's token, and the other arguments of a PushBack. It does nothing if the pop had a claim before its batch.
const Withdraw = "pop-withdraw"

// These are what a claim says.
const fetched, withdrawn = "fetched", "withdrawn"

// Withdrawn is the reply to a Void of such a pop's token.
const Withdrawn = 2

func init() {
	register(Row{Name: Withdraw, Arity: -7, Flags: Write | Internal, Keys: oneKey, Run: withdraw})
}

func claimToken(token kv.Token) kv.Token { return derivedToken(token, 1) }

// HasPops reports whether the batch is a pop, or may have some among its requests.
func (b *Batch) HasPops() bool { return b.pops && (b.Joined || !b.Transaction) }

// MayBeWithdrawn reports whether the batch has a forwarder's token, and a reply for which a Withdrawal can be made. That is one with a Popped.
// This goes by the reply and not by the format level, so that all who ever repeat the reply agree.
func (b *Batch) MayBeWithdrawn(values *reply.Values) bool {
	if b.HasToken() && !b.Spans() {
		for _, items := range b.eachPop(values) {
			if cutLife(&items).poppedAt != 0 {
				return true
			}
		}
	}
	return false
}

// Withdrawal is GiveBack for a batch with a token. It returns one transaction, or none.
func (b *Batch) Withdrawal(popped *reply.Values) []Batch {
	pushes := b.GiveBack(popped)
	if len(pushes) == 0 || !b.MayBeWithdrawn(popped) {
		return nil
	}
	all := Batch{Transaction: true, Slot: b.Slot}
	for _, push := range pushes {
		args, _ := cutArgs(push.args, nil)
		all.Add(table[Withdraw], slices.Insert(args, 2, b.Token[:]))
	}
	return []Batch{all}
}

// Withdraws reports whether the batch is one of those.
func (b *Batch) Withdraws() bool { return b.rows[0].Name == Withdraw }

func withdraw(c *Call, args [][]byte) error {
	if len(args[2]) != len(kv.Token{}) || !c.level.TellsLives() {
		return ErrSyntax
	}
	token := kv.Token(args[2])
	_, isFresh := c.draft.Recall(token)
	_, isClaimed := c.draft.RecallAwaited(claimToken(token))
	if isFresh && !isClaimed && !c.draft.Spent(token.UnixMilli()) { // The claim of a repeat outlasts only the pop's first retry record.
		c.claimPop(token, withdrawn)
		c.withdraws = true
	}
	if !c.withdraws {
		c.Reply.Int(0)
	} else if pushBack(c, slices.Concat(args[:2], args[3:])) != nil || c.failed() {
		c.Reply.Err = Malformed // That undoes the claim too, so the forwarder can still have the items.
	}
	return nil
}

// claimPop keeps the claim of a withdrawal as an awaited record, which is then forgotten only after the pop's own.
func (c *Call) claimPop(token kv.Token, claim string) {
	c.draft.Remember(kv.Record{
		Token: claimToken(token), Slot: c.Slot(), Expiry: recordExpiry(c.draft, kv.RetryWindowMillis),
		Reply: kv.Value{Small: []byte(claim)}, Awaited: claim == withdrawn,
	})
}

func (c *Call) isWithdrawn(token kv.Token) bool {
	claim, _ := c.draft.RecallAwaited(claimToken(token))
	return string(claim.Small) == withdrawn
}

// claimRepeat is for a batch that has got its reply from a record.
func (c *Call) claimRepeat(r *Reply) {
	b := c.Batch
	if b.hasClaim = b.MayBeWithdrawn(&r.Values); !b.hasClaim {
		return
	}
	if claim, found := c.draft.RecallAwaited(claimToken(b.Token)); !found {
		c.claimPop(b.Token, fetched)
	} else if string(claim.Small) == withdrawn {
		r.refuse(TokenTooOld)
	}
}

// RestsOn returns the token of the latest record on which the reply to a repeat rests.
func (b *Batch) RestsOn() kv.Token {
	if b.hasClaim {
		return claimToken(b.Token)
	}
	return b.Token
}
