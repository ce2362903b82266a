package group

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

func TestDemandFollowsTheLoad(t *testing.T) {
	var d Demand
	r := rand.New(rand.NewPCG(1, 1))
	for _, hot := range []uint16{9100, 9700} {
		for range 100_000 {
			if slot := uint16(9000 + r.IntN(800)); r.IntN(10) < 4 {
				d.count(slot)
			} else {
				d.count(hot)
			}
		}
		if d.Favourite != hot || d.FavouriteOps < 45_000 || d.FavouriteOps > 61_000 {
			t.Errorf("with slot %d hot, the demand is %+v", hot, d)
		}
	}
	for range 100_000 {
		d.count(uint16(2000 + r.IntN(800)))
	}
	if d.Median < 2350 || d.Median > 2450 || d.FavouriteOps > 10 {
		t.Errorf("with even load, the demand is %+v", d)
	}
}

func TestTheCutDividesTheDataInHalf(t *testing.T) {
	r := newRig(t, false)
	for slot, size := range map[uint16]int{10: 300 << 10, 11: 300 << 10, 12: 400 << 10, 9000: 200 << 10} {
		set := command.New("set", "k", strings.Repeat("v", size))
		set.Slot = slot
		r.Submit(&Request{Batch: set, Caller: make(Signal, 1)})
		r.commit()
	}
	cut := r.Cut(1 << 30)
	r.expect(cut.Slot == 12 && cut.Bytes >= 600<<10 && cut.Bytes < 650<<10, "the cut is %+v", cut)
}
