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

// crowdsOn reports whether the slot has had most of the requests for some time.
func (d *Demand) crowdsOn(slot uint16) bool {
	return slot == d.Favourite && d.lead > favouriteLeadMax/2
}

// cutDriftBytes keeps a small group from looking for its cut again and again.
const cutDriftBytes = 1 << 20

// A cutFinder looks at every slot, but only when the group's size has changed by an eighth, or slots have come or gone.
type cutFinder struct {
	cut  placement.Cut
	asOf Contents
}

// Cut returns where a leader's data is most evenly divided, or else where about so many bytes can be cut off.
func (g *Group) Cut(bytesMax int64) placement.Cut {
	if g.reign == nil {
		return placement.Cut{}
	}
	f, size := &g.reign.cutFinder, g.contents.Bytes
	if was := f.asOf.Bytes; max(size-was, was-size) < was/8+cutDriftBytes && f.asOf.Handed == g.contents.Handed {
		return f.cut
	}
	state, all := g.State(), int64(0)
	for tx := range state.Used() {
		all += tx.Bytes()
	}
	*f = cutFinder{asOf: g.contents}
	for above := (placement.Cut{Slot: placement.Slots}); above.Slot > 0 && above.Bytes < min(all/2, bytesMax); {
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
