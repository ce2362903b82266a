package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/lab/collections"
)

// openCallsMax is when the load turns to a new train. An outage would make dozens of calls overlap on one, which the checker cannot always decide.
const openCallsMax = 10

// startHoldingFields has a hash whose fields expire in a roaming slot. Half of the calls borrow it, from a home in another.
func (s *simulation) startHoldingFields(gap, lifeMax time.Duration) {
	trains, open := 0, []*call{} // These calls on the latest train have no known outcome.
	hints := slices.Repeat(s.machines[:1], len(roamingTags))
	s.every(gap, func() {
		if s.lulled {
			return
		}
		if !s.plan.Level.ExpiresFields() {
			s.edit(func(next *placement.Map) { next.Level = format.Spoken.Newest })
			return
		}
		if open = slices.DeleteFunc(open, func(c *call) bool { return c.Outcome != 0 && c.Outcome != history.Unknown }); len(open) == openCallsMax {
			trains, open = trains+1, nil
		}
		drawn, home := collections.DrawHold(s.rand, key(roamingTags[0], fmt.Sprint(collectionPrefix, trains)), s.calls, lifeMax), 0
		batch := command.New(drawn.Words[0], drawn.Words[1:]...)
		if s.chance(0.5) {
			home = 1 + s.rand.IntN(len(roamingTags)-1)
			batch = command.NewTransaction(command.New("hgetall", key(roamingTags[home], collectionPrefix+"absent")), batch)
		}
		c := s.callOnCollection(roamingTags[home], drawn, batch)
		c.hasOneCopy, open = true, append(open, c)
		s.sendByHints(c, &hints[home])
	})
}

func TestRandomRunsWithFieldsThatExpire(t *testing.T) {
	t.Parallel()
	playShare(t, 20, []string{"hash of holds used", "slots handed over"}, func(s *simulation) {
		s.roamEvery(oneOf(s.dice, 300*ms, 3*sec))
		s.startHoldingFields(s.about(callGap), oneOf(s.dice, 50*ms, 2*callGap, 5*sec))
	})
}
