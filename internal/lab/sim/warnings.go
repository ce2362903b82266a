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
	if f.hasWarned = len(report) > 0; !isNews || f.losesWarnings && f.cut.sends && f.now < f.cut.until {
		return
	}
	for _, other := range f.forwarders {
		if other != f && other.isPlain {
			f.after(f.hop, func() { other.copies.Hear(f.now, f.number, slices.Clone(report)) })
		}
	}
}

// mayRoam reports whether spec/patience.md lets an app with these habits resend at another forwarder.
func (f *forwarder) mayRoam(h habits, at *shop) bool {
	given := f.patienceFor(at, false, true)
	switch {
	case h.timeout < given+200*ms:
		return false
	case !h.timesVolley:
		return true
	}
	// If the first forwarder is cut off before it has warned the other, only its error can come in time (B1840).
	return f.isPlain && h.resendsAnswered && h.pieceMax == 0 && (!f.losesWarnings || h.timeout >= given+sec)
}
