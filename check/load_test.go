package check_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/synth"
)

var loadOps = flag.Int("ops", 30_000, "the length of each large history in tests")

type workload struct {
	name string
	synth.Workload
}

const ms = time.Millisecond

var hotKeys = []workload{
	{"register", synth.Workload{Mix: synth.Register, Clients: 200}},
	{"seats", synth.Workload{Mix: synth.Seats, Clients: 200}},
	{"expiry", synth.Workload{Mix: synth.Seats, Clients: 200, Hold: 1 * ms}},
	{"counter", synth.Workload{Mix: synth.Counter, Clients: 200}},
}

var harder = []workload{
	{"extends", synth.Workload{Mix: synth.Seats, Clients: 200, Hold: 1 * ms, Extends: true}},
	{"anything", synth.Workload{Mix: synth.Anything, Clients: 200}},
	{"register-outage", synth.Workload{Mix: synth.Register, Clients: 40_000, Rate: 10_000, Outage: 2000 * ms, OutageEvery: 2500 * ms}},
	{"seats-outage", synth.Workload{Mix: synth.Seats, Clients: 40_000, Rate: 10_000, Hold: 500 * ms, Outage: 2000 * ms, OutageEvery: 2500 * ms}},
	{"counter-outage", synth.Workload{Mix: synth.Counter, Clients: 40_000, Rate: 10_000, Outage: 2000 * ms, OutageEvery: 2500 * ms}},
	{"parties", synth.Workload{Mix: synth.Seats, Clients: 200, Keys: 64, Hold: 20 * ms, Party: 4}},
	{"coach", synth.Workload{Mix: synth.Seats, Clients: 200, Keys: 64, Hold: 20 * ms, Party: 4, CoachReads: 0.1}},
	{"coach-outage", synth.Workload{Mix: synth.Seats, Clients: 40_000, Rate: 10_000, Keys: 64, Hold: 500 * ms, Party: 4, CoachReads: 0.1, Outage: 2000 * ms, OutageEvery: 2500 * ms}},
	{"train", synth.Workload{Mix: synth.Seats, Clients: 1000, Keys: 10_000, Hold: 20 * ms, Party: 4, CoachReads: 0.05}},
}

func TestLargeHistoriesEndInAVerdict(t *testing.T) {
	for _, w := range slices.Concat(hotKeys, harder) {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			w.Seed, w.Ops, w.Unknown = *firstSeed, *loadOps, 0.05
			ops := w.History()
			t0 := time.Now()
			if result, err := check.Ops(t.Context(), ops, check.Options{Timeout: 10 * time.Second}); result.Verdict != check.Valid {
				t.Errorf("%v\n%s", err, result)
			}
			t.Log(time.Since(t0))
			t0 = time.Now()
			stale := synth.MakeStale(ops, len(ops)*9/10) + 1
			result, err := check.Ops(t.Context(), ops, check.Options{Timeout: 10 * time.Second})
			if !result.Minimal || len(result.Core) > 4 || !slices.ContainsFunc(result.Core, func(q check.Quote) bool { return q.Line == stale }) {
				t.Errorf("line %d is stale: %v\n%.1000s", stale, err, result)
			}
			t.Log(time.Since(t0))
		})
	}
}
