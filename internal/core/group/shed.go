package group

// A node may have thousands of groups, so one that is seldom used keeps no buffer for longer than a tick.
// But a group that has work in many of its ticks would only make its buffers again, and that was a ninth of a node's garbage.
const (
	// A tick with work adds so much warmth, and any other takes 1 away. So it takes four such ticks to
	// make a group warm, one out of five keeps it so, and it is cold at most half a second after the last.
	warmthOfWork, warmthNeeded, warmthMax = 4, 13, 37
	// A warm group sheds after so many ticks, since a burst may have swollen its buffers.
	shedTicks = 250
)

type warmth struct {
	level int
	ticks int    // These have passed since the group last shed.
	ops   uint64 // It had served so many requests at the last tick.
}

// tick reports whether the group is to let go of its buffers.
func (w *warmth) tick(logged bool, ops uint64) (sheds bool) {
	if logged || ops != w.ops {
		w.level, w.ops = min(w.level+warmthOfWork, warmthMax), ops
	} else {
		w.level = max(w.level-1, 0)
	}
	if w.ticks++; w.level < warmthNeeded || w.ticks == shedTicks {
		w.ticks = 0
	}
	return w.ticks == 0
}

func (g *Group) shed() {
	end := g.replica.LogEnd()
	sheds := g.warmth.tick(end != g.tickedAt, g.counts.Ops)
	if g.tickedAt = end; !sheds {
		return
	}
	if g.replica.Shed(); g.reign != nil && !g.slicing() {
		g.reign.runner.Shed()
		g.reign.overlay.Shed()
	}
}
