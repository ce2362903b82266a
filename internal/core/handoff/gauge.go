package handoff

import "time"

const (
	allowanceMin = 16 << 10
	allowanceMax = partGrowth * PartBytes

	// A part should add between these two to the time of the quickest step. A group stops being served after about two seconds.
	delayMin, delayMax = 150 * time.Millisecond, 500 * time.Millisecond

	// The route or the disks may have slowed down, and only a small part can show that. So a gauge that has been held back this often begins again.
	heldMax = 8
)

// A Gauge learns from a mover's steps how large its parts may be. It begins with small ones, and its zero value is ready.
type Gauge struct {
	doublings int
	held      int           // parts that were too slow for the allowance to grow
	quickest  time.Duration // of the steps that were answered
}

// Allowance is for Host.Allowance.
func (g *Gauge) Allowance() int { return allowanceMin << g.doublings }

// Note takes in one try of a step that carried so many bytes to the taker.
func (g *Gauge) Note(bytes int, took time.Duration, answered bool) {
	if answered && (g.quickest == 0 || took < g.quickest) {
		g.quickest = took
	}
	delay := took - g.quickest
	if delay >= delayMin && bytes > 0 && g.Allowance() < allowanceMax {
		g.held++
	}
	switch {
	case g.held == heldMax:
		*g = Gauge{}
	case delay > delayMax && bytes > 0:
		g.doublings = max(0, g.doublings-1)
	case delay < delayMin && answered && bytes >= g.Allowance() && g.Allowance() < allowanceMax:
		g.doublings++
	}
}
