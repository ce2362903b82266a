package engine

import "github.com/harrowgate/tappet/internal/core/group"

// repairsFillPercent is how much of its memory limit a node lets repairs use up. The rest is for clients' writes.
const repairsFillPercent = 90

// nearlyFull reports whether a repair should bring the node no further replica.
// It takes that to be as large as the largest that the node has.
func (e *Engine) nearlyFull(replicas []group.Status) bool {
	var largest int64
	for _, r := range replicas {
		largest = max(largest, r.Bytes)
	}
	return e.ShortOfMemory || e.atLimit((e.stateBytes+largest)*100/repairsFillPercent)
}
