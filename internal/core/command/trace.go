package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// These are for a reader of archived logs, who follows writes across groups without running them.

// LoanIn returns the attempt and the keys of a ledger's item, if that is a loan. One that has been struck has no keys.
func LoanIn(item kv.LedgerItem) (_ Attempt, keys [][]byte, ok bool) {
	attempt, ok := attemptNamed(item.Name, loanItem)
	if ok && len(item.Value) > 0 {
		keys = decodeLoan(attempt, item.Value).names()
	}
	return attempt, keys, ok
}

// ExpiriesOfLoan returns those that the keys of LoanIn had when they were lent.
func ExpiriesOfLoan(item kv.LedgerItem) (expiries []int64) {
	for _, k := range decodeLoan(Attempt{}, item.Value).keys {
		expiries = append(expiries, k.expiry)
	}
	return expiries
}

// Writes returns what a Return does to the values of the lender's keys. The effects have neither slots nor lives.
func (l *Letter) Writes() (all []kv.Effect) {
	for d := wire.NewDecoder(l.Body); d.More(); {
		if e := decodeReturned(&d); e.Kind < alsoEnds && !e.Kind.OnlyTimes() {
			all = append(all, kv.Effect{Kind: e.Kind, Key: e.Key, Name: e.Name, Value: e.Value})
		}
	}
	return all
}
