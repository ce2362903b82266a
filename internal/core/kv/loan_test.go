package kv

import (
	"bytes"
	"testing"
)

func TestPagesAreNotCopiedOnceALoanHasEnded(t *testing.T) {
	s := holdSeats(3)
	loan := s.Lend()
	want := snapshot(loan.Frozen)
	if commit(s, 0, putting(0, 1, Never)); !bytes.Equal(snapshot(loan.Frozen), want) {
		t.Error("a write changed what was lent")
	}
	loan = s.Lend()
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
		loan := s.Lend()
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
