package command

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A lent key's change reaches its feed only with the Return, and meanwhile the feed's other keys are written as usual. That order
// is right if nobody can know of the change before then. So such a write is under an embargo: every key that it has used stays
// locked, in every group, until each lender has committed its Return. See L21 and L22 of spec/lending.md.
//
// An embargo is a loan that no Return matches. Like any such loan it ends with an Aborted, which the home sends once it has no Return left to deliver.

// embargoAge makes a loan an embargo. It is younger than any batch, so all may wait for it: an embargo waits for no lock itself.
// The age's other bits stand for the write's token.
const embargoAge Age = 3 << 62

func embargoAgeOf(token kv.Token) Age { return embargoAge | Age(siphash.Hash(0, 0, token[:])) }

func (l *loan) isEmbargo() bool { return l.age >= embargoAge }

// embargo locks keys that have no open loan. They keep their expiries, since no Return will write to them.
func (c *Call) embargo(attempt Attempt, age Age, keys [][]byte) *loan {
	l := &loan{Lock: Lock{age: age}, attempt: attempt, stamp: c.logTime, askAt: c.logTime + overdueAfter}
	for _, key := range keys {
		l.keys = append(l.keys, lentKey{key, placement.Slot(key), kv.Never})
	}
	c.lock(l)
	return l
}

// noteUsed is for each of the home's own keys that a batch with borrowed keys comes to.
func (b *Borrowing) noteUsed(key []byte) {
	if b.used != nil && b.used[string(key)] == nil {
		b.used[string(key)] = bytes.Clone(key)
	}
}

// mayBeEmbargoed reports whether the running batch has borrowed a key of a strict feed.
func (b *Borrowing) mayBeEmbargoed() bool { return b != nil && b.used != nil }

// embargoBytes returns about how much the embargo adds to the home's entry.
func (b *Borrowing) embargoBytes() (bytes int) {
	for key := range b.used {
		bytes += len(key) + 3
	}
	return bytes
}

// embargoReturns has the lenders keep their keys locked. The only lender need not, since its Return is the last step.
func (b *Borrowing) embargoReturns() {
	carriers := slices.DeleteFunc(slices.Clone(b.parts), func(p *part) bool { return p.carrier != p })
	if len(carriers) == 1 {
		return
	}
	for _, p := range carriers {
		p.effects, p.embargoed = appendReturned(p.effects, kv.Effect{Kind: staysLocked}), true
	}
}

// embargoAtHome locks the batch's own keys, and adds the letters that will end all of the outcome's embargoes.
func (c *Call) embargoAtHome(batch *Batch, o *Outcome) {
	b := batch.Borrowing
	keys := slices.SortedFunc(maps.Values(b.used), bytes.Compare)
	batch.embargoes = append(batch.embargoes, c.embargo(b.attempt, embargoAgeOf(batch.Token), keys))
	o.Lifts = []*Letter{{Kind: Aborted, From: b.attempt.Home, To: b.attempt.Home, Attempt: b.attempt}}
	for _, p := range b.parts {
		if p.embargoed {
			o.Lifts = append(o.Lifts, b.letterTo(p, Aborted, nil))
		}
	}
}

// heedEmbargoes is for a batch that can show a write without using any of its keys. Its reply will wait for the embargoes that match.
// The batch itself does not wait, since new ones could keep it from ever running.
func (c *Call) heedEmbargoes(match func(*loan) bool) {
	for _, l := range c.loans.all {
		visible := c.draft != nil || l.stamp <= c.state.Now()
		if l.isEmbargo() && !l.Ended() && l.heededIn != c.loans.runs && visible && match(l) {
			l.heededIn, c.Batch.embargoes = c.loans.runs, append(c.Batch.embargoes, l)
		}
	}
}

// heedOwnEmbargo is for a batch that is answered from its token's record.
func (c *Call) heedOwnEmbargo() {
	age := embargoAgeOf(c.Batch.Token)
	c.heedEmbargoes(func(l *loan) bool { return l.age == age })
}

// HeedsEmbargoes reports whether the batch's reply may have to wait. See Embargoed.
func (b *Batch) HeedsEmbargoes() bool { return len(b.embargoes) > 0 }

// Embargoed reports whether the reply must still wait. The state must have applied all that the reply rests on, and may be a follower's by now.
func (b *Batch) Embargoed(s *kv.State) bool {
	for ; len(b.embargoes) > 0; b.embargoes = b.embargoes[1:] {
		if l := b.embargoes[0]; !l.Ended() && s.LedgerValue(l.attempt.LoanName()) != nil {
			return true
		}
	}
	b.embargoes = nil
	return false
}

// HasEmbargoFrom reports whether an embargo is still open that began between two log times, both included.
func (x *Runner) HasEmbargoFrom(first, last time.Duration) bool {
	return slices.ContainsFunc(x.call.loans.all, func(l *loan) bool { return l.isEmbargo() && !l.Ended() && first <= l.stamp && l.stamp <= last })
}

// A coverage is what a lender tells the home about the feeds of one key, and the clients that are blocked on it.
type coverage struct {
	feeds   int
	strict  bool // One of them is not loose.
	awaited bool
}

// allLoose is set in an encoded coverage that has only loose feeds, which no cluster has before format.Level.HasLooseFeeds.
const allLoose = 1 << 6

// isAwaited is never set before format.Level.SharesLoans.
const isAwaited = 1 << 7

func coverageOf(d kv.Declarations, key []byte) coverage {
	return coverage{feeds: d.Covering(key), strict: slices.ContainsFunc(d.Feeds, func(f kv.Feed) bool { return !f.Loose && f.Covers(key) })}
}

func (c coverage) encode() uint64 {
	return uint64(c.feeds) | allLoose*wire.Bit(c.feeds > 0 && !c.strict) | isAwaited*wire.Bit(c.awaited)
}

func decodeCoverage(n uint64) coverage {
	feeds := int(n &^ (allLoose | isAwaited))
	return coverage{feeds, feeds > 0 && n&allLoose == 0, n&isAwaited != 0}
}
