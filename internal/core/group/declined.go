package group

import (
	"cmp"
	"time"
)

// A lender declines when an older request has the key, and that loan is likely to end within a few milliseconds. To rest until the
// next tick would leave the key idle for most of the time. But each try costs letters and loans, so a home does not let all try
// that often. Between ticks it starts only one at a time, the oldest, which is the likeliest to be allowed to wait at the lender.

const retryEvery = time.Millisecond

func (g *Group) restDeclined(a *attempt) {
	g.rest(a)
	a.declined, g.reign.retryAt = true, cmp.Or(g.reign.retryAt, g.host.Now()+retryEvery)
}

// Due returns the time from which Flush has something to do even with no input, apart from what a Tick brings.
func (g *Group) Due() time.Duration {
	if g.reign == nil {
		return g.window.due()
	}
	return min(g.window.due(), cmp.Or(g.reign.retryAt, never), cmp.Or(g.reign.judgeAt, never))
}

// doWhatIsDue is for a Flush that is Due.
func (g *Group) doWhatIsDue() {
	if g.window.due() <= g.host.Now() {
		g.deliverHeld()
	} else if r := g.reign; r.retryAt != 0 && r.retryAt <= g.host.Now() {
		g.retryDeclined()
	} else {
		g.releaseHeld()
	}
}

func (g *Group) retryDeclined() {
	var oldest *attempt
	for _, a := range g.reign.attempts { // The order of the map decides nothing, since no two have the same number.
		if a.stage == resting && a.declined && (oldest == nil || cmp.Or(cmp.Compare(a.began, oldest.began), cmp.Compare(a.number, oldest.number)) < 0) {
			oldest = a
		}
	}
	if g.reign.retryAt = 0; oldest != nil {
		g.reign.retryAt = g.host.Now() + retryEvery
		g.restart(oldest)
	}
}
