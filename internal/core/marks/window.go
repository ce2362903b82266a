package marks

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Lead is how long after its issue a mark falls due. That is the time in which nodes must hear of it, if its cut is to keep the order of all writes.
const Lead = 100 * time.Millisecond

// A Window holds the instant at which a mark falls due, by one node's monotonic clock. See C7 of spec/marks.md.
type Window struct {
	Mark  placement.Mark `json:"mark"`
	From  time.Duration  `json:"from"`
	Until time.Duration  `json:"until"`
}
