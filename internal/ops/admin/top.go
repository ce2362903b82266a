package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/traffic"
)

// Top is what has kept a cluster busy in the last few seconds.
type Top struct {
	traffic.Report
	Nodes  int      `json:"nodes"`
	Silent []string `json:"silent,omitempty"` // These nodes did not answer, so their requests are left out.
}

// Top asks the node at addr about the cluster, and then every node about its requests.
func (a Admin) Top(ctx context.Context, addr string) (*Top, error) {
	o, err := a.Overview(ctx, addr)
	if err != nil {
		return nil, err
	}
	reports, errs := make([]traffic.Report, len(o.Nodes)), make([]error, len(o.Nodes))
	a.Timeout = detailTimeout
	_ = each(len(o.Nodes), func(i int) error {
		errs[i] = a.Call(ctx, o.Nodes[i].Client, "top", cluster.Addressee{Cluster: o.Cluster, Node: o.Nodes[i].ID}, &reports[i])
		return nil
	})
	top := &Top{Report: traffic.Merge(reports...), Nodes: len(o.Nodes)}
	for i, err := range errs {
		if err != nil {
			top.Silent = append(top.Silent, o.Nodes[i].Name)
		}
	}
	if len(top.Silent) == top.Nodes {
		return nil, errs[0]
	}
	return top, ctx.Err()
}

// Print writes up to so many rows of each list, for people.
func (t *Top) Print(out io.Writer, rows int) {
	fmt.Fprintf(out, "%s commands a second on %d nodes, from samples of the last 5 s.\n", traffic.FormatRate(t.PerSecond), t.Nodes-len(t.Silent))
	if len(t.Silent) > 0 {
		fmt.Fprintf(out, "This leaves out %s, which did not answer.\n", strings.Join(t.Silent, ", "))
	}
	printList(out, t.Tags, rows, "HOTTEST TAGS\tOPS/S\tSHARE\tHOTTEST KEY\tOPS/S", "No tag or key stands out.", func(tag traffic.HotTag) []string {
		key := []string{"-", "-"}
		if tag.Key != "" {
			key = []string{tag.Key, traffic.FormatRate(tag.KeyPerSecond)}
		}
		return append([]string{tag.Tag, traffic.FormatRate(tag.PerSecond), percent(tag.PerSecond / t.PerSecond)}, key...)
	})
	printList(out, t.Clients, rows, "BUSIEST CLIENTS\tOPS/S\tWORK\tBUSIEST CONNECTION\tVIA", "No client stands out.", func(c traffic.BusyClient) []string {
		return []string{describeClient(c.Client), traffic.FormatRate(c.PerSecond), percent(c.Load / t.Load), c.Addr, cmp.Or(c.Via, "-")}
	})
	none := fmt.Sprintf("No command was seen to run for %v or more.", traffic.SlowMin)
	printList(out, t.Commands, rows, "SLOWEST COMMANDS\tOPS/S\tMEAN\tLONGEST\tITS KEY\tITS CLIENT", none, func(s traffic.Slow) []string {
		mean := time.Duration(s.Load / s.PerSecond * float64(time.Second))
		return []string{s.Name, traffic.FormatRate(s.PerSecond), millis(mean), millis(s.Longest), cmp.Or(s.Key, "-"), describeClient(s.Client)}
	})
	none = fmt.Sprintf("No key takes %s or more.", humanize.IBytes(kv.ListedBytesMin))
	printList(out, t.Largest, rows, "LARGEST KEYS\tTYPE\tSIZE", none, func(k traffic.LargeKey) []string {
		return []string{k.Key, k.Type, humanize.IBytes(uint64(k.Bytes))}
	})
	if len(t.Spanning) > 0 {
		printList(out, t.Spanning, rows, "PREFIXES USED ACROSS SLOTS\tOPS/S", "", func(p traffic.SpanningPrefix) []string {
			return []string{p.Prefix, traffic.FormatRate(p.PerSecond)}
		})
		fmt.Fprintln(out, "Such requests are slow. Give keys that are used together one {tag}, or put a job queue in a numbered database, with a URL that ends in /1.")
	}
}

func printList[R any](out io.Writer, list []R, rows int, header, none string, cells func(R) []string) {
	if fmt.Fprintln(out); len(list) == 0 {
		fmt.Fprintln(out, none)
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range list[:min(len(list), rows)] {
		fmt.Fprintln(table, strings.Join(cells(row), "\t"))
	}
	table.Flush()
}

func describeClient(c traffic.Client) string {
	return strings.TrimSpace(fmt.Sprintf("%s %s@%s", c.Name, c.User, c.Host))
}

func percent(part float64) string {
	if part < 0.005 {
		return "<1%"
	}
	return fmt.Sprintf("%.0f%%", 100*part)
}

func millis(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
