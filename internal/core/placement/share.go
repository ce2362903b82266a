package placement

import (
	"cmp"
	"slices"
)

// Cells begin with groups in proportion to their nodes. Where that leaves them clearly uneven in bytes or in load, a group is pinned
// to another cell, and then moves like any other. Whole groups move, and not slots, because their weights are known.
// So each step is known to leave the two cells more even than they were, and no later step undoes it.

// A cellShare is what a cell will have once all groups are where they belong.
type cellShare struct {
	number int
	nodes  int
	groups []GroupID
	limit  int64 // the least of its nodes'
	bytes  int64 // of its groups
	load   int64
}

// free is the room that each of its nodes would have with so many more bytes in the cell.
func (c *cellShare) free(more int64) int64 { return c.limit - (c.bytes+more)*Replicas/int64(c.nodes) }

// filling reports whether the cell would be over half full.
func (c *cellShare) filling(more int64) bool { return 2*c.free(more) < c.limit }

// led is the load that each of its nodes would lead with so much more in the cell.
func (c *cellShare) led(more int64) int64 { return (c.load + more) / int64(c.nodes) }

func (w *weighing) shareGroups() {
	if len(w.cells) < 2 {
		return
	}
	shares := w.weighCells()
	byRoom := func(a, b *cellShare) int { return cmp.Compare(a.free(0), b.free(0)) }
	for _, from := range shares {
		for from.filling(0) && w.passBytes(from, slices.MaxFunc(shares, byRoom)) {
		}
	}
	byLoad := func(a, b *cellShare) int { return cmp.Compare(a.led(0), b.led(0)) }
	for _, from := range shares {
		if from.load >= BusyLoad {
			w.passLoad(from, slices.MinFunc(shares, byLoad))
		}
	}
}

// weighCells leaves out the cells that lack a node, or have one down. Those have copying enough to do.
func (w *weighing) weighCells() (shares []*cellShare) {
	for c, groups := range w.m.shareOut(w.cells) {
		cell := w.cells[c]
		if len(cell) < Replicas || w.v.downs(cell...) > 0 {
			continue
		}
		share := &cellShare{number: w.m.Node(cell[0]).Cell, nodes: len(cell), limit: w.v.leastLimit(cell)}
		for _, id := range groups {
			if id != Meta {
				w.enter(share, id)
			}
		}
		shares = append(shares, share)
	}
	return shares
}

// loadOf counts no more than a node's fair share, because however hot a group is, it takes up only one leader.
func (w *weighing) loadOf(id GroupID) int64 { return int64(min(w.seen[id].Load, w.fairLoad)) }

func (w *weighing) enter(c *cellShare, id GroupID) {
	c.groups, c.bytes, c.load = append(c.groups, id), c.bytes+w.seen[id].Bytes, c.load+w.loadOf(id)
}

// passBytes reports whether it has found a group to pass to a cell that has clearly more room.
func (w *weighing) passBytes(from, to *cellShare) bool {
	gap := to.free(0) - from.free(0)
	if gap <= to.free(0)/100*unevenPercent {
		return false
	}
	id := evenest(from.groups, gap, func(id GroupID) int64 {
		bytes := w.seen[id].Bytes
		return to.free(bytes) - from.free(-bytes)
	})
	if id == Meta || float64(to.free(w.seen[id].Bytes)) < float64(to.limit)*(1-fillMax) {
		return false
	}
	w.pass(id, from, to)
	return true
}

// passLoad asks for half the evenness that leaders do, since what is left between cells adds to what is left within them.
// It never fills a cell, so passBytes has no reason to send the group back.
func (w *weighing) passLoad(from, to *cellShare) {
	gap := from.led(0) - to.led(0)
	if 200*gap <= unevenPercent*from.led(0) {
		return
	}
	id := evenest(from.groups, gap, func(id GroupID) int64 {
		if bytes := w.seen[id].Bytes; to.filling(bytes) && to.free(bytes) < from.free(-bytes) {
			return gap
		}
		return from.led(-w.loadOf(id)) - to.led(w.loadOf(id))
	})
	if id != Meta && w.lasted(Strain{Cell: from.number}) {
		w.pass(id, from, to)
	}
}

// evenest returns the group whose move would leave the smallest gap between two cells, or Meta if none would narrow it.
// It passes over those that would open half the gap the other way, since a small change could then send them back.
func evenest(groups []GroupID, gap int64, gapAfter func(GroupID) int64) (best GroupID) {
	least := gap
	for _, id := range groups {
		if after := gapAfter(id); after > -gap/2 && max(after, -after) < least {
			best, least = id, max(after, -after)
		}
	}
	return best
}

func (w *weighing) pass(id GroupID, from, to *cellShare) {
	w.m.pinGroups()
	w.m.Groups[id].Cell = to.number
	from.groups = slices.DeleteFunc(from.groups, func(other GroupID) bool { return other == id })
	from.bytes, from.load = from.bytes-w.seen[id].Bytes, from.load-w.loadOf(id)
	w.enter(to, id)
}
