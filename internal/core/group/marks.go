package group

import "github.com/harrowgate/tappet/internal/core/placement"

// Every request and letter brings a mark, which the overlay logs before its next effect. Every reply and letter takes the group's mark away.
// That is at least as high as any that this replica has logged or inherited as a leader, so it is right even after the reign. See spec/marks.md.

// hearMark is all that a request costs while no marks are issued.
func (g *Group) hearMark(m placement.Mark) {
	if m > g.mark {
		g.raiseMark(m)
	}
}

func (g *Group) raiseMark(m placement.Mark) {
	if g.mark = m; g.reign != nil {
		g.mark = g.reign.overlay.Hear(m)
	}
}
