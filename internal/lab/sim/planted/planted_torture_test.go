//go:build torture

// This measures how sharp torture is. It takes minutes and can miss by chance, so it is not part of the gate.
// It caught all nine bugs. Give the tag after changing torture. See journal/torture.md.

package planted

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/torture"
)

// This shows what the checker catches with no other detector: five of the nine bugs. It is off because the test then requires nothing.
// Turn it on after changing the checker or the load. See journal/checker-live.md.
var checkerAlone = flag.Bool("checker-alone", false, "follow every run, and only say which bugs the checker catches by itself")

// The bugs left out need a moment that only the simulator can arrange.
func TestTortureCatchesPlantedBugs(t *testing.T) {
	binary, err := buildWithPlantedBugs("../../../../cmd/tappet", "build")
	if err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct{ bug, faults, flags, promise string }{
		{"reads with no confirmation", "deposed-leader", "", "old data"},
		// A leader that was paused in mid-sync may wake thinking its disk hung, and give up its lease.
		{"a lease that looks at no clock", strings.Repeat("deposed-leader ", 6), "--leases", "old data"},
		{"a lease with no margin for drift", "drifting-leader", "--leases", "minority refuses"},
		{"a read before the term's first commit", "delay whole-restart", "", "one instant"},
		{"an acknowledgement before fsync", "slow-power-cut slow-power-cut", "", "write survives"},
		{"no retry table", "timeouts", "", "applies once"},
		{"expiry by the local clock", "clock-step clock-step clock-step", "", "ends early"},
		{"a torn party hold", "kill", "", "one instant"},
		{"a read that overtakes its pipeline", "kill", "", "keep their order"},
	} {
		t.Run(tc.bug, func(t *testing.T) {
			t.Setenv("PLANTED_BUG", tc.bug)
			faults, err := torture.Named(strings.Fields(tc.faults)...)
			if err != nil {
				t.Fatal(err)
			}
			plan := torture.Plan{Seed: 1, Faults: faults, Load: torture.DefaultLoad()}
			plan.Cluster.Binary, plan.Cluster.Dir, plan.Cluster.Flags = binary, t.TempDir(), strings.Fields(tc.flags)
			plan.Load.Party = 4
			// Or the checker might end the run before the probe that is being measured has seen the bug.
			plan.CheckAfterwards = tc.promise != "one instant" && !*checkerAlone
			report, err := torture.Run(t.Context(), plan)
			if err != nil {
				t.Fatal(err)
			}
			if *checkerAlone {
				t.Logf("caught live: %v\n%v", report.CaughtLive, report)
			} else if !slices.ContainsFunc(report.Promises, func(p torture.Promise) bool { return p.Broken > 0 && strings.Contains(p.Name, tc.promise) }) {
				t.Errorf("not caught:\n%v", report)
			} else if tc.promise == "one instant" && !report.CaughtLive {
				t.Errorf("caught only once the load had ended:\n%v", report)
			}
		})
	}
}
