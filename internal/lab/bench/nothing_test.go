package bench

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/load"
)

func runAgainstNothing(t testing.TB, job Job) *Result {
	target, err := Nothing(t.Context(), job.Plan.ValueBytes)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), target, Options{Job: job, Processes: 1})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestNothingAnswersEveryRequest(t *testing.T) {
	plan := load.Peak()
	plan.Seats, plan.Rate, plan.Warmup, plan.Duration = 1000, 1000, 0, 200*time.Millisecond
	for _, driver := range []string{OwnDriver, LeanDriver} {
		r := runAgainstNothing(t, Job{Plan: plan, Driver: driver, Connections: 2})
		if r.Report.Answered() < 150 || r.Report.Failed() > 0 {
			t.Errorf("%s:\n%v", driver, r)
		}
	}
}

// The CPU time includes that of the listeners, which are in the same process.
func BenchmarkTheGeneratorAtThreeMillion(b *testing.B) {
	plan := load.Peak()
	plan.Rate, plan.Duration, plan.Sample, plan.Clients = 3e6, 5*time.Second, 0, 200_000
	for b.Loop() {
		r := runAgainstNothing(b, Job{Plan: plan, Driver: LeanDriver, Connections: 5})
		b.ReportMetric(ratio(r.GeneratorCPU.Nanoseconds(), r.Report.Answers()), "ns/request")
		b.ReportMetric(float64(r.Report.Lateness.P(99)), "ms-late-p99")
		b.ReportMetric(float64(r.Report.Writes.P(99)), "ms-p99")
	}
}
