package archiver

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/engine"
)

// wavering is more than the agreed time moves back while all clocks are right, and less than they are apart in a dispute.
const wavering = time.Second

// now returns the time by which cuts are dated.
func (s *sealing) now() time.Time {
	return dateAfter(time.UnixMilli(s.cutAt.Load()), s.store.AgreedTime(), s.store.Status().Offsets)
}

// dateAfter chooses among clocks that are in dispute. The agreed time is then the earlier one, which is shown to be wrong if it is before the last cut.
// To go by it would begin a history in the past, and that would count in place of the one which has those times rightly.
func dateAfter(lastCut, agreed time.Time, o engine.Offsets) time.Time {
	if o.Disputed && agreed.Before(lastCut.Add(-wavering)) {
		return time.UnixMilli(agreed.UnixMilli() + int64(o.Latest-o.Agreed))
	}
	return agreed
}

// recallLastCut is for a new sealer.
func (s *sealing) recallLastCut(ctx context.Context) error {
	return s.store.Visit(ctx, func(e *engine.Engine) { s.cutAt.Store(archiving.LastCutOf(e.Group).Time) })
}
