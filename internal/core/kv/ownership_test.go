package kv

import "testing"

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
