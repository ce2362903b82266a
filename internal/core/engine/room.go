package engine

import (
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// repairsFillPercent is how much of its memory limit a node lets repairs use up. The rest is for clients' writes.
const repairsFillPercent = 90

// nearlyFull reports whether the replicas that can arrive at one time might not fit.
// It takes each to be as large as the largest that the node has.
func (e *Engine) nearlyFull(replicas []group.Status) bool {
	var largest int64
	for _, r := range replicas {
		largest = max(largest, r.Bytes)
	}
	return e.ShortOfMemory || e.atLimit((e.stateBytes+placement.MovesPerNodeMax*largest)*100/repairsFillPercent)
}
