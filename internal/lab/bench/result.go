package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/judge"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// A Result is all that a measurement found.
type Result struct {
	Job        Job       `json:"job"`
	Start      time.Time `json:"start"`
	Generators int       `json:"generators"`

	Report       load.Report   `json:"load"`
	Recovery     *load.Millis  `json:"recovery_ms,omitempty"` // from the event, or the end of the surge
	Servers      Servers       `json:"servers"`
	GeneratorCPU time.Duration `json:"generator_cpu_ns"`
	// Shares has each node's part in a backend's load, by its name and the second.
	Shares map[string][]backend.Share `json:"shares,omitempty"`
	// These are set if a backend's load had such neighbours. Crowd has the time until each of its clients had a first answer.
	Reading   *backend.Reading `json:"feeds,omitempty"`
	Crowd     *load.Waits      `json:"crowd,omitempty"`
	Bystander *load.Report     `json:"bystander,omitempty"`

	// These mean something only if Job.Check is set.
	SeatsTaken   int           `json:"seats_taken"`
	SoldTwice    string        `json:"sold_twice,omitempty"`
	Verdict      check.Verdict `json:"verdict"`
	Checked      int64         `json:"checked"`            // operations
	Findings     string        `json:"findings,omitempty"` // the checker's, unless the history is valid
	Anomaly      string        `json:"anomaly,omitempty"`
	Following    *judge.Cost   `json:"following,omitempty"`
	StoppedEarly bool          `json:"stopped_early,omitempty"` // at a wrong answer

	Problems []string `json:"problems,omitempty"` // such as a server that crashed
}

// Merge adds the result of generators that ran at the same time on other keys. Their histories
// are valid together exactly if each is valid alone.
func (r *Result) Merge(other *Result) {
	if r.Generators == 0 || other.Verdict == check.Invalid || r.Verdict == check.Valid {
		r.Verdict = other.Verdict
	}
	r.Generators += max(other.Generators, 1)
	r.Report.Merge(&other.Report)
	if other.Recovery != nil && (r.Recovery == nil || *other.Recovery > *r.Recovery) {
		r.Recovery = other.Recovery
	}
	steal := max(r.Servers.Steal, other.Servers.Steal)
	if other.Servers.Count > r.Servers.Count { // all see the same servers
		r.Servers = other.Servers
	}
	r.Servers.Steal = steal
	r.GeneratorCPU += other.GeneratorCPU
	r.SeatsTaken += other.SeatsTaken
	r.SoldTwice = cmp.Or(r.SoldTwice, other.SoldTwice)
	r.Checked += other.Checked
	r.Findings += other.Findings
	r.Anomaly, r.StoppedEarly = cmp.Or(r.Anomaly, other.Anomaly), r.StoppedEarly || other.StoppedEarly
	if cost := other.Following; cost != nil {
		r.Following = cmp.Or(r.Following, &judge.Cost{})
		r.Following.CPU += cost.CPU
		r.Following.MemoryBytes = max(r.Following.MemoryBytes, cost.MemoryBytes)
	}
	r.Problems = append(r.Problems, other.Problems...)
}

// MergeFiles merges results that WriteJSON wrote, on generators that had the same start: every part
// of one plan, or whole plans. If only some were checked, the verdict is at best inconclusive.
func MergeFiles(paths []string) (*Result, error) {
	merged := &Result{}
	pathOf := map[string]string{} // by what tells a result from the others
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var part Result
		if err := json.Unmarshal(data, &part); err != nil || part.Generators == 0 {
			return nil, fmt.Errorf("%s is not the output of 'tappet bench --json': %v", path, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		if i == 0 {
			merged.Job, merged.Start = part.Job, part.Start
		}
		plan, identity := part.Job.Plan, string(data)
		if plan.Parts > 1 {
			identity = fmt.Sprint(plan.Part)
		}
		switch shared := max(plan.Parts, merged.Job.Plan.Parts) > 1; {
		case !part.Start.Equal(merged.Start):
			return nil, fmt.Errorf("%s and %s did not run together: give every generator the same --start-at", paths[0], path)
		case shared && !samePlan(plan, merged.Job.Plan):
			return nil, fmt.Errorf("%s and %s are not parts of one plan: give every generator the same load, but for --part", paths[0], path)
		case pathOf[identity] != "":
			return nil, fmt.Errorf("%s and %s are the same part: name each part once", pathOf[identity], path)
		}
		pathOf[identity] = path
		merged.Job.Check = merged.Job.Check || part.Job.Check
		merged.Merge(&part)
	}
	if parts := merged.Job.Plan.Parts; parts > 1 && parts != len(paths) {
		merged.Problems = append(merged.Problems, fmt.Sprintf("the plan has %d parts, but %d were merged", parts, len(paths)))
	}
	return merged, nil
}

func samePlan(a, b load.Plan) bool {
	a.Part, a.PreloadEnds = b.Part, b.PreloadEnds // that follows from the start, and is written in each machine's zone
	return a == b
}

// Summary holds the figures that a reader wants first.
type Summary struct {
	Rate             float64     `json:"answered_per_second"`
	Failed           int64       `json:"failed"`
	WriteP99         load.Millis `json:"write_p99_ms"`
	WriteP999        load.Millis `json:"write_p99.9_ms"`
	WriteWorstSecond load.Millis `json:"write_worst_second_p99_ms"`
	ReadP99          load.Millis `json:"read_p99_ms"`
	ReadWorstSecond  load.Millis `json:"read_worst_second_p99_ms"`
	Changed          float64     `json:"share_of_writes_that_changed_something"`
	CPUMicros        float64     `json:"server_cpu_us_per_op"`
	MemoryBytes      int64       `json:"server_memory_bytes_max"`
	DiskBytes        int64       `json:"server_disk_bytes_max"`
	Steal            float64     `json:"steal"`
}

// Summary works the figures out.
func (r *Result) Summary() Summary {
	l := &r.Report
	s := Summary{
		Rate: ratio(l.Answers()*int64(time.Second/time.Millisecond), l.Elapsed.Milliseconds()), Failed: l.Failed(),
		WriteP99: l.Writes.P(99), WriteP999: l.Writes.P(99.9), ReadP99: l.Reads.P(99),
		Changed:   ratio(l.Changed, l.Writes.Count()+l.HotSeat.Writes.Count()),
		CPUMicros: ratio(r.Servers.CPU.Microseconds(), l.Answers()), Steal: r.Servers.Steal,
	}
	s.ReadWorstSecond, s.WriteWorstSecond = l.WorstSecond()
	for _, sample := range r.Servers.Seconds {
		s.MemoryBytes, s.DiskBytes = max(s.MemoryBytes, sample.MemoryBytes), max(s.DiskBytes, sample.DiskBytes)
	}
	return s
}

func ratio(a, b int64) float64 { return float64(a) / float64(max(b, 1)) }

// ExitStatus is that of tappet check, with 1 also for a seat sold twice or a server that crashed.
func (r *Result) ExitStatus() int {
	switch {
	case r.SoldTwice != "" || len(r.Problems) > 0:
		return 1
	case r.Job.Check:
		return r.Verdict.ExitStatus()
	}
	return 0
}

// WriteJSON writes the summary and the whole result as one object.
func (r *Result) WriteJSON(out io.Writer) error {
	return json.NewEncoder(out).Encode(struct {
		Summary Summary `json:"summary"`
		*Result
	}{r.Summary(), r})
}

// String is the report for people.
func (r *Result) String() string {
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	l, s := &r.Report, r.Summary()
	r.writeWaits(&text, s)
	say("\nanswered    %.0f a second for %v; %.0f%% of writes changed something", s.Rate, l.Elapsed.Round(time.Millisecond), 100*s.Changed)
	if s.Failed > 0 {
		say("failed      %d, %d of them of unknown outcome; 99%% known within %v", s.Failed, l.Unknown, l.Failures.P(99))
	}
	if s.Failed > 0 && l.FirstError != "" {
		say("            first: %s", l.FirstError)
	}
	if r.Recovery != nil {
		say("recovery    %v, from the %s until the backlog was answered", *r.Recovery, cmp.Or(r.Job.Event, "end of the surge"))
	}
	if r.Servers.Count > 0 {
		say("servers     %.1f µs of CPU an operation over all %d; at most %d MB of memory and %d MB of disk each",
			s.CPUMicros, r.Servers.Count, s.MemoryBytes/1e6, s.DiskBytes/1e6)
	}
	if len(r.Shares) > 1 {
		say("balance     %.0f%% of the answers came from the busiest node of their second", 100*r.BusiestShare())
	}
	if r.Reading != nil && r.Reading.Trimmed > 0 {
		say("feeds       readers missed %d entries, which had been trimmed", r.Reading.Trimmed)
	}
	if raft := r.Servers.Raft; raft != nil {
		say("raft        %d new terms; %.1f reads to a group's round of confirmation", raft.Terms, ratio(raft.Reads, raft.Rounds))
	}
	say("generator   %.1f µs of CPU an operation; sent 99%% within %v of when due; steal time %.1f%%",
		ratio(r.GeneratorCPU.Microseconds(), l.Answers()), l.Lateness.P(99), 100*s.Steal)
	if r.Job.Backend != nil {
		say("history     %v, %d operations", r.Verdict, r.Checked)
	} else if r.Job.Check {
		end := fmt.Sprint(r.SeatsTaken, " seats taken at the end")
		if r.StoppedEarly {
			end = "the run was stopped at the first wrong answer"
		}
		say("audit       %s; %s", cmp.Or(r.SoldTwice, "no seat was sold twice"), end)
		say("history     %v, %d operations", r.Verdict, r.Checked)
		if share := r.Job.Plan.Sample; share < 1 {
			say("sample      those two cover %g%% of the coaches, and those of some of the most popular seats", 100*share)
		}
	} else {
		if r.SoldTwice != "" { // a run that keeps its history is audited
			say("audit       %s", r.SoldTwice)
		}
		say("history     not checked")
	}
	if cost := r.Following; cost != nil && cost.MemoryBytes > 0 {
		say("checker     %.1f µs of CPU an operation; at most %d MB of memory", ratio(cost.CPU.Microseconds(), r.Checked), cost.MemoryBytes/1e6)
	}
	text.WriteString(r.Findings)
	for _, problem := range r.Problems {
		say("problem     %s", problem)
	}
	return text.String()
}

func (r *Result) writeWaits(out io.Writer, s Summary) {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "\trequests\tp50\tp99\tp99.9\tslowest\tworst second's p99\t")
	row := func(name string, w load.Waits, worst any) {
		if w.Count() > 0 {
			fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%v\t%v\t%v\t\n", name, w.Count(), w.P(50), w.P(99), w.P(99.9), w.P(100), worst)
		}
	}
	row("writes", r.Report.Writes, s.WriteWorstSecond)
	row("reads", r.Report.Reads, s.ReadWorstSecond)
	if r.Reading != nil {
		row("changes to readers", r.Reading.Delays, "")
	}
	if r.Crowd != nil {
		row("the crowd's logins", *r.Crowd, "")
	}
	if r.Bystander != nil {
		reads, writes := r.Bystander.WorstSecond()
		row("bystander's writes", r.Bystander.Writes, writes)
		row("bystander's reads", r.Bystander.Reads, reads)
	}
	if r.Job.Backend != nil {
		row("journeys", r.Report.Journeys, "")
		row("the rush", r.Report.HotSeat.Writes, "")
		row("its journeys", r.Report.HotJourneys, "")
		return
	}
	row("holds on one train", r.Report.Holds, "")
	row("holds of journeys", r.Report.Journeys, "")
	row("hot seat writes", r.Report.HotSeat.Writes, "")
	row("hot seat reads", r.Report.HotSeat.Reads, "")
}

// doubt notes what a valid history would hide. A run that has any such problem is not called valid.
func (r *Result) doubt(problems ...string) {
	if r.Problems = append(r.Problems, problems...); len(problems) > 0 && r.Verdict == check.Valid {
		r.Verdict = check.Inconclusive
	}
}
