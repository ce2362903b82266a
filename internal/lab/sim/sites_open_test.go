package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestAStandbyOfThreeFollowsASplitWithOneNodeDown(t *testing.T) {
	known.Bug(t, 3380, `stuck, waiting for the standby to have every group`)
	playSites(t, 1, func(p *sitePair) {
		p.selling = false
		p.awaitSameShape()
		p.standby.machines[0].kill()
		groups := len(p.primary.plan.Groups)
		p.await("a split", 300*ms, func() bool {
			p.primary.edit(func(next *placement.Map) {
				if len(next.Groups) == groups {
					_ = next.Split(next.DataGroups()+1, placement.NewView(next, 0)) // The next round tries again.
				}
			})
			return len(p.primary.plan.Groups) > groups
		})
		p.awaitSameShape()
	})
}
