package group

import (
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// This file finds out where in a group its load and its data lie, so that the controller can divide it.

// Demand says which slots the latest requests were for. It costs each request a few instructions.
type Demand struct {
	// Median takes one step towards the slot of each request, and so comes to lie in the middle of them.
	Median uint16
	// Favourite has had most of them, if any slot has had over half. This is Boyer and Moore's majority vote.
	Favourite    uint16
	FavouriteOps uint64 // These are counted from when it became the favourite.
	lead         int
}

// favouriteLeadMax is about how many requests for other slots it takes to displace a favourite.
const favouriteLeadMax = 1 << 12

func (d *Demand) count(slot uint16) {
	d.Median += uint16(wire.Bit(slot > d.Median) - wire.Bit(slot < d.Median))
	switch {
	case slot == d.Favourite:
		d.FavouriteOps, d.lead = d.FavouriteOps+1, min(d.lead+1, favouriteLeadMax)
	case d.lead > 0:
		d.lead--
	default:
		d.Favourite, d.FavouriteOps, d.lead = slot, 1, 1
	}
}

// cutDriftBytes keeps a small group from looking for its cut again and again.
const cutDriftBytes = 1 << 20

// A cutFinder looks at every slot, but only when the group's size has changed by an eighth.
type cutFinder struct {
	cut  placement.Cut
	size int64 // This was the group's when the cut was found.
}

// cut returns where a leader's data is most evenly divided.
func (g *Group) cut() placement.Cut {
	if g.reign == nil {
		return placement.Cut{}
	}
	f, size := &g.reign.cutFinder, g.contents.Bytes
	if max(size-f.size, f.size-size) < f.size/8+cutDriftBytes {
		return f.cut
	}
	state, all := g.State(), int64(0)
	for tx := range state.Used() {
		all += tx.Bytes()
	}
	*f = cutFinder{size: size}
	for above := (placement.Cut{Slot: placement.Slots}); above.Slot > 0 && 2*above.Bytes < all; {
		above.Slot--
		for slot := range (placement.SlotRange{First: above.Slot, Last: above.Slot}).All() {
			above.Bytes += state.Tx(slot).Bytes()
		}
		if min(above.Bytes, all-above.Bytes) > f.cut.Bytes {
			f.cut = above
		}
	}
	return f.cut
}
