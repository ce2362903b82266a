package command

import "time"

// A blocked request that is woken goes before any later one. If it must first borrow a key or wait for one, it claims the keys
// that it has waited for. A claim is only in its leader's memory, and only fairness rests on it.

// GiveWayMax is how long a claim lasts, and how long after its arrival a request still waits for one.
const GiveWayMax = 500 * time.Millisecond

// Claim keeps the batches that give way from a key, until the lock is given to Unclaim. Like a gate, it is older than any batch.
func (x *Runner) Claim(key string) *Lock {
	if x.call.claims == nil {
		x.call.claims = map[string]*Lock{}
	}
	x.call.claims[key] = new(Lock)
	return x.call.claims[key]
}

// Claimed reports whether the key has a claim that has not ended.
func (x *Runner) Claimed(key string) bool {
	claim := x.call.claims[key]
	return claim != nil && !claim.Ended()
}

// Unclaim ends a claim at a log time.
func (x *Runner) Unclaim(claim *Lock, now time.Duration) {
	claim.endedAt, x.call.loans.unlocked = now, true
}

// forgetClaims keeps each for a while after its end, so that no read sees the committed view from before the claimant's write.
func (l *lending) forgetClaims(now time.Duration) {
	for key, claim := range l.claims {
		if claim.Ended() && claim.endedAt+GiveWayMax < now {
			delete(l.claims, key)
		}
	}
	if len(l.claims) == 0 {
		l.claims = nil // Maps never shrink.
	}
}

// claimOn returns the claim for which the batch must wait before it uses a key, or nil.
func (c *Call) claimOn(key []byte) *Lock {
	if claim := c.claims[string(key)]; claim != nil && c.Batch.GivesWay && (!claim.Ended() || c.draft == nil) {
		return claim
	}
	return nil
}
