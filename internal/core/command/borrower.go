package command

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Borrowing is what a home knows of the keys of a batch that Spans slots. Package group carries its letters.
//
// The batch first runs with nothing borrowed. That is enough if its token has a record, or if the home's own keys refuse it.
// Otherwise it ends as Lacking, and runs again once the Borrowing is Complete.
type Borrowing struct {
	terms
	attempt  Attempt
	rounds   uint64
	keys     []*wantedKey
	byName   map[string]*wantedKey
	declared map[uint16]bool              // These are the slots of the keys that a batch with scripts names.
	dropped  map[string]bool              // See DropGuesses.
	moved    map[uint16]placement.GroupID // What lenders have said of slots that the home's table has wrong.

	parts      []*part
	unanswered int // So many of the parts.
	asked      LetterKind
	refusal    *Letter // It settles the batch, so no keys are needed.

	completeAt time.Duration // The log time of its first run with all the keys that it has asked for.

	cargo *cargo     // It is set if the batch asks for others too. See sharing.go.
	front *Borrowing // It is set while the batch runs on that one's copies.

	returnWeight int // That of its latest run's effects on borrowed keys.

	// These are about its latest run. See embargo.go.
	used      map[string][]byte // The home's own keys that it has come to. It is nil unless a borrowed key has a strict feed.
	embargoed bool              // It has changed such a key.
}

type wantedKey struct {
	name  []byte
	slot  uint16
	whole bool  // Some command may read its value.
	part  *part // It is nil if the home has the key.

	guessed bool // See Strays.

	// The lender has said these.
	mark uint64
	coverage
	expiry borrowedExpiry
	fields []fieldLife
}

// A part is the keys that one other group is asked for in one round.
type part struct {
	group  placement.GroupID
	round  uint64
	keys   []*wantedKey
	answer *Letter
	showing
	askedAt, heardAt time.Duration // These are the home's log times.

	carrier    *part // Its Return ends this part's loan too. It is the part itself, or an earlier one of the same group.
	effects    []byte
	savepoints int  // See kv.Origin. This is for the last of the effects that a feed reports.
	timed      bool // The effects have their ranAfter.
	embargoed  bool // They have staysLocked.
}

func (p *part) wrote(l *Letter) bool {
	return l != nil && l.From == p.group && l.Attempt.Round == p.round
}

// blind has the commands that look only at whether their keys are there, and at their types and expiries.
var blind = []string{
	"del", "unlink", "exists", "touch", "type", "mset", "msetnx", "setnx", "setex", "psetex", WatchTicket, WatchSince,
	"expire", "pexpire", "expireat", "pexpireat", "persist", "ttl", "pttl", "expiretime", "pexpiretime",
}

// NewBorrowing lists the keys of a batch.
func NewBorrowing(batch *Batch, age Age) *Borrowing {
	b := &Borrowing{terms: terms{age: age}, byName: map[string]*wantedKey{}}
	if batch.Writes() {
		b.reserved = int64(min(batch.Bytes(), lentBytesMax))
	}
	findsKeys := batch.flags&Scripted != 0 || slices.ContainsFunc(batch.rows, followsPatterns)
	for row, args := range batch.Commands(new([][]byte)) {
		b.watches = b.watches || row.Name == WatchTicket
		b.want(row.AppendKeys(nil, args), findsKeys || !slices.Contains(blind, row.Name))
	}
	if batch.flags&Scripted != 0 {
		b.declared = map[uint16]bool{}
		for _, k := range b.keys {
			b.declared[k.slot] = true
		}
	}
	return b
}

func (b *Borrowing) want(names [][]byte, whole bool) {
	for _, name := range names {
		k := b.byName[string(name)]
		if k == nil {
			k = &wantedKey{name: name, slot: placement.Slot(name)}
			b.keys, b.byName[string(name)] = append(b.keys, k), k
		}
		k.whole = k.whole || whole
	}
}

// Plan begins an attempt, by sharing the keys out among their groups. It reports false if one of the home's slots is between groups.
func (b *Borrowing) Plan(attempt Attempt, table *placement.SlotTable, home *kv.Overlay) bool {
	b.attempt, b.rounds, b.parts, b.unanswered, b.asked, b.refusal = attempt, 0, nil, 0, 0, nil
	b.cargo, b.front = nil, nil
	return b.shareOut(b.keys, table, home)
}

const (
	roundsMax = 64

	errTooManyRounds Failure = "ERR the script still found undeclared keys in other slots after 64 runs; declare its keys, or give them one {tag}; nothing was done"
)

// Widen adds a round to the attempt, for the keys that Runner.Strays has returned. It reports what Plan does.
func (b *Borrowing) Widen(strays Strays, table *placement.SlotTable, home *kv.Overlay) bool {
	if b.rounds++; b.rounds == roundsMax {
		b.refuse(errTooManyRounds)
		return true
	}
	known := len(b.keys)
	b.wantStrays(strays)
	return b.shareOut(b.keys[known:], table, home)
}

func (b *Borrowing) refuse(why Failure) { b.refusal, b.unanswered = &Letter{Body: []byte(why)}, 0 }

func (b *Borrowing) shareOut(keys []*wantedKey, table *placement.SlotTable, home *kv.Overlay) bool {
	byGroup := map[placement.GroupID]*part{}
	for _, k := range keys {
		group, moved := b.moved[k.slot]
		if !moved {
			group = table.GroupOf(k.slot)
		}
		if tx := home.Peek(k.slot); group == b.attempt.Home && !tx.Serves() {
			if group = takerOf(tx); group == 0 {
				return false
			}
		}
		if k.part = byGroup[group]; group == b.attempt.Home {
			continue
		}
		if k.part == nil {
			k.part = &part{group: group, round: b.rounds}
			k.part.carrier = k.part
			b.parts, byGroup[group], b.unanswered = append(b.parts, k.part), k.part, b.unanswered+1
		}
		k.part.keys = append(k.part.keys, k)
	}
	b.sole, b.completeAt = len(b.parts) == 1, 0
	return true
}

// StillOwn reports whether the home serves all the slots that it did when the attempt was planned.
func (b *Borrowing) StillOwn(home *kv.Overlay) bool {
	return !slices.ContainsFunc(b.keys, func(k *wantedKey) bool { return k.part == nil && !home.Peek(k.slot).Serves() })
}

// Attempt returns the one that was planned last.
func (b *Borrowing) Attempt() Attempt { return b.attempt }

// FarKeys yields the keys that the latest plan found in other groups.
func (b *Borrowing) FarKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, k := range b.keys {
			if k.part != nil && !yield(k.name) {
				return
			}
		}
	}
}

// Local reports whether the home has all the keys.
func (b *Borrowing) Local() bool { return len(b.parts) == 0 }

// Complete reports whether the batch has all that it needs.
func (b *Borrowing) Complete() bool { return b.unanswered == 0 }

// MayWaitFor reports whether the batch may wait for a lock at its home, and keep what it has borrowed.
func (b *Borrowing) MayWaitFor(lock *Lock) bool { return b.asked != Lend || lock.Admits(b.age) }

// LingersUntil returns the log time up to which it may do so even if it is the younger. That is for a key which is lent again as
// soon as it is back, and for twice as long as its loans take. If the loan's home is among the batch's lenders, each may be waiting for the other.
func (b *Borrowing) LingersUntil(lock *Lock) time.Duration {
	if b.partIn(lock.borrower) != nil {
		return 0
	}
	return lock.expectedBy
}

// Ask returns a Peek or a Lend for each group that has yet to answer.
func (b *Borrowing) Ask(kind LetterKind, logTime time.Duration) (letters []*Letter) {
	b.asked = kind
	terms := b.terms
	if b.cargo != nil {
		terms.reserved += b.cargo.reserved
	}
	for _, p := range b.parts {
		if p.answer != nil {
			continue
		}
		p.askedAt = cmp.Or(p.askedAt, logTime)
		body := terms.append(nil)
		for _, k := range p.keys {
			body = wire.AppendUints(wire.AppendBytes(body, k.name), wire.Bit(k.whole && p.version == 0))
		}
		letters = append(letters, b.letterTo(p, kind, body))
	}
	return letters
}

func (b *Borrowing) letterTo(p *part, kind LetterKind, body []byte) *Letter {
	return &Letter{Kind: kind, From: b.attempt.Home, To: p.group, Attempt: b.attempt.inRound(p.round), Body: body}
}

// Peeked reports whether the batch has seen keys that were not locked. It must then Recheck them after it has run.
func (b *Borrowing) Peeked() bool { return b.asked == Peek && b.refusal == nil }

// Recheck forgets the answers, but not their versions. The new attempt keeps a late copy of one from passing for the next.
func (b *Borrowing) Recheck(attempt Attempt) {
	b.attempt, b.unanswered = attempt, len(b.parts)
	for _, p := range b.parts {
		p.answer = nil
	}
}

// Hear takes in a lender's answer, and reports false if the attempt has failed.
func (b *Borrowing) Hear(answer *Letter, logTime time.Duration) bool {
	i := slices.IndexFunc(b.parts, func(p *part) bool { return p.wrote(answer) })
	if i < 0 || b.parts[i].answer != nil {
		return true
	}
	p, d := b.parts[i], wire.NewDecoder(answer.Body)
	rechecks := p.version != 0
	switch answer.Kind {
	case Declined:
		if b.moved == nil {
			b.moved = map[uint16]placement.GroupID{}
		}
		for d.More() {
			slot := uint16(d.Uint())
			b.moved[slot] = placement.GroupID(d.Uint())
		}
		return false
	case Refused:
		b.refusal, b.unanswered = answer, 0
		return !rechecks
	}
	was := p.version
	p.answer, p.showing, p.heardAt, b.unanswered = answer, decodeShowing(&d), logTime, b.unanswered-1
	if rechecks {
		return p.version == was
	}
	if b.Bytes() > lentBytesMax {
		b.refuse(errLendsTooMuch)
	}
	return true
}

// Bytes returns about how much the lenders have sent.
func (b *Borrowing) Bytes() (bytes int) {
	for _, p := range b.parts {
		bytes += p.weight
	}
	return bytes
}

// Refused reports whether a lender has settled the batch.
func (b *Borrowing) Refused() bool { return b.refusal != nil }

// Abort returns the letters that end the attempt's loans. It is for an attempt that has made no Outcome, and never will.
func (b *Borrowing) Abort() (letters []*Letter) {
	if b.asked == Lend {
		for _, p := range b.parts {
			if !p.wrote(b.refusal) {
				letters = append(letters, b.letterTo(p, Aborted, nil))
			}
		}
	}
	b.asked = 0
	return letters
}

// refusedAbroad is for a command that does nothing unless a condition holds for all its keys. If the command is
// the whole batch, lenders test that too, so a seat that is taken costs no loan. It reports whether one has said no.
func (c *Call) refusedAbroad(cond condition) bool {
	b := c.Batch.Borrowing
	if b == nil || c.Batch.Transaction || c.Batch.flags&Scripted != 0 {
		return false
	}
	if !b.Complete() && c.halt == OK { // Otherwise the command has already used one of the keys in another way.
		b.condition = cond
	}
	return b.Refused()
}

// runAcross is runCommands for a batch that has a Borrowing.
func (x *Runner) runAcross(r *Reply) {
	c, b, start := &x.call, x.call.Batch.Borrowing, x.call.Savepoint()
	b.clearReturns()
	if b.Refused() && len(b.refusal.Body) > 0 {
		r.Fail(string(b.refusal.Body))
		return
	}
	if c.Batch.Writes() {
		c.awaitUnhushed()
	}
	borrows := !b.Local() && b.Complete() && !b.Refused()
	if b.Rides() {
		c.lendersTold = b.front.cargo.lendersTold
	} else if borrows {
		b.completeAt = cmp.Or(b.completeAt, c.logTime)
		c.draft.Borrow(func(tx kv.Tx) { c.copyIn(b, tx) })
	}
	shares := borrows && b.sharesCopies()
	if shares {
		start = c.Savepoint()
	}
	x.runCommands(r)
	wrote := c.Written() > 0
	if borrows && wrote && !c.shareOutEffects(b, r) || !wrote {
		c.Rollback(start) // Nothing may be committed that would take the copies out of the overlay.
		wrote = false
	}
	if shares = shares && c.halt == OK; shares {
		b.cargo.open, b.cargo.lendersTold, b.cargo.returned = true, c.lendersTold, b.returnWeight
	}
	if c.told && c.halt == OK {
		b.noteTold(c.latestTold())
	}
	if wrote || shares {
		c.draft.Cross(kv.LedgerItem{}) // So the draft has a change, and gets its retry record, even if all its writes were to borrowed keys.
	}
}

// copyIn writes what the lenders have shown. See showing.
func (c *Call) copyIn(b *Borrowing, tx kv.Tx) {
	for _, p := range b.parts {
		d := wire.NewDecoder(p.answer.Body)
		decodeShowing(&d)
		c.upkeep += len(p.keys)*readKeySteps + len(p.answer.Body)/bytesPerStep
		for _, k := range p.keys {
			k.mark, k.coverage, k.expiry, k.fields = d.Uint(), decodeCoverage(d.Uint()), borrowedExpiry{}, nil
			if k.strict && b.used == nil && c.Batch.Writes() {
				b.used = map[string][]byte{}
			}
			kind := d.Uint()
			if kind == 0 {
				continue
			}
			if k.expiry.life = life(d.Uint()); kv.Type(kind-1) == kv.String {
				tx.Put(k.name, d.Bytes(), kv.Never)
				continue
			}
			count := d.Count()
			tx.CopyCollection(k.name, kv.Type(kind-1), func(yield func(name, value []byte) bool) {
				for left := count; left > 0 && yield(d.Bytes(), d.Bytes()); left-- {
				}
			})
			if c.upkeep += count; kv.Type(kind-1) == kv.TimedHash {
				k.fields = decodeFieldLives(&d)
				c.upkeep += len(k.fields) * changeSteps
			}
		}
		c.timeCopies(p, tx, &d)
	}
}

// joinReturns has each group's first part carry the effects of all its parts, so that the group applies them in order and in one step.
func (b *Borrowing) joinReturns() {
	first := map[placement.GroupID]*part{}
	for _, p := range b.parts {
		p.carrier = cmp.Or(first[p.group], p)
		if first[p.group] = p.carrier; p.carrier != p {
			p.carrier.effects = appendReturned(p.carrier.effects, kv.Effect{Kind: alsoEnds, N: p.round, Value: wire.AppendUints(nil, uint64(p.answer.Stamp))})
		}
	}
}

// clearReturns forgets what an earlier run of the batch has left.
func (b *Borrowing) clearReturns() {
	b.used, b.embargoed, b.returnWeight = nil, false, 0
	for _, p := range b.parts {
		p.carrier, p.effects, p.savepoints, p.timed, p.embargoed = p, nil, 0, false, false
	}
}

// shareOutEffects moves the effects on borrowed keys from the draft to their parts. If the lenders cannot take them, it fails the batch.
func (c *Call) shareOutEffects(b *Borrowing, r *Reply) bool {
	if b.rounds > 0 {
		b.joinReturns()
	}
	weight, full, written := 0, false, c.Written()
	for _, e := range c.draft.TakeBorrowed() {
		k := b.byName[string(e.Key)]
		if expiry := c.draft.ExpiryOf(e.Effect); e.Kind != kv.Deadline && k.expiry.isStill(expiry) {
			e.N = uint64(asItWas)
		} else {
			e.N = uint64(c.lifeOf(expiry))
		}
		size := len(e.Key) + len(e.Name) + len(e.Value)
		weight += lentItemBytes + size + k.feeds*(feedEntryBytes+size)
		full = full || k.part.full && e.Adds
		b.embargoed = b.embargoed || k.strict && !e.Kind.OnlyTimes()
		p := k.part.carrier
		if k.feeds > 0 && p.savepoints != e.Savepoints {
			p.effects, p.savepoints = appendReturned(p.effects, kv.Effect{Kind: nextCommand}), e.Savepoints
		}
		if !p.timed && (e.Kind.HasLife() || e.Kind == kv.Deadline) && life(e.N) >= shortest {
			p.effects, p.timed = appendReturned(p.effects, kv.Effect{Kind: ranAfter, N: uint64(c.logTime - p.askedAt)}), true
		}
		p.effects = appendReturned(p.effects, e.Effect)
	}
	for _, p := range b.parts {
		if c.told && len(p.effects) > 0 {
			p.effects = appendReturned(p.effects, kv.Effect{Kind: ranAt, N: uint64(c.latestTold())})
		}
	}
	if b.embargoed {
		b.embargoReturns()
	}
	switch {
	case weight > lentBytesMax:
		r.Reset()
		r.Fail(string(errLendsTooMuch))
	case b.embargoed && written+b.embargoBytes() > WrittenBytesMax:
		r.Reset()
		r.Fail(string(errWritesTooMuch))
	case full:
		r.refuse(LenderFull)
	default:
		b.returnWeight = weight
		return true
	}
	b.clearReturns()
	return false
}

// An Outcome says that an attempt has run. Its home keeps it until every lender has committed its Return.
type Outcome struct {
	Attempt Attempt
	Returns []*Letter
	// Lifts end the write's embargoes, once every Return is committed. The ledger does not have them, since an Overdue leads to the same.
	Lifts []*Letter
}

// Conclude is for a draft in which the batch has run, and which is about to be admitted. If the batch holds loans and has changed
// anything, if only a retry record, it adds the Outcome. Otherwise it returns nil, and the loans must last until the reply is confirmed.
func (x *Runner) Conclude(batch *Batch, d *kv.Draft) *Outcome {
	b := batch.Borrowing
	if b.asked != Lend || !d.Changes() {
		return nil
	}
	o := &Outcome{Attempt: b.attempt}
	for _, p := range b.parts {
		if p.carrier != p {
			continue
		}
		l := b.letterTo(p, Return, p.effects)
		l.Stamp = p.answer.Stamp
		o.Returns = append(o.Returns, l)
	}
	if d.Cross(o.Item()); b.embargoed {
		x.call.embargoAtHome(batch, o)
	}
	b.asked = 0
	return o
}

// Item returns the outcome as the ledger has it.
func (o *Outcome) Item() kv.LedgerItem {
	var value []byte
	for _, l := range o.Returns {
		value = wire.AppendBytes(wire.AppendUints(value, uint64(l.To), l.Attempt.Round, uint64(l.Stamp)), l.Body)
	}
	return kv.LedgerItem{Name: o.Attempt.OutcomeName(), Value: value}
}

// OutcomesIn returns the committed ones.
func OutcomesIn(s *kv.State) []*Outcome { return OutcomesAmong(s.Ledger()) }

// OutcomesAmong decodes those of the items that are outcomes.
func OutcomesAmong(ledger []kv.LedgerItem) (all []*Outcome) {
	for _, item := range ledger {
		attempt, is := attemptNamed(item.Name, outcomeItem)
		if !is {
			continue
		}
		o := &Outcome{Attempt: attempt}
		for d := wire.NewDecoder(item.Value); d.More(); {
			to, round, stamp := placement.GroupID(d.Uint()), d.Uint(), time.Duration(d.Uint())
			o.Returns = append(o.Returns, &Letter{Kind: Return, From: attempt.Home, To: to, Attempt: attempt.inRound(round), Stamp: stamp, Body: d.Bytes()})
		}
		all = append(all, o)
	}
	return all
}

// Forget takes the outcome out of the ledger.
func (o *Outcome) Forget(d *kv.Draft) { d.Strike(o.Attempt.nameOf(outcomeItem)) }

// disown answers an Overdue about the attempt of another leadership. Once this leader is confirmed, that one is known
// to have been earlier, and so its outcome is in the ledger or will never be.
func disown(c *Call, _ [][]byte) error {
	if l := c.Batch.Letter; !c.InLedger(l.Attempt.Whole().nameOf(outcomeItem)) {
		c.Reply.Letter = l.Answer(Aborted, nil)
	}
	return nil
}
