package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harrowgate/tappet/internal/base/phases"
)

// phases returns each node's account of where its time has gone, if the target is Tappet.
func (t *Target) phases(ctx context.Context) map[string][]phases.Table {
	return askForJSON[[]phases.Table](ctx, t.nodes, "phases")
}

// askForJSON returns, by address, what the nodes answer to one of Tappet's own verbs.
func askForJSON[T any](ctx context.Context, n nodes, verb string) map[string]T {
	answers := map[string]T{}
	for addr, text := range n.ask(ctx, "TAPPET", verb) {
		var answer T
		if json.Unmarshal([]byte(text), &answer) == nil {
			answers[addr] = answer
		}
	}
	return answers
}

// phasesBetween adds up what the nodes have recorded between two readings. It leaves out any that has restarted meanwhile.
func phasesBetween(before, after map[string][]phases.Table) (sums []phases.Table) {
	for addr, tables := range after {
		if len(before[addr]) != len(tables) {
			continue
		}
		for i, table := range tables {
			if i == len(sums) {
				sums = append(sums, phases.Table{})
			}
			if earlier := before[addr][i]; earlier.Between(0, 1).Count <= table.Between(0, 1).Count {
				sums[i].Add(table, 1)
				sums[i].Add(earlier, -1)
			}
		}
	}
	return sums
}

// WritePhases writes where the servers' time went: in requests, in the turns of their engines, and in syncing their logs.
func (r *Result) WritePhases(out io.Writer) {
	ranks := []struct {
		name     string
		from, to float64
	}{{"mean", 0, 1}, {"typical", 0.4, 0.6}, {"slowest 1%", 0.99, 1}, {"slowest 0.1%", 0.999, 1}}
	for _, t := range r.Servers.Phases {
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
		fmt.Fprintf(table, "µs of a %s\t%s\t\n", t.Of, strings.ReplaceAll(strings.Join(t.Phases, "\t"), "_", " "))
		for _, rank := range ranks {
			sum := t.Between(rank.from, rank.to)
			fmt.Fprintf(table, "%s\t", rank.name)
			for phase := range t.Phases {
				fmt.Fprintf(table, "%d\t", sum.Mean(phase)/time.Microsecond)
			}
			fmt.Fprintln(table)
		}
		table.Flush()
		fmt.Fprintln(out)
	}
}
