package tally

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"
)

var sale = Key{Slot: 7, Hash: 1 << 60}

// A group has the one record, and stores it after each change.
type group struct {
	stored    []byte
	life, now time.Duration
}

func (g *group) change(how func(*Record, *Report, Tally), r Report) {
	var record Record
	record.Load(g.stored, g.now.Milliseconds())
	for _, t := range r.Tallies {
		how(&record, &r, t)
	}
	g.stored, g.life = record.Append(nil)
}

func (g *group) spend(rival Rival, refused []*Entry) {
	g.change(func(r *Record, _ *Report, t Tally) { r.Spend([]Contender{{Rival: rival}}, t.Count) }, rival.About(refused))
}

func (g *group) contests(a Address) (rivals []Contender, isContested bool) {
	var record Record
	record.Load(g.stored, g.now.Milliseconds())
	isContested = record.Contests(a, &rivals)
	return rivals, isContested
}

func open(b *Book, n int) (l *Lot, writes []*Entry) {
	l = new(Lot)
	for range n {
		writes = append(writes, b.Open(l, sale, nil))
	}
	return l, writes
}

func TestAWriteIsARivalUntilItIsSettledAndIsRememberedAfterThat(t *testing.T) {
	var g group
	book, other := NewBook(2, new(sync.Mutex)), Address{2, 5}
	lot, writes := open(book, 1)
	first := book.Report(1, writes)
	g.change((*Record).Enter, first)
	if _, isContested := g.contests(book.Address(1)); isContested {
		t.Error("an address contested its own write")
	}
	if rivals, _ := g.contests(other); !slices.Equal(rivals, []Contender{{Rival: Rival{Address: book.Address(1)}}}) || g.life != OpenFor {
		t.Errorf("an open write has the rivals %v, for %v", rivals, g.life)
	}
	if book.Move(lot, Settled, time.Second); len(book.Settle(time.Second-1)) > 0 {
		t.Error("a write was settled early")
	}
	g.change((*Record).Enter, book.Report(1, book.Settle(time.Second)))
	if rivals, isContested := g.contests(other); len(rivals) > 0 || !isContested || g.life != SettledFor {
		t.Errorf("a settled write has the rivals %v, is contested: %v, for %v", rivals, isContested, g.life)
	}
	if len(book.current)+len(book.doubted)+len(book.moving) > 0 {
		t.Error("the book has kept something")
	}
}

func TestALateReportDoesNotHideANewerWrite(t *testing.T) {
	var g group
	book := NewBook(2, new(sync.Mutex))
	lot, _ := open(book, 1)
	book.Move(lot, Settled, 0)
	settled := book.Settle(0)
	overtaken := book.Report(1, settled)
	_, writes := open(book, 1)
	g.change((*Record).Enter, book.Report(1, writes))
	for _, late := range []Report{overtaken, book.Report(1, settled)} {
		g.change((*Record).Enter, late)
		if rivals, _ := g.contests(Address{2, 5}); len(rivals) != 1 {
			t.Errorf("after %v, the rivals are %v", late, rivals)
		}
	}
}

func TestEachRefusalUsesUpOneWrite(t *testing.T) {
	var g group
	book := NewBook(2, new(sync.Mutex))
	_, writes := open(book, 3)
	g.change((*Record).Enter, book.Report(1, writes))
	for _, step := range []struct{ refused, rivals int }{{2, 1}, {1, 0}} {
		g.spend(Rival{Address: book.Address(1)}, writes[:step.refused])
		if rivals, _ := g.contests(Address{2, 5}); len(rivals) != step.rivals {
			t.Errorf("after %d more refusals, the rivals are %v", step.refused, rivals)
		}
	}
}

func TestAnAddressVouchesForAllButWhatItDoubts(t *testing.T) {
	book := NewBook(2, new(sync.Mutex))
	ask := func(writes []*Entry) Word {
		return book.Answer(Rival{book.Address(1), writes[0].era}.About(writes))
	}
	lot, doubted := open(book, 1)
	book.Doubt(lot)
	if _, later := open(book, 1); ask(doubted) != NotYet || ask(later) != Vouches {
		t.Errorf("the doubted write got %v, and a later one %v", ask(doubted), ask(later))
	}
	if word := NewBook(4, new(sync.Mutex)).Answer(Rival{Address: book.Address(1)}.About(doubted)); word != Never {
		t.Errorf("a later process answered %v", word)
	}
	book.Move(lot, Settled, 0)
	if book.Settle(0); ask(doubted) != Vouches {
		t.Error("a write that is settled is still doubted")
	}
}

func TestPiecesAreUsedUpFirstAndExpireByThemselves(t *testing.T) {
	var g group
	book := NewBook(2, new(sync.Mutex))
	rival := Rival{Address: book.Address(1)}
	expect := func(when string, want ...Contender) {
		if got, _ := g.contests(Address{2, 5}); !slices.Equal(got, want) {
			t.Errorf("%s, the rivals are %v", when, got)
		}
	}
	lot, writes := open(book, 1)
	book.Move(lot, Piece, 0)
	g.change((*Record).Enter, book.Report(1, book.Settle(0)))
	expect("with a piece", Contender{rival, true})
	g.now += PiecesFor + time.Millisecond
	expect("once that has expired")

	open(book, 1)
	g.change((*Record).Enter, book.Report(1, writes))
	g.spend(rival, writes)
	expect("after one refusal", Contender{rival, false})
	g.spend(rival, writes)
	expect("after two")
}

// The refused write may have been a copy of the second rival's, whose news is late. The first rival's copy must still be stopped.
func TestLateNewsMakesNoPieceOnceAnotherRivalsWriteIsUsedUp(t *testing.T) {
	var g group
	first, second := Contender{Rival: Rival{Address: Address{1, 3}}}, Contender{Rival: Rival{Address: Address{2, 5}}}
	for _, rival := range []Contender{first, second} {
		g.change((*Record).Enter, Report{Of: rival.Address, Serial: 1, Tallies: []Tally{{Key: sale, Count: 1}}})
	}
	g.change(func(r *Record, _ *Report, _ Tally) { r.Spend([]Contender{first, second}, 1) }, Report{Tallies: []Tally{{Key: sale}}})
	g.change((*Record).Enter, Report{Of: second.Address, Serial: 2, Tallies: []Tally{{Key: sale, Pieces: 1}}})
	if rivals, _ := g.contests(Address{3, 7}); !slices.Equal(rivals, []Contender{second}) {
		t.Errorf("the rivals are %v", rivals)
	}
}

func TestAnInquiryEndsWithAllWordsOrWithOneDoubt(t *testing.T) {
	owed, pieces := Contender{Rival{Era: 1}, false}, Contender{Rival{Era: 2}, true}
	for _, tc := range []struct {
		lasted                  time.Duration
		words                   []Word
		wasFollowed, isFollowed bool
		asksAgain, clears       bool
	}{
		{words: []Word{Vouches, Vouches}, clears: true},
		{words: []Word{NotYet, Vouches}, asksAgain: true},
		{words: []Word{Never, NotYet}},
		{lasted: AloneAfter, words: []Word{NotYet, NotYet}, asksAgain: true},
		{lasted: WordWithin, words: []Word{NotYet, NotYet}},
		{words: []Word{Vouches, Never}, asksAgain: true},
		{words: []Word{Vouches, Never}, wasFollowed: true, isFollowed: true},
		{lasted: AloneAfter, words: []Word{Vouches, Never}, clears: true},
		{lasted: AloneAfter, words: []Word{Vouches, Never}, isFollowed: true},
	} {
		q := NewInquiry([]Contender{owed, pieces}, -time.Second, true, tc.wasFollowed)
		if asksAgain, clears := q.Hear(tc.lasted, tc.words), q.Clears(tc.isFollowed); asksAgain != tc.asksAgain || clears != tc.clears {
			t.Errorf("%+v: it asks again: %v, and clears: %v", tc, asksAgain, clears)
		}
	}
}

func TestWhatIsSentArrivesWholeOrNotAtAll(t *testing.T) {
	sent := Report{Of: Address{1, 3}, Serial: 9, Tallies: []Tally{{sale, 2, 300, 4, 5}}}
	b := sent.Append(nil)
	if got, ok := Decode(b); !ok || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %v", got)
	}
	for n := range b {
		if _, ok := Decode(b[:n]); ok {
			t.Errorf("the first %d bytes passed for a report", n)
		}
	}
	rivals := []Contender{{Rival{Address{2, 1 << 63}, 13}, true}}
	text := []byte(PutOff(sent.Of, Token{7}, true, rivals))
	if got, _ := sent.HearPutOff(text); !slices.Equal(got, rivals) {
		t.Errorf("got %v", got)
	}
	if got, _ := Decode(sent.Append(nil)); got.After != (Token{7}) {
		t.Errorf("got %v", got)
	}
	if _, isPutOff := (&Report{Of: Address{1, 5}}).HearPutOff(text); isPutOff {
		t.Error("another address took the error for its own")
	}
}

// A leader forgets that a write has changed something once a tally's Since has reached that write's batch.
func TestSinceNeverReachesTheBatchOfAnOpenWrite(t *testing.T) {
	type sent struct {
		lot    *Lot
		serial uint64 // of the first batch that has one of its writes
	}
	b, random := NewBook(2, new(sync.Mutex)), rand.New(rand.NewPCG(1, 2))
	var lots []sent
	for range 10_000 {
		switch i := random.IntN(6); {
		case i >= len(lots):
			l, writes := open(b, 1)
			lots = append(lots, sent{l, b.Report(1, writes).Serial})
		case random.IntN(2) == 0:
			b.Open(lots[i].lot, sale, nil)
		default:
			if random.IntN(2) == 0 {
				b.Retire(lots[i].lot, 0)
			} else {
				b.Move(lots[i].lot, Settled, 0)
			}
			b.Settle(0)
			lots = slices.Delete(lots, i, i+1)
		}
		if len(lots) > 0 {
			r := b.Report(1, lots[0].lot.writes)
			if since := r.Tallies[0].Since; since >= lots[0].serial || since+1000 < r.Serial {
				t.Fatalf("at serial %d, it is %d, and the oldest open write went with %d", r.Serial, since, lots[0].serial)
			}
		}
	}
}
