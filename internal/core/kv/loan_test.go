package kv

import (
	"bytes"
	"testing"
)

func TestPagesAreNotCopiedOnceALoanHasEnded(t *testing.T) {
	s := holdSeats(3)
	loan := s.Lend(new(Spares))
	want := snapshot(loan.Frozen)
	if commit(s, 0, putting(0, 1, Never)); !bytes.Equal(snapshot(loan.Frozen), want) {
		t.Error("a write changed what was lent")
	}
	loan = s.Lend(new(Spares))
	if loan.End(); len(loan.pages) == 0 || loan.pages[0].frozen {
		t.Error("a page is still frozen")
	}
}

func TestTheEndOfALoanSparesOtherReaders(t *testing.T) {
	for _, earlier := range []bool{true, false} {
		s := holdSeats(3)
		var other *Frozen
		if earlier {
			other = s.Freeze()
		}
		loan := s.Lend(new(Spares))
		if !earlier {
			other = s.Freeze()
		}
		want := snapshot(other)
		loan.End()
		if commit(s, 0, putting(0, 3, Never)); !bytes.Equal(snapshot(other), want) {
			t.Errorf("a write changed a state that was frozen, before the loan: %v", earlier)
		}
	}
}

func TestStatesThatShareSparesStayApart(t *testing.T) {
	var spares Spares
	states, plain := []*State{holdSeats(900), holdSeats(900)}, []*State{holdSeats(900), holdSeats(900)}
	reused := false
	for round := range 12 {
		s, before := states[round%2], spares.data.bytes
		loan := s.Lend(&spares)
		want := snapshot(loan.Frozen)
		for _, state := range []*State{s, plain[round%2]} {
			commit(state, 0, putting(70*round, 70*round+round%5, Never))
		}
		reused = reused || spares.data.bytes < before
		if !bytes.Equal(snapshot(loan.Frozen), want) {
			t.Fatalf("round %d changed what was lent", round)
		}
		loan.End()
		if states[0].Digest() != plain[0].Digest() || states[1].Digest() != plain[1].Digest() {
			t.Fatalf("round %d changed a state", round)
		}
	}
	if !reused {
		t.Error("no memory was used again")
	}
}
