package cluster

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
)

// hungAfter is longer than a copy stalls a sound disk. A repair that has set out for a hung one begins again elsewhere.
const hungAfter = 10 * time.Second

// A diskWatch remembers when the node's disk last worked.
type diskWatch struct{ workedAt time.Duration }

// takesNoGroup reports whether the disk is full or hung.
func (d *diskWatch) takesNoGroup(s *engine.Status, now time.Duration) bool {
	if s.Local < hungAfter || d.workedAt == 0 {
		d.workedAt = now
	}
	return s.DiskFull || now-d.workedAt >= hungAfter
}
