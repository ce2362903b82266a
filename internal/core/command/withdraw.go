package command

import (
	"slices"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A node that could not send a forwarder the reply to its pop cannot know whether that forwarder has died, or has got the reply by another attempt.
// So the group counts the attempts that it has given the reply to. The items go back once each of those has been reported as never sent,
// and no later attempt gets them. See spec/giving_back.md.

// Withdraw takes a key, the 16 bytes of a pop's token, and the other arguments of a PushBack. A batch of these is one such report.
const Withdraw = "pop-withdraw"

// Withdrawn is the reply to a Void of such a pop's token.
const Withdrawn = 2

// After repeatsMax, a pop is never withdrawn. Further repeats then log nothing, and so need not wait for slow disks.
const repeatsMax = 3

// A withdrawal is what a batch of Withdraws has found.
type withdrawal uint8

const (
	isLastReport withdrawal = iota + 1
	leavesItems
)

func init() {
	register(Row{Name: Withdraw, Arity: -7, Flags: Write | Internal, Keys: oneKey, Run: withdraw})
}

// A pop that has been withdrawn has an awaited record under this token, which is forgotten only after its own.
func withdrawnToken(token kv.Token) kv.Token { return derivedToken(token, 1) }

// The number of a pop's repeats, less the reports, is stored as a trail is. That outlasts the pop's retry record.
func repeatsToken(slot uint16, token kv.Token) kv.Token {
	return kv.TallyToken(slot, siphash.Hash(uint64(slot), 2, token[:])&^1)
}

func (c *Call) loadRepeats(token kv.Token) uint64 {
	t, _ := c.loadTrail(repeatsToken(c.Slot(), token))
	return t.latest
}

func (c *Call) storeRepeats(token kv.Token, n uint64) {
	c.storeTrail(c.Slot(), repeatsToken(c.Slot(), token), trail{latest: n})
}

// HasPops reports whether the batch is a pop, or may have some among its requests. No forwarder joins a watch, which has no place in the reply.
func (b *Batch) HasPops() bool { return b.pops && (b.Joined && !b.Watches() || !b.Transaction) }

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
	if c.withdrawal == 0 {
		c.withdrawal = c.reportUnsent(token)
	}
	if c.withdrawal == leavesItems {
		c.Reply.Int(0)
	} else if pushBack(c, slices.Concat(args[:2], args[3:])) != nil || c.failed() {
		c.Reply.Err = Malformed // That undoes the whole batch, so the forwarder can still have the items.
	}
	return nil
}

func (c *Call) reportUnsent(token kv.Token) withdrawal {
	_, isFresh := c.draft.Recall(token)
	switch repeats := c.loadRepeats(token); {
	case !isFresh || c.draft.Spent(token.UnixMilli()): // The count may have expired. A handoff makes an old record look fresh.
	case repeats >= repeatsMax || c.isWithdrawn(token):
	case repeats > 0:
		c.storeRepeats(token, repeats-1)
	default:
		c.draft.Remember(kv.Record{Token: withdrawnToken(token), Slot: c.Slot(), Expiry: recordExpiry(c.draft, kv.RetryWindowMillis), Awaited: true})
		return isLastReport
	}
	return leavesItems
}

func (c *Call) isWithdrawn(token kv.Token) bool {
	_, found := c.draft.RecallAwaited(withdrawnToken(token))
	return found
}

// countRepeat is for a batch that has got its reply from a record.
func (c *Call) countRepeat(r *Reply) {
	b := c.Batch
	if b.isCounted = b.MayBeWithdrawn(&r.Values); !b.isCounted {
		return
	}
	if c.isWithdrawn(b.Token) {
		r.refuse(TokenTooOld)
	} else if repeats := c.loadRepeats(b.Token); repeats < repeatsMax {
		c.storeRepeats(b.Token, repeats+1)
	}
}

// RestsOn returns the token of the latest record on which the reply to a repeat rests.
func (b *Batch) RestsOn() kv.Token {
	if b.isCounted {
		return repeatsToken(b.Slot, b.Token)
	}
	return b.Token
}
