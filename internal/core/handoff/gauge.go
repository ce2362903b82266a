package handoff

import "time"

const (
	allowanceMin = 16 << 10
	allowanceMax = partGrowth * PartBytes

	// A part should add between these two to the time of the quickest step. A group stops being served after about two seconds.
	delayMin, delayMax = 150 * time.Millisecond, 500 * time.Millisecond
)

// A Gauge learns from a mover's steps how large its parts may be. It begins with small ones, and its zero value is ready.
type Gauge struct {
	doublings int
	quickest  time.Duration // of the steps that were answered
}

// Allowance is for Host.Allowance.
func (g *Gauge) Allowance() int { return allowanceMin << g.doublings }

// Note takes in one try of a step that carried so many bytes to the taker.
func (g *Gauge) Note(bytes int, took time.Duration, answered bool) {
	if answered && (g.quickest == 0 || took < g.quickest) {
		g.quickest = took
	}
	switch delay := took - g.quickest; {
	case delay > delayMax && bytes > 0:
		g.doublings = max(0, g.doublings-1)
	case delay < delayMin && answered && bytes >= g.Allowance() && g.Allowance() < allowanceMax:
		g.doublings++
	}
}
