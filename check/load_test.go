package check_test

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/synth"
	"github.com/harrowgate/tappet/history"
)

var loadOps = flag.Int("ops", 30_000, "the length of each large history in tests")

type workload struct {
	name string
	synth.Workload
}

const ms = time.Millisecond

// unhurried lifts the limits of time that a check has by default, so that no verdict depends on how busy the machine is.
var unhurried = check.Options{Timeout: 24 * time.Hour}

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

func (w workload) history() []history.Op {
	w.Seed, w.Ops, w.Unknown = *firstSeed, *loadOps, 0.05
	return w.History()
}

// wantCore fails unless the history has a small, minimal core that includes one of the culprits.
func wantCore(t *testing.T, ops []history.Op, culprits ...int) {
	t.Helper()
	result, err := check.Ops(t.Context(), ops, unhurried)
	if !result.Minimal || len(result.Core) > 5 || !slices.ContainsFunc(result.Core, func(q check.Quote) bool { return slices.Contains(culprits, q.Line-1) }) {
		t.Errorf("the fault is at index %v: %v\n%s", culprits, err, result)
	}
}

func TestLargeHistoriesEndInAVerdict(t *testing.T) {
	t.Parallel()
	for _, w := range slices.Concat(hotKeys, harder) {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			ops := w.history()
			if result, err := check.Ops(t.Context(), ops, unhurried); result.Verdict != check.Valid {
				t.Errorf("%v\n%s", err, result)
			}
			wantCore(t, ops, synth.MakeStale(ops, len(ops)*9/10))
		})
	}
}

func TestATornCoachReadIsFoundInALargeHistory(t *testing.T) {
	ops := workload{"", synth.Workload{Mix: synth.Seats, Clients: 200, Keys: 64, Hold: time.Minute, Party: 4, CoachReads: 0.1}}.history()
	// The read overlaps the hold, so each seat alone could have been seen either way.
	for h := len(ops) / 2; h < len(ops); h++ {
		hold := &ops[h]
		if hold.If != history.IfAbsent || hold.Outcome != history.OK || len(hold.Keys) < 2 {
			continue
		}
		for r := h - 200; r < h+200; r++ {
			read := &ops[r]
			if k := slices.Index(read.Saw, history.Some(hold.Values[0])); k >= 0 && len(read.Keys) > 1 && read.Call < hold.Return {
				read.Saw[k] = history.Value{}
				wantCore(t, ops, r)
				return
			}
		}
	}
	t.Fatal("no coach read overlaps a party's hold")
}

func TestAHistoryLargerThanMemoryIsCheckedFromDisk(t *testing.T) {
	ops := synth.Workload{Mix: synth.Seats, Ops: 100_000, Clients: 100, Keys: 100_000, Party: 3, Unknown: 0.01}.History()
	options := check.Options{MemoryBytesMax: 8 << 20}
	if result, err := check.Ops(t.Context(), ops, options); result.Verdict != check.Valid {
		t.Errorf("%v\n%s", err, result)
	}
	ops = append(ops, history.Op{Kind: history.Get, Keys: []string{"last"}, Outcome: history.OK, Saw: []history.Value{history.Some("x")}})
	if result, err := check.Ops(t.Context(), ops, options); result.Verdict != check.Invalid {
		t.Errorf("%v\n%s", err, result)
	}
	t.Setenv("TMPDIR", "/nowhere")
	if result, err := check.Ops(t.Context(), ops, options); !strings.Contains(result.String(), "TMPDIR") {
		t.Errorf("with no disk: %v\n%s", err, result)
	}
}
