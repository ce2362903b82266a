package tally

import (
	"slices"
	"time"
)

// A Book has the open writes of one address. All its loops share it.
//
// It needs no limit of its own. Each connection bounds the writes that it keeps open, and those that it has let go are settled within seconds.
type Book struct {
	process uint64

	mu          Locker
	era, serial uint64
	current     map[Key]*Entry // A new write joins these.
	doubted     map[Tally]bool // These have no Count. Each stands for an entry that is not current, and still has open writes.
	moving      []*Lot
}

// An Entry counts equal writes that are open.
type Entry struct {
	// Login is whatever the address needs to reach the write's group. It never changes.
	Login any

	key        Key
	era        uint64
	open       uint64
	pieces     uint64 // So many of those are pieces.
	reportedIn uint64 // a serial

	// No open write has a lot whose since is below this one. So many have one below next, which takes its place once those are settled.
	since, next, older uint64
}

// A Lot is some writes of one connection, which are settled together. The zero value is empty.
type Lot struct {
	writes      []*Entry
	since       uint64 // The book had reached this serial before any of them was opened.
	stage, next Stage
	movesAt     time.Duration
	isMoving    bool
}

// A Stage says how a client could resend a write.
type Stage uint8

const (
	Owed    Stage = iota // It may not have the reply.
	Piece                // It has, but may yet send more of the same pipeline.
	Settled              // It is done with the write.
)

// A Locker keeps the loops that share a book apart.
type Locker interface {
	Lock()
	Unlock()
}

// NewBook takes a random number.
func NewBook(random uint64, mu Locker) *Book {
	return &Book{process: random | 1, mu: mu, current: map[Key]*Entry{}, doubted: map[Tally]bool{}}
}

// Address returns the address, given its node.
func (b *Book) Address(node uint64) Address { return Address{node, b.process} }

// Open adds a write to a lot that has not been moved. It must come before the write is sent.
func (b *Book) Open(l *Lot, key Key, login any) *Entry {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(l.writes) == 0 {
		l.since = b.serial
	}
	e := b.current[key]
	if e == nil {
		e = &Entry{Login: login, key: key, era: b.era, since: l.since, next: l.since}
		b.current[key] = e
	}
	if e.since = min(e.since, l.since); l.since < e.next {
		e.older++
	}
	e.open++
	l.writes = append(l.writes, e)
	return e
}

// Len is for a lot that has not been moved.
func (l *Lot) Len() int { return len(l.writes) }

// Split takes all but the first n writes from such a lot, and returns them as a new one.
func (l *Lot) Split(n int) *Lot {
	rest := &Lot{writes: slices.Clone(l.writes[n:]), since: l.since}
	l.writes = l.writes[:n]
	return rest
}

// Move says when a lot is to reach a stage, in place of any move that it has yet to make. No lot goes back, so Owed only calls that off.
func (b *Book) Move(l *Lot, to Stage, at time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.next, l.movesAt = to, at; !l.isMoving {
		l.isMoving, b.moving = true, append(b.moving, l)
	}
}

// Retire makes pieces of a lot that has not been moved, and says when they are to be settled.
func (b *Book) Retire(l *Lot, at time.Duration) {
	b.Move(l, Piece, 0)
	b.Move(&Lot{writes: l.writes, since: l.since, stage: Piece}, Settled, at)
}

// Doubt is for a lot whose client may have given up. The address no longer vouches for its writes, or for those that are counted with them.
func (b *Book) Doubt(l *Lot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	era := b.era
	for _, e := range l.writes {
		if b.current[e.key] == e {
			delete(b.current, e.key)
			b.doubted[Tally{Key: e.key, Era: e.era}], b.era = true, era+1
		}
	}
}

// Report returns the tallies that go with some writes.
func (b *Book) Report(node uint64, writes []*Entry) Report {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.serial++
	r := Report{Of: b.Address(node), Serial: b.serial, Tallies: make([]Tally, 0, len(writes))}
	for _, e := range writes {
		if e.reportedIn != b.serial {
			e.reportedIn, r.Tallies = b.serial, append(r.Tallies, b.tallyOf(e))
		}
	}
	return r
}

// tallyOf allows for an entry that has been settled, and whose place another of the same era has taken.
func (b *Book) tallyOf(e *Entry) Tally {
	if next := b.current[e.key]; e.open == 0 && next != nil && next.era == e.era {
		e = next
	}
	return Tally{e.key, e.era, e.open - e.pieces, e.pieces, e.since}
}

// Settle is for each ReportEvery. It returns the entries that have changed, whose Report their groups are to be sent.
func (b *Book) Settle(now time.Duration) (changed []*Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.moving = slices.DeleteFunc(b.moving, func(l *Lot) bool {
		if l.isMoving = l.movesAt > now; !l.isMoving && l.next > l.stage {
			changed = append(changed, l.writes...)
			b.advance(l)
		}
		return !l.isMoving
	})
	return changed
}

func (b *Book) advance(l *Lot) {
	for _, e := range l.writes {
		if l.next == Piece {
			e.pieces++
			continue
		}
		if l.stage == Piece {
			e.pieces--
		}
		if e.open--; e.open == 0 && b.current[e.key] == e {
			delete(b.current, e.key)
		} else if e.open == 0 {
			delete(b.doubted, Tally{Key: e.key, Era: e.era})
		}
		if l.since < e.next {
			e.older--
		}
		if e.older == 0 {
			e.since, e.next, e.older = e.next, b.serial+1, e.open
		}
	}
	if l.stage = l.next; l.stage == Settled {
		l.writes = nil
	}
}

// Slot returns the slot of the entry's writes.
func (e *Entry) Slot() uint16 { return e.key.Slot }

// Answer answers another address's question. The address must have seen every end of a connection that came before the question.
func (b *Book) Answer(question Report) Word {
	if question.Of.Process != b.process {
		return Never
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if slices.ContainsFunc(question.Tallies, func(t Tally) bool { return b.doubted[Tally{Key: t.Key, Era: t.Era}] }) {
		return NotYet
	}
	return Vouches
}
