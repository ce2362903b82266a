package replica

import (
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

const entryBytesMax = 256 << 10

// addWrite puts a write in the entry that this turn will propose.
//
// An entry is a stamp, the serial number of its first write, and the writes.
// The serial numbers let the proposer find who waits for each.
func (r *Replica) addWrite(req *Request) {
	l := r.lead
	if l.uncommittedBytes > uncommittedBytesMax {
		r.answer(req, Busy)
		return
	}
	r.beginEntry()
	l.entry = wire.AppendBytes(l.entry, req.Op)
	req.term, req.serial = r.term, l.serial
	l.serial++
	l.unproposed.push(req)
	r.lastWrites[streamOf(req)] = req
	if len(l.entry) >= entryBytesMax {
		r.propose()
	}
}

func (r *Replica) beginEntry() {
	if l := r.lead; len(l.entry) == 0 {
		// The clock that a majority has reached: no minority can move it far.
		agreed := r.config.reached(func(id ID) uint64 { return uint64(max(0, r.host.Health(id.Node()).Wall)) })
		l.entry = wire.AppendUints(l.entry, uint64(r.logTime()), uint64(r.host.Health(r.host.Self()).Wall), agreed, l.serial)
	}
}

// logTime carries on from the last stamp of earlier leaders, by this one's
// monotonic clock. It never runs ahead of real time, and stands still while
// there is no leader: a hold can end late, but not early.
func (r *Replica) logTime() time.Duration { return r.host.Now() + r.lead.clockOffset }

// proposeTime lets time pass in the log, or a change settle, when no write does so.
func (r *Replica) proposeTime() {
	due, ok := r.state.Due()
	if r.log.last() == r.applied && (ok && due <= r.logTime() || r.applied.Index < r.lead.settlesAt) {
		r.beginEntry()
	}
}

func (r *Replica) propose() {
	l := r.lead
	if l == nil || len(l.entry) == 0 {
		return
	}
	must(r.raft.Propose(l.entry)) // copies it
	l.uncommittedBytes += len(l.entry)
	l.entry = reusable(l.entry)
	for l.unproposed.head != nil {
		r.proposed.push(l.unproposed.pop())
	}
}

// endWrite answers a write, and lets the reads behind it go on.
func (r *Replica) endWrite(req *Request, outcome Outcome) {
	if s := streamOf(req); r.lastWrites[s] == req {
		delete(r.lastWrites, s)
	}
	behind, readable := req.behind, outcome == Done && r.lead != nil && r.lead.term == req.term
	req.behind = queue{}
	if outcome == Moved {
		r.bounced.push(req)
	} else {
		r.answer(req, outcome)
	}
	for behind.head != nil {
		if read := behind.pop(); readable {
			r.read(read)
		} else {
			r.bounced.push(read)
		}
	}
}
