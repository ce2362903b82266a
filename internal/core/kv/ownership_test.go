package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestServesAlikeAgreesWithALookAtEachSlot(t *testing.T) {
	dice, served := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		state := New()
		overlay, usual := NewOverlay(state), pick(dice, Unmoved, Taken)
		draft := overlay.Draft(1)
		for slot := range uint16(6) {
			if stage := pick(dice, usual, usual, usual, usual, usual, usual, Unmoved, Taken, Paused, Dropped); stage != Unmoved || dice.IntN(2) == 0 {
				draft.Tx(125 + slot).SetTenure(Tenure{Stage: stage})
			}
		}
		draft.Admit()
		state.Apply(overlay.Seal())
		overlay.Trim()
		first := uint16(124 + dice.IntN(4))
		run, tx := placement.SlotRange{First: first, Last: first + uint16(dice.IntN(5))}, overlay.Draft(2).Tx(first)
		if dice.IntN(2) == 0 {
			tx.In(uint16(124 + dice.IntN(8))).SetTenure(Tenure{Stage: pick(dice, Unmoved, Taken, Paused)})
		}
		want := true
		for slot := run.First; slot <= run.Last; slot++ {
			want = want && tx.In(slot).Serves() && tx.In(slot).Tenure().Stage == tx.Tenure().Stage
		}
		if tx.ServesAlike(run) != want {
			t.Fatalf("for the slots %v it does not say %v", run, want)
		} else if want {
			served++
		}
		state.Close()
	}
	if served < 300 {
		t.Errorf("only %d runs were served", served)
	}
}

// BenchmarkServes is the check that a leader makes before each request.
func BenchmarkServes(b *testing.B) {
	const slots = 1024
	state := New()
	overlay := NewOverlay(state)
	draft := overlay.Draft(1)
	for slot := range uint16(slots) {
		draft.Tx(slot).SetTenure(Tenure{Stage: Taken, Version: 2})
	}
	draft.Admit()
	state.Apply(overlay.Seal())
	overlay.Trim()
	for slot := uint16(0); b.Loop(); slot++ {
		if !overlay.Peek(slot % slots).Serves() {
			b.Fatal("a slot that was taken is not served")
		}
	}
}
