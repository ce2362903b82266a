package group

import "github.com/harrowgate/tappet/internal/core/placement"

// This file finds out where in a group its load and its data lie, so that the controller can divide it.

// A Favourite is the slot that has had most of the latest requests, if any has had over half.
// It is found by Boyer and Moore's majority vote, which costs a request one comparison.
type Favourite struct {
	Slot uint16
	Ops  uint64 // These are the requests that it has had since it became the favourite.
	lead int
}

// favouriteLeadMax is about how many requests for other slots it takes to displace a favourite.
const favouriteLeadMax = 1 << 12

func (f *Favourite) count(slot uint16) {
	switch {
	case slot == f.Slot:
		f.Ops, f.lead = f.Ops+1, min(f.lead+1, favouriteLeadMax)
	case f.lead > 0:
		f.lead--
	default:
		*f = Favourite{slot, 1, 1}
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
