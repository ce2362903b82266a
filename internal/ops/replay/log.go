package replay

import (
	"bytes"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A groupLog tells the changes that clients made from the store's own effects, as it goes through one group's log.
//
//   - The effects that copy a slot to another group, or delete it from the first, change nothing. So it follows the tenures.
//   - A feed logs each expiry as a removal. So it follows the expiries of the keys that are wanted. Those of fields are marked.
//   - A loan takes its keys' expiries away, and gives them back. So it follows the loans.
type groupLog struct {
	wants func(kv.Effect) bool

	index         uint64
	mark          placement.Mark
	now, markedAt time.Duration // These are log times.
	tenures       map[uint16]kv.Tenure
	expiries      map[uint16]map[string]int64 // A lent key has the one that it will get back.
	loans         *openLoans
}

func newGroupLog(index uint64, state *kv.State, wants func(kv.Effect) bool) *groupLog {
	l := &groupLog{
		wants: wants, index: index, mark: state.Mark(), now: state.Now(), markedAt: state.Now(),
		tenures: map[uint16]kv.Tenure{}, expiries: map[uint16]map[string]int64{}, loans: newOpenLoans(),
	}
	for tx := range state.Used() {
		l.tenures[tx.Slot()] = tx.Tenure()
	}
	for item := range state.All() {
		if item.MillisLeft != 0 {
			l.setExpiry(item.Slot, item.Key, l.now.Milliseconds()+item.MillisLeft)
		}
	}
	for _, item := range state.Ledger() {
		if attempt, keys, is := command.LoanIn(item); is {
			l.lend(attempt, keys, command.ExpiriesOfLoan(item), nil)
		}
	}
	return l
}

func (l *groupLog) expiryOf(slot uint16, key []byte) int64 {
	if expiry, has := l.expiries[slot][string(key)]; has {
		return expiry
	}
	return kv.Never
}

func (l *groupLog) setExpiry(slot uint16, key []byte, expiry int64) {
	switch {
	case expiry == kv.Never:
		delete(l.expiries[slot], string(key))
	case !l.wants(kv.Effect{Kind: kv.Renew, Slot: slot, Key: key}):
	case l.expiries[slot] == nil:
		l.expiries[slot] = map[string]int64{string(key): expiry}
	default:
		l.expiries[slot][string(key)] = expiry
	}
}

// read returns the wanted changes of the next entry, which point into it. It also tells of each outcome, with the mark that it follows.
func (l *groupLog) read(entry []byte, outcome func(*command.Outcome, placement.Mark)) (changes []Change) {
	l.index++
	var ended []command.Attempt
	var lapsed bool // The next effect removes a field that has expired.
	for e := range kv.Effects(entry) {
		switch tenure, isTenure := e.Tenure(); {
		case lapsed:
			lapsed = false
		case e.Kind == kv.Deadline && e.IsLapse():
			lapsed = true
		case isTenure:
			l.tenures[e.Slot] = tenure
		case e.Kind == kv.Stamp:
			l.now = time.Duration(e.N)
		case e.Kind == kv.Mark:
			l.mark, l.markedAt = placement.Mark(e.N), l.now
		case e.Kind == kv.Retime:
			for key, staged := range l.expiries[e.Slot] {
				l.expiries[e.Slot][key] = e.Retimed(staged, l.now)
			}
		case e.Kind == kv.Enter && len(e.Key) > 0:
			item := kv.LedgerItem{Name: e.Key, Value: bytes.Clone(e.Value)}
			attempt, keys, isLoan := command.LoanIn(item)
			if !isLoan {
				for _, o := range command.OutcomesAmong([]kv.LedgerItem{item}) {
					outcome(o, l.mark)
				}
			} else if len(keys) == 0 {
				l.loans.set(attempt, nil)
				ended = append(ended, attempt.Whole())
			} else if !slices.Contains(ended, attempt.Whole()) { // Otherwise it is the embargo that follows a Return.
				changes = l.lend(attempt, keys, command.ExpiriesOfLoan(item), changes)
			}
		case e.ChangesUsersKey() && l.wants(e):
			var holder command.Attempt
			if placement.DatabaseOf(e.Slot) == 0 { // No other lends its keys.
				holder = l.loans.holders[string(e.Key)]
			}
			if tenure := l.tenures[e.Slot].Resumed(); l.apply(e, holder.Home != 0) && tenure.Serves() {
				changes = append(changes, Change{Effect: e, mark: l.mark, sinceMark: l.now - l.markedAt, tenure: tenure.Version, attempt: holder.Whole()})
			}
		}
	}
	return changes
}

// lend begins a loan, and takes out of the changes those by which it has just lifted its keys' expiries.
func (l *groupLog) lend(attempt command.Attempt, keys [][]byte, expiries []int64, changes []Change) []Change {
	l.loans.set(attempt, keys)
	for i, key := range slices.Backward(keys) {
		if expiries[i] == kv.Never {
			continue
		}
		l.setExpiry(placement.Slot(key), key, expiries[i])
		if last := len(changes) - 1; last >= 0 && changes[last].Kind == kv.Renew && bytes.Equal(changes[last].Key, key) {
			changes = changes[:last]
		}
	}
	return changes
}

// apply follows the expiries, and reports whether a client could see the effect.
func (l *groupLog) apply(e kv.Effect, lent bool) (seen bool) {
	was, is := l.expiryOf(e.Slot, e.Key), int64(kv.Never)
	switch e.Kind {
	case kv.Put, kv.Create, kv.Renew:
		if e.N != 0 {
			is = l.now.Milliseconds() + int64(e.N)
		}
		l.setExpiry(e.Slot, e.Key, is)
		return !lent || e.Kind != kv.Renew || is != was
	case kv.Remove:
		l.setExpiry(e.Slot, e.Key, kv.Never)
		return was > l.now.Milliseconds() && !e.IsLapse()
	case kv.Rename:
		l.setExpiry(e.Slot, e.Key, kv.Never)
		l.setExpiry(e.Slot, e.Value, was)
	case kv.Flush:
		delete(l.expiries, e.Slot)
	}
	return true
}
