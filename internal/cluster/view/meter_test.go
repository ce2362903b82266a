package view

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestASlotIsHotOnlyWhileItHasMostOfABusyGroupsLoad(t *testing.T) {
	var r group.Status
	m, now := newMeter(&r, placement.Sighting{}, 0), time.Duration(0)
	r.Demand = group.Demand{Median: 50, Favourite: 7}
	for _, window := range []struct {
		ops, favoured uint64
		want          placement.Centre
	}{
		{100_000, 60_000, placement.Centre{Slot: 7, Hot: true}},
		{100_000, 40_000, placement.Centre{Slot: 50}},
		{1000, 1000, placement.Centre{}},
	} {
		r.Ops, r.Demand.FavouriteOps, now = r.Ops+window.ops, r.Demand.FavouriteOps+window.favoured, now+LoadWindow
		if m.measure(&r, 1, now); m.centre != window.want {
			t.Errorf("after %+v, the centre is %+v", window, m.centre)
		}
	}
}

func TestASizeIsToldAsSoonAsItMattersAndNoSooner(t *testing.T) {
	var r group.Status
	m, step := newMeter(&r, placement.Sighting{}, 0), sizeStep(placement.Memory{Limit: 64_000}, 20)
	for _, c := range [][2]int64{{100, 0}, {101, 101}, {200, 101}, {2, 101}, {0, 0}} {
		r.Bytes = c[0]
		if m.measure(&r, step, 0); m.bytes != c[1] {
			t.Errorf("at a size of %d, it tells of %d", c[0], m.bytes)
		}
	}
}
