package group

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	entryBytesMax       = 256 << 10
	uncommittedBytesMax = 32 << 20
)

// addWrite puts a write in the entry that this turn will propose.
//
// An entry is a stamp, the serial number of its first write, and the writes.
// The serial numbers let the proposer find who waits for each.
func (g *Group) addWrite(req *Request) {
	reign := g.reign
	// More could only pile up, in the memory of every replica that is well.
	if reign.uncommittedBytes > uncommittedBytesMax || g.replica.Stalled() {
		g.answer(req, Busy)
		return
	}
	g.stampFor(req.Op)
	reign.entry = wire.AppendBytes(reign.entry, req.Op)
	req.term, req.serial = reign.term, reign.serial
	reign.serial++
	reign.unproposed.push(req)
	g.lastWrites[streamOf(req)] = req
	if len(reign.entry) >= entryBytesMax {
		g.propose()
	}
}

// stampFor makes sure of an open entry, whose agreed time suits op's token if any clock that may be right does.
func (g *Group) stampFor(op command.Op) {
	reign := g.reign
	if len(reign.entry) > 0 && op.Timely(reign.agreed) {
		return
	}
	clocks := g.credibleClocks()
	i := slices.IndexFunc(clocks, op.Timely)
	if len(reign.entry) > 0 && i < 0 {
		return
	}
	g.propose()
	reign.agreed = clocks[max(i, 0)]
	reign.entry = wire.AppendUints(reign.entry, uint64(g.logTime()), uint64(g.host.Health(g.host.Self()).Wall), uint64(reign.agreed), reign.serial)
}

// logTime carries on from the last stamp of earlier leaders, by this one's
// monotonic clock. It never runs ahead of real time, and stands still while
// there is no leader: a hold can end late, but not early.
func (g *Group) logTime() time.Duration { return g.host.Now() + g.reign.clockOffset }

// proposeTime lets time pass in the log when no write does so.
func (g *Group) proposeTime() {
	due, ok := g.state.Due()
	if ok && due <= g.logTime() && g.replica.Idle() {
		g.stampFor(nil)
	}
}

func (g *Group) propose() {
	reign := g.reign
	if reign == nil || len(reign.entry) == 0 {
		return
	}
	g.replica.Propose(reign.entry)
	reign.uncommittedBytes += len(reign.entry)
	reign.entry = wire.Reusable(reign.entry)
	for reign.unproposed.head != nil {
		g.proposed.push(reign.unproposed.pop())
	}
}

// endWrite answers a write, and lets the reads behind it go on.
func (g *Group) endWrite(req *Request, outcome Outcome) {
	if s := streamOf(req); g.lastWrites[s] == req {
		delete(g.lastWrites, s)
	}
	behind, readable := req.behind, outcome == Done && g.reign != nil
	req.behind = queue{}
	if outcome == Moved {
		g.bounced.push(req)
	} else {
		g.answer(req, outcome)
	}
	for behind.head != nil {
		if readable {
			g.read(behind.pop())
		} else {
			g.bounced.push(behind.pop())
		}
	}
}

// giveUpOnWrites is for when the entries that would have settled them will never be seen.
func (g *Group) giveUpOnWrites() {
	for g.proposed.head != nil {
		g.endWrite(g.proposed.pop(), Uncertain)
	}
}
