package chaos

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/torture"
)

func TestADeposedLeaderPaused3Seconds(t *testing.T) {
	t.Parallel()
	InBothReadModes(t, PlanOf(t, "deposed-leader"))
}

func Test500MillisecondsOfDrift(t *testing.T) {
	t.Parallel()
	InBothReadModes(t, PlanOf(t, "drifting-leader"))
}

func Test5PercentTimeoutsWithRetries(t *testing.T) {
	t.Parallel()
	Survive(t, PlanOf(t, "timeouts"))
}

func TestLateDeliveries(t *testing.T) {
	t.Parallel()
	Survive(t, PlanOf(t, "late-delivery"))
}

// The old Confirm kept the hold's value. Owners are patient here, so that only a request that
// comes late can follow a sale. One strike nearly always shows it, and two leave little to chance.
// A checker that followed would stop the run before either, and leave the audit nothing to find.
func TestTheAuditCatchesASaleThatIsTheSameValueAsItsHold(t *testing.T) {
	t.Parallel()
	tappet := e2e.BuildAltered(t, e2e.Alteration{File: "client/booking/claim.go", Old: `soldPrefix = "held:", "sold:"`, New: `soldPrefix = "sold:", "sold:"`})
	run := exec.CommandContext(t.Context(), tappet, strings.Fields(
		"torture --faults late-delivery,late-delivery --duration 0 --overlap=false --impatient=false --seats 500 --rate 3000 --dir run --check-afterwards")...)
	run.Dir = t.TempDir()
	if out, _ := run.CombinedOutput(); !regexp.MustCompile(`BROKEN +No seat is sold twice.*\n.* was sold:`).Match(out) {
		t.Fatalf("not caught:\n%s", out)
	}
}

func Test200ClientsOnOneKey(t *testing.T) {
	t.Parallel()
	plan := PlanOf(t, "timeouts", "kill")
	plan.Cluster.Groups, plan.Load.Seats, plan.Load.Clients, plan.Load.Rate = 10, 1, 200, 5000
	plan.Load.Hold = 50 * time.Millisecond
	Survive(t, plan)
}

func TestAMinorityCrash(t *testing.T) {
	t.Parallel()
	Survive(t, PlanOf(t, "minority-crash"))
}

func TestAWholeRestart(t *testing.T) {
	t.Parallel()
	Survive(t, PlanOf(t, "whole-restart", "power-cut"))
}

func TestAHungDiskBesideALaggingNode(t *testing.T) {
	t.Parallel()
	Survive(t, PlanOf(t, "hung-and-lagging"))
}

func TestASplit(t *testing.T) {
	t.Parallel()
	Survive(t, PlanOf(t, "split"))
}

// Here it is a few episodes. CI goes through every fault on one cluster, which takes twelve minutes.
func TestAShareOfTorture(t *testing.T) {
	t.Parallel()
	plan := PlanOf(t)
	plan.Faults, plan.Overlap, plan.Cluster.Flags = torture.Faults, true, []string{"--log-bytes", "4000000"}
	if os.Getenv("CI") == "" {
		plan.Duration = 15 * time.Second
	}
	Survive(t, plan)
}

func TestTheDemoEndsWithAVerdictAndAPage(t *testing.T) {
	t.Parallel()
	demo := exec.CommandContext(t.Context(), e2e.Binary, "demo")
	demo.Dir, demo.Env = t.TempDir(), append(os.Environ(), "GOMAXPROCS=2")
	out, err := demo.CombinedOutput()
	page, _ := os.ReadFile(filepath.Join(demo.Dir, "tappet-demo.html"))
	if err != nil || !strings.Contains(string(out), "The history is valid") || !strings.Contains(string(page), "deposed-leader") {
		t.Fatalf("%v, with a page of %d bytes:\n%s", err, len(page), out)
	}
}
