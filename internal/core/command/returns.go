package command

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// The body of a Return is a series of effects, each with a life as its N. These kinds come among them.
const (
	// alsoEnds names another of the attempt's loans, by its round in N and its stamp in Value. These come first.
	alsoEnds kv.Kind = 100 + iota
	// nextCommand comes between the effects of two commands, which a feed reports apart.
	nextCommand
	// ranAt has in N the TIME that the home has told the batch, if that asked. It comes after the effects.
	ranAt
	// ranAfter has in N how long after asking for the loan the home ran the batch. It comes before the first effect that has a new life.
	ranAfter
	// staysLocked has the lender put the keys under an embargo. It comes last.
	staysLocked
)

func appendReturned(b []byte, e kv.Effect) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(wire.AppendUints(b, uint64(e.Kind), e.N), e.Key), e.Name), e.Value)
}

func decodeReturned(d *wire.Decoder) kv.Effect {
	return kv.Effect{Kind: kv.Kind(d.Uint()), N: d.Uint(), Key: d.Bytes(), Name: d.Bytes(), Value: d.Bytes()}
}

// takeBack answers a Return or an Aborted. It is never refused, and does nothing to the keys of loans that it does not match.
func takeBack(c *Call, _ [][]byte) error {
	letter := c.Batch.Letter
	if r := c.Restoration(); letter.Kind == Return && !(r.Closed && r.Backup.IsRefill()) { // The backup may have the loan, so the home keeps its outcome (F13).
		c.Reply.Letter = letter.Answer(Returned, nil)
	}
	ended := c.loans.endedBy(letter)
	if len(ended) == 0 {
		return nil
	}
	retimed, ranBy, embargoed := map[string]int64{}, c.logTime, false
	replayAll := func() {
		for d := wire.NewDecoder(letter.Body); d.More(); {
			if e := decodeReturned(&d); e.Kind == nextCommand {
				c.Savepoint()
			} else if e.Kind == ranAt {
				c.keepTime(int64(e.N))
			} else if e.Kind == ranAfter { // The loan was made no sooner than it was asked for.
				ranBy = min(ranBy, letter.Stamp+time.Duration(e.N))
			} else if e.Kind == staysLocked {
				embargoed = true
			} else if e.Kind != alsoEnds && slices.Contains(ended, c.loans.byKey[string(e.Key)]) {
				c.replay(e, ranBy, retimed)
				c.upkeep += changeSteps
			}
		}
	}
	c.WithoutGrowth(func() { c.HoldingFields(0, replayAll) }) // The loans began at different times. See forgetLapsed.
	c.forgetWritten()
	var keys [][]byte
	for _, l := range ended {
		for _, k := range l.keys {
			keys = append(keys, k.key)
			switch expiry, isNew := retimed[string(k.key)]; {
			case !c.In(k.slot).Serves():
			case !isNew && k.expiry != kv.Never:
				c.In(k.slot).Reinstate(k.key, k.expiry)
			case isNew && expiry <= c.logTime.Milliseconds(): // It had to outlast the rest of the effects.
				c.In(k.slot).Reinstate(k.key, expiry)
			}
		}
		c.draft.Strike(l.attempt.nameOf(loanItem))
		c.loans.end(l, c.logTime)
	}
	if embargoed {
		c.embargo(letter.Attempt, embargoAge, keys)
	}
	return nil
}

// endedBy returns the open loans that a Return or an Aborted matches.
func (ls *loans) endedBy(letter *Letter) (ended []*loan) {
	match := func(attempt Attempt, stamp time.Duration) {
		if l := ls.open[attempt]; l != nil && (letter.Kind == Aborted || l.stamp == stamp) {
			ended = append(ended, l)
		}
	}
	match(letter.Attempt, letter.Stamp)
	for d := wire.NewDecoder(letter.Body); d.More(); {
		e := decodeReturned(&d)
		if e.Kind != alsoEnds {
			break
		}
		stamp := wire.NewDecoder(e.Value)
		match(letter.Attempt.inRound(e.N), time.Duration(stamp.Uint()))
	}
	return ended
}

// replay makes one of the home's writes again, and notes any new expiry that it gives the key.
func (c *Call) replay(e kv.Effect, ranBy time.Duration, retimed map[string]int64) {
	tx, expiry := c.In(placement.Slot(e.Key)), c.expiryOf(life(e.N), kv.MillisUp(ranBy))
	if !tx.Serves() || (e.Kind == kv.PutElement || e.Kind == kv.RemoveElement) && !isCollection(tx, e.Key) {
		return // The group has been rebuilt from an old state, and the slot has moved since.
	}
	if e.Kind.HasLife() && life(e.N) == asItWas {
		delete(retimed, string(e.Key))
	} else if e.Kind.HasLife() {
		retimed[string(e.Key)] = life(e.N).from(kv.MillisUp(ranBy))
	}
	switch e.Kind {
	case kv.Put:
		tx.Put(e.Key, e.Value, expiry)
	case kv.Create:
		tx.Create(e.Key, kv.Type(e.Value[0]), expiry)
	case kv.Renew:
		tx.Expire(e.Key, expiry)
	case kv.Remove:
		tx.Delete(e.Key)
	case kv.PutElement:
		if v, _, _ := tx.Get(e.Key); v.Timed {
			forgetLapsed(tx.Fields(e.Key), e.Name, c.loans.byKey[string(e.Key)].stamp)
		}
		tx.Elements(e.Key).Put(e.Name, e.Value)
	case kv.RemoveElement:
		tx.Elements(e.Key).Remove(e.Name)
	case kv.Deadline:
		if v, _, _ := tx.Get(e.Key); v.Type == kv.Hash && hasElement(tx, e.Key, e.Name) {
			tx.Fields(e.Key).Expire(e.Name, expiry)
		}
	}
}

func hasElement(tx kv.Tx, key, name []byte) bool {
	_, present := tx.Elements(key).Get(name)
	return present
}

func isCollection(tx kv.Tx, key []byte) bool {
	v, _, _ := tx.Get(key)
	return v.Type.IsCollection()
}

// LoansIn returns the attempts of the committed loans.
func LoansIn(s *kv.State) (all []Attempt) {
	for _, item := range s.Ledger() {
		if attempt, is := attemptNamed(item.Name, loanItem); is {
			all = append(all, attempt)
		}
	}
	return all
}

// Settle ends the loans in a copy of a group's state, as its homes would. The outcomes are those in the copies of all the groups.
func Settle(s *kv.State, group placement.GroupID, outcomes []*Outcome) {
	var x Runner
	x.Inherit(s)
	for i := 0; i < len(x.call.loans.all); i++ { // A Return may add an embargo.
		l := x.call.loans.all[i]
		letter := &Letter{Kind: Aborted, Attempt: l.attempt}
		for _, o := range outcomes {
			matches := func(r *Letter) bool {
				return r.Attempt == l.attempt && r.To == group && r.Stamp == l.stamp && !l.isEmbargo()
			}
			if i := slices.IndexFunc(o.Returns, matches); i >= 0 {
				letter = o.Returns[i]
			}
		}
		overlay := kv.NewOverlay(s)
		draft := overlay.Draft(s.Now())
		x.Run(draft, new(letter.Batch()), Clocks{}, new(Reply))
		draft.Admit()
		s.Apply(overlay.Seal())
	}
}

// Effects returns the changes that the outcome is to make to the lenders' keys. Their lives are left out.
func (o *Outcome) Effects() (all []kv.Effect) {
	for _, l := range o.Returns {
		for d := wire.NewDecoder(l.Body); d.More(); {
			if e := decodeReturned(&d); e.Kind < alsoEnds {
				if e.Slot = placement.Slot(e.Key); e.Kind.HasLife() {
					e.N = 0
				}
				all = append(all, e)
			}
		}
	}
	return all
}
