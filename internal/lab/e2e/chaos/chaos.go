// Package chaos runs real processes through faults, under load.
// Go runs packages in the order of their names. On two cores this one must not be last, or it starves the simulator, which is next.
package chaos

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/torture"
)

// PlanOf strikes with each of the faults once, under a load that two cores can carry.
func PlanOf(t *testing.T, faults ...string) torture.Plan {
	named, err := torture.Named(faults...)
	e2e.NoError(t, err)
	plan := torture.Plan{Seed: 1, Faults: named, Load: torture.DefaultLoad(), Progress: t.Logf}
	plan.Cluster.Binary, plan.Load.Seats, plan.Load.Rate = e2e.Binary, 10_000, 3000
	return plan
}

// Survive carries a plan out, and fails the test unless every promise is kept.
func Survive(t *testing.T, plan torture.Plan) {
	t.Helper()
	report, err := torture.Run(t.Context(), plan)
	e2e.NoError(t, err)
	if t.Logf("\n%v", report); !report.Passed {
		t.FailNow()
	}
}

// InBothReadModes runs a case with reads confirmed by a majority, and with leases.
func InBothReadModes(t *testing.T, plan torture.Plan) {
	t.Run("confirmed", func(t *testing.T) { Survive(t, plan) })
	plan.Cluster.Flags = []string{"--leases"}
	t.Run("leased", func(t *testing.T) { Survive(t, plan) })
}
