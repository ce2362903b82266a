package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Lock is what a batch may have to wait for: a loan, a gate, or the release of a catalog.
type Lock struct {
	age     Age
	endedAt time.Duration // The log time at which the leader decided to end it, or 0.

	// These are 0 unless the lock is a loan. See Borrowing.LingersUntil.
	borrower   placement.GroupID
	expectedBy time.Duration

	lends int // So many wait for it.
	pace  pace

	brakes bool
}

// A pace is how long the latest loans of a key took, if they came one right after another.
type pace struct {
	each, last time.Duration
	loans      int
}

const (
	// lendsMin may always wait for a key. More may if they can expect it within crowdedAfter, which leaves a resent request time to end.
	lendsMin     = 4
	crowdedAfter = 600 * time.Millisecond
)

func (l *Lock) crowded() bool {
	return l.lends >= lendsMin && time.Duration(l.lends)*l.pace.each > crowdedAfter
}

// after takes in one more loan. A single slow one counts for little, but the first two are enough to judge a crowd that has come at once.
func (p pace) after(took time.Duration) pace {
	each := min(took, p.last)
	if p.loans >= 2 {
		each = (3*p.each + min(took, 2*p.last)) / 4
	}
	return pace{each, took, p.loans + 1}
}

// An Age is when a batch first came to its home. The lower is the older.
type Age uint64

const (
	tieBits = 16
	// wokenAge marks a batch that has been blocked, and so may have a claim. It makes that younger than all others.
	wokenAge Age = 1 << 63
)

// AgeOf takes the Unix millisecond, and any number that tells apart the batches of that one.
func AgeOf(b *Batch, wall int64, tie uint64) Age {
	return Age(wall)<<tieBits | Age(tie)%(1<<tieBits) | wokenAge*Age(wire.Bit(b.Blocking.Woken))
}

// givesWay is Batch.GivesWay as a lender can judge it, to which each attempt is a new request.
func (a Age) givesWay(wall int64) bool {
	return a < wokenAge && wall-int64(a>>tieBits) < GiveWayMax.Milliseconds()
}

// Ended reports whether the leader's view is free of the lock.
func (l *Lock) Ended() bool { return l.endedAt != 0 }

// Admits reports whether a batch that may hold loans may also wait for this lock. The older waits for the younger, so no wait is circular.
func (l *Lock) Admits(waiter Age) bool { return waiter < l.age }

// A loan locks some keys until their home says what has become of them. It never times out.
type loan struct {
	Lock
	attempt  Attempt
	stamp    time.Duration
	keys     []lentKey
	reserved int64         // About so many bytes may come back.
	askAt    time.Duration // The log time at which it is next overdue.
	heededIn uint64        // The latest of the runs whose replies wait for this embargo.
}

// A lentKey has no expiry until it is back. The loan keeps the one that it had.
type lentKey struct {
	key    []byte
	slot   uint16
	expiry int64
}

func (l *loan) item() kv.LedgerItem {
	b := wire.AppendUints(nil, uint64(l.age), uint64(l.stamp), uint64(l.reserved))
	for _, k := range l.keys {
		b = wire.AppendUints(wire.AppendBytes(b, k.key), uint64(k.expiry%kv.Never))
	}
	return kv.LedgerItem{Name: l.attempt.nameOf(loanItem), Value: b}
}

func decodeLoan(attempt Attempt, value []byte) *loan {
	d := wire.NewDecoder(value)
	l := &loan{Lock: Lock{age: Age(d.Uint())}, attempt: attempt, stamp: time.Duration(d.Uint()), reserved: int64(d.Uint())}
	for d.More() {
		key := d.Bytes()
		l.keys = append(l.keys, lentKey{key, placement.Slot(key), cmp.Or(int64(d.Uint()), kv.Never)})
	}
	return l
}

func (l *loan) names() (keys [][]byte) {
	for _, k := range l.keys {
		keys = append(keys, k.key)
	}
	return keys
}

func (l *loan) touches(slots placement.SlotRange) bool {
	return slices.ContainsFunc(l.keys, func(k lentKey) bool { return slots.Has(k.slot) })
}

// loans are a leader's index of those in its ledger, and of those on their way into it or out of it. The zero value is empty.
type loans struct {
	all          []*loan
	byKey        map[string]*loan  // The latest loan of each key.
	open         map[Attempt]*loan // Those that have not Ended.
	reserved     int64
	returning    int // So many have Ended.
	gates        []*gate
	release      *Lock // Calls of functions wait for this while the catalog is staged.
	reservations reservations
	unlocked     bool   // See Runner.Unlocked.
	runs         uint64 // So many batches have begun.
}

func (ls *loans) add(l *loan) {
	if ls.byKey == nil {
		ls.byKey, ls.open = map[string]*loan{}, map[Attempt]*loan{}
	}
	ls.all, ls.open[l.attempt], ls.reserved = append(ls.all, l), l, ls.reserved+l.reserved
	for _, k := range l.keys {
		if last := ls.byKey[string(k.key)]; last != nil {
			if p := last.pace.after(last.endedAt - last.stamp); p.each >= l.pace.each {
				l.pace = p
			}
		}
		ls.byKey[string(k.key)] = l
	}
	l.borrower, l.expectedBy = l.attempt.Home, l.stamp+2*l.pace.each
}

func (ls *loans) end(l *loan, now time.Duration) {
	l.endedAt, ls.reserved, ls.returning = now, ls.reserved-l.reserved, ls.returning+1
	delete(ls.open, l.attempt)
	ls.unlocked = true
}

// trim forgets the loans whose ends are committed.
func (ls *loans) trim(committed time.Duration) {
	if ls.returning == 0 {
		return
	}
	ls.all = slices.DeleteFunc(ls.all, func(l *loan) bool {
		if !l.Ended() || l.endedAt > committed {
			return false
		}
		for _, k := range l.keys {
			if ls.byKey[string(k.key)] == l {
				delete(ls.byKey, string(k.key))
			}
		}
		ls.returning--
		return true
	})
}

// Inherit takes over the committed loans, and returns the committed outcomes. The rest of the log must change neither.
func (x *Runner) Inherit(s *kv.State) []*Outcome {
	for _, item := range s.Ledger() {
		if attempt, is := attemptNamed(item.Name, loanItem); is {
			x.call.loans.add(decodeLoan(attempt, item.Value))
		}
	}
	return OutcomesIn(s)
}

// Committed must be given the state whenever the leader has applied an entry. It reports whether calls of functions may go on.
func (x *Runner) Committed(s *kv.State) (released bool) {
	x.call.loans.trim(s.Now())
	lock := x.call.loans.release
	if released = lock != nil && !IsStaged(s.Catalog()); released {
		lock.endedAt, x.call.loans.release = s.Now(), nil
	}
	return released
}

// overdueAfter is how long a lender waits for word of a loan before it asks, and then asks again.
const overdueAfter = 100 * time.Millisecond

// peeksLast is how long the notes of a Peek are kept at least. It is longer than a request may take.
const peeksLast = 2 * time.Second

// Tick lets gates and the notes of peeks lapse, and returns a letter for each loan that is overdue.
func (x *Runner) Tick(group placement.GroupID, now time.Duration) (overdue []*Letter) {
	c := &x.call
	c.loans.lapse(now)
	c.loans.lapseReservations(now)
	c.forgetClaims(now)
	if now > c.peekedAt+peeksLast {
		c.peeked.recent, c.peeked.older = nil, nil
	}
	for _, l := range c.loans.all {
		if !l.Ended() && l.askAt <= now {
			l.askAt = now + overdueAfter
			overdue = append(overdue, &Letter{Kind: Overdue, From: group, To: l.attempt.Home, Attempt: l.attempt})
		}
	}
	return overdue
}

// HasStuckLoan reports whether a loan that is still open has lasted for StuckAfter.
func (x *Runner) HasStuckLoan(now time.Duration) bool {
	return slices.ContainsFunc(x.call.loans.all, func(l *loan) bool { return !l.Ended() && l.stamp <= now-StuckAfter })
}

// Met returns the lock that the latest batch must wait for, if it was Locked.
func (x *Runner) Met() *Lock { return x.call.met }

// Unlocked reports whether a lock has ended since it was last called.
func (x *Runner) Unlocked() (unlocked bool) {
	unlocked, x.call.loans.unlocked = x.call.loans.unlocked, false
	return unlocked
}

// binds reports whether a loan is still open in the call's view.
func (c *Call) binds(l *loan) bool { return l != nil && (!l.Ended() || c.draft == nil) }

// meet stops the batch, which is to run again when the lock has ended.
func (c *Call) meet(lock *Lock) {
	if c.halt == OK {
		c.halt, c.met = Locked, lock
	}
}

var allSlots = placement.SlotRange{Last: placement.Slots - 1}

// meetsLoans stops the batch if some of the slots have a loan from no later than the given time.
func (c *Call) meetsLoans(slots placement.SlotRange, upTo time.Duration) bool {
	for _, l := range slices.Backward(c.loans.all) {
		if l.stamp <= upTo && c.binds(l) && l.touches(slots) {
			c.meet(&l.Lock)
			return true
		}
	}
	return false
}

// awaitEarlierLoans is for a command that shows changes to keys which it does not name. The client of any open loan
// may have had its answer, or the batch may have borrowed what that wrote. Later loans do not matter, and to wait for those too might never end.
func (c *Call) awaitEarlierLoans(slots placement.SlotRange) {
	c.Batch.firstRun = cmp.Or(c.Batch.firstRun, c.logTime)
	upTo := c.Batch.firstRun
	if b := c.Batch.Borrowing; b != nil {
		upTo = max(upTo, b.completeAt)
	}
	if !c.meetsLoans(slots, upTo) {
		c.heedEmbargoes(func(l *loan) bool { return l.touches(slots) })
	}
}
