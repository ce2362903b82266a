package sim

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// warnOthers stands in for front/warnings.go and cluster/warnings.go. A plain address does it in each tick.
func (f *forwarder) warnOthers() {
	var report []patience.Warning
	for _, c := range f.conns {
		if c.isWatched {
			var isOver bool
			report, isOver = c.rule.Warn(report, f.now, c.isOwed(), c.isBacklogged())
			c.isWatched = !isOver
		}
	}
	report = f.copies.Report(f.now, report)
	isNews := len(report) > 0 || f.hasWarned
	if f.hasWarned = len(report) > 0; !isNews || f.isUnheard() {
		return
	}
	for _, other := range f.forwarders {
		if other != f && other.isPlain {
			f.after(f.hop, func() { other.copies.Hear(f.now, f.number, slices.Clone(report)) })
		}
	}
}

func (f *forwarder) isUnheard() bool { return f.losesWarnings && f.cut.sends && f.now < f.cut.until }

// reach stands in for its namesake in package front, which learns of a cut 0.5 s after a request has been slow.
func (c *plainConn) reach() patience.Reach {
	switch r := c.taken[0]; {
	case r.given != patience.WhileHeard || c.now >= c.cut.until || c.now < max(c.cut.since, r.arrived+patience.SlowAfter)+500*ms:
		return patience.ToAll
	case c.keepsSome:
		return patience.ToSome
	}
	return patience.ToNone
}

// kill stands in for the kernel, which ends the clients' connections.
func (f *forwarder) kill() {
	f.note("%v is killed", f)
	f.isFrozen, f.isDead = true, true
	for _, a := range f.apps {
		if a.via == f {
			a.loseForwarder()
		}
	}
}

// next returns the forwarder to which a load balancer turns after this one.
func (f *forwarder) next() *forwarder {
	if f = f.forwarders[f.number%len(f.forwarders)]; f.isDead {
		return f.next()
	}
	return f
}

// mayRoam reports whether spec/patience.md lets an app with these habits resend at another forwarder.
func (f *forwarder) mayRoam(h habits, at *shop) bool {
	given := f.patienceFor(at, false, true)
	switch {
	case given != patience.WhileHeard && h.timeout-200*ms < given:
		return false
	case !h.timesVolley:
		return true
	}
	return f.isPlain && f.plan.Level.HasTallies() && h.resendsAnswered && h.pieceMax == 0
}
