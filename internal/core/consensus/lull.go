package consensus

import "time"

// A lull is a stretch in which a replica that does not lead has had no new entry.
type lull struct {
	end   Position      // of the log
	since time.Duration // the first tick that found it so, which is after that entry was made
}

func (r *Replica) tickLull() {
	if end := r.log.last(); end != r.lull.end {
		r.lull = lull{end, r.host.Now()}
	}
}

// Lull returns how long ago, at least, the last entry before this leader's own was made. The replica must lead.
func (r *Replica) Lull() time.Duration {
	if end := r.lull.end; r.log.termAt(end.Index) != end.Term || r.log.termAt(end.Index+1) != r.term {
		return 0
	}
	return r.host.Now() - r.lull.since
}
