package importer

// A pending entry's idle time decides who may claim it. The two sides never show quite the same, so it is no part of its stream's digest, and is compared by itself.

// claims has the time of each delivery of a stream, by a hash of the entry and the group. It does not change once it has been read.
type claims struct{ times map[uint64]claimTime }

// A claimTime is two times of this process's clock, between which an entry was last delivered or claimed.
type claimTime struct{ earliest, latest int64 }

// claimEarlyMillisMax allows for the servers' wall clocks, by which they tell idle times. Those are set and slewed while an import runs.
const claimEarlyMillisMax = 1000

// follow reports whether a copy's pending entries have been idle for about as long as the original's. The digest shows whether they are the same ones.
func (c *claims) follow(original *claims) bool {
	if c == nil || original == nil {
		return c == original
	}
	for delivery, wanted := range original.times {
		if at := c.times[delivery]; at.latest < wanted.earliest-claimEarlyMillisMax || at.earliest > wanted.latest+lateMillisMax {
			return false
		}
	}
	return true
}

func (r *reading) noteClaim(d delivery, earliest int64) {
	if r.claims == nil {
		r.claims = &claims{map[uint64]claimTime{}}
	}
	r.claims.times[hashOf(d.group, d.id.String())] = claimTime{earliest, d.at}
}
