package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// restTicks is how long a group must have been at rest before it lets go of its log's tail.
const restTicks = int(10 * time.Second / consensus.TickInterval)

// trimLog keeps a tail only while some member may need it. Whoever falls behind after a rest needs only what is logged from then on.
func (g *Group) trimLog() {
	least := g.host.LogBytesMin()
	tail := min(logTailBytes(g.Bytes()), g.host.TailBytesMax(g.Bytes()))
	if g.restingTicks++; tail <= least || g.replica.LogEnd() != g.tickedAt || g.restingTicks <= restTicks && !g.replica.NobodyLags() {
		g.restingTicks = 0
	}
	if g.restingTicks > restTicks || g.replica.Alone() {
		tail = 0
	}
	g.replica.TrimLog(max(least, tail))
}

// logTailBytes is how much applied log a group of this size keeps in memory, for followers that lag. Beyond a quarter
// of the state, a snapshot would be as cheap to send. A large group keeps only a sixteenth, which still covers minutes of writes at the peak.
func logTailBytes(stateBytes int64) int64 {
	const ampleBytes = 16 << 20
	return max(min(stateBytes/4, ampleBytes), stateBytes/16)
}
