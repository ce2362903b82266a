// Package loads runs transactions, scripts and forwarded requests through faults.
// On two cores, these tests and the rest of package chaos would not fit in Go's ten minutes.
package loads

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/e2e/chaos"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func TestAForwardedLoadWithNoTokens(t *testing.T) {
	t.Parallel()
	plan := chaos.PlanOf(t, "kill", "deposed-leader", "isolate", "clock-step", "whole-restart")
	plan.Forwarded = true
	chaos.Survive(t, plan)
}

func TestBookingsByWatchAndTransaction(t *testing.T) {
	t.Parallel()
	plan := chaos.PlanOf(t, "deposed-leader", "timeouts", "late-delivery")
	plan.Watching = 0.5
	chaos.InBothReadModes(t, plan)
}

// B836. Torture fails a run in which no transaction has taken effect.
func TestBookingsByWatchThroughForwarders(t *testing.T) {
	t.Parallel()
	plan := chaos.PlanOf(t, "kill")
	plan.Forwarded, plan.Watching = true, 0.5
	chaos.Survive(t, plan)
}

func TestBookingsByScript(t *testing.T) {
	t.Parallel()
	plan := chaos.PlanOf(t, "deposed-leader", "timeouts", "late-delivery")
	plan.Load.Scripts = 0.5
	chaos.InBothReadModes(t, plan)
}

func TestASplitBesideCrashesAndLostReplies(t *testing.T) {
	t.Parallel()
	plan := chaos.PlanOf(t, "more-groups", "timeouts")
	plan.Watching = 0.3
	chaos.InBothReadModes(t, plan)
}
