package health

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// When all links slow down at once, each node notices its own first. If all then rested, none would stand in its turn.
func TestOnlyAMinorityRestsForItsLinks(t *testing.T) {
	peers := []placement.NodeID{2, 3, 4, 5}
	for name, tc := range map[string]struct {
		resting, silent int
		rests           bool
	}{
		"alone":              {rests: true},
		"with one more":      {resting: 1, rests: true},
		"with two more":      {resting: 2},
		"and hearing nobody": {silent: 4, rests: true},
	} {
		var m Monitor
		m.SetPeers(peers, peers)
		m.Resigned()
		for _, p := range peers[:tc.resting] {
			m.Hear(p, Report{hearsYou: true, strain: resting}, 1)
		}
		for _, p := range peers[:tc.silent] {
			m.Lost(p)
		}
		if m.Tick(0, 0); (m.Unfit() == reasons[network]) != tc.rests {
			t.Errorf("%s: it says %q", name, m.Unfit())
		}
	}
}
