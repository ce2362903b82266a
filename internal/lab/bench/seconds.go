package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/harrowgate/tappet/internal/lab/backend"
)

// nameShares puts the shares under the names that the servers have in a Sample.
func (t *Target) nameShares(shares map[string][]backend.Share) map[string][]backend.Share {
	if t.cluster == nil {
		return shares
	}
	for _, n := range t.cluster.Nodes {
		if seconds, answered := shares[n.Addr]; answered {
			delete(shares, n.Addr)
			shares[n.Name] = seconds
		}
	}
	return shares
}

// BusiestShare is the part of all answers that came from whichever node was the busiest in their second.
func (r *Result) BusiestShare() float64 {
	var busiest, all int64
	for second := range r.Report.Seconds {
		var most int64
		for name := range r.Shares {
			answers := r.shareOf(name, second).Answers
			most, all = max(most, answers), all+answers
		}
		busiest += most
	}
	return ratio(busiest, all)
}

func (r *Result) shareOf(name string, second int) backend.Share {
	if shares := r.Shares[name]; second < len(shares) {
		return shares[second]
	}
	return backend.Share{}
}

// WriteSeconds writes a line for each second of a backend's run. It shows whether a bad second was one node's, and whether that was short of CPU.
func (r *Result) WriteSeconds(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	names := slices.Sorted(maps.Keys(r.Shares))
	fmt.Fprint(table, "second\tw p50\tw p99\tmoved\t")
	for _, name := range names {
		fmt.Fprintf(table, "%s: share\tcores\tslowest\t", name)
	}
	fmt.Fprintln(table)
	for i, second := range r.Report.Seconds[:min(len(r.Report.Seconds), len(r.Servers.Seconds))] {
		var answers, moved int64
		for _, name := range names {
			answers, moved = answers+r.shareOf(name, i).Answers, moved+r.shareOf(name, i).Moved
		}
		fmt.Fprintf(table, "%d\t%.1f\t%.1f\t%d\t", i, float64(second.Writes.P(50)), float64(second.Writes.P(99)), moved)
		for _, name := range names {
			share := r.shareOf(name, i)
			fmt.Fprintf(table, "%.0f%%\t%.1f\t%d\t", 100*ratio(share.Answers, answers), r.Servers.Seconds[i].CPUOf[name].Seconds(), share.Slowest/time.Millisecond)
		}
		fmt.Fprintln(table)
	}
}
