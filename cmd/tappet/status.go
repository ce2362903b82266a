package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/pause"
)

func init() {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status [ADDRESS]",
		Short: "Show the nodes and groups, with leaders and lag",
		Long: `Shows the cluster of the node with this client address (default 127.0.0.1:7001).
Group 0 holds the cluster's map, and no keys. LIVE counts the voters that answer.
SPARE is how many more nodes the group could lose, of those that also keep up and can
store. Lag is in log entries.

The exit status is 0 only if every group can take a write.`,
		Args: needs(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := lookAt(cmd.Context(), append(args, "127.0.0.1:7001")[0])
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(os.Stdout).Encode(s)
			} else {
				printStatus(os.Stdout, s)
			}
			if err == nil && !s.Serves() {
				err = exitError{status: 1}
			}
			return err
		},
	}
	// JSON is for programs, so turn it on in scripts; it is off because people read the default. No gain was measured. See
	// journal/watching.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	root.AddCommand(cmd)
}

// lookAt waits out a change of leader, as a write would.
func lookAt(ctx context.Context, addr string) (*admin.Status, error) {
	const patience, interval = time.Second, 200 * time.Millisecond
	for start := time.Now(); ; {
		s, err := operator().Status(ctx, addr)
		if err != nil || s.Serves() || time.Since(start) > patience || !pause.For(ctx, interval) {
			return s, err
		}
	}
}

// printStatus ends with what matters most, as that is what stays on the screen.
func printStatus(out io.Writer, s *admin.Status) {
	name := map[placement.NodeID]string{}
	for _, n := range s.Nodes {
		name[n.ID] = n.Name
	}
	names := func(ids []placement.NodeID) string {
		var list []string
		for _, id := range ids {
			list = append(list, cmp.Or(name[id], fmt.Sprint("#", id)))
		}
		return strings.Join(list, ",")
	}
	var up, serving, stopped, atRisk, outOfMemory, refusingTokens int
	lacked := map[placement.NodeID]int{} // by how many groups

	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tSLOTS\tLEADER\tTERM\tLIVE\tSPARE\tLAG\tKEYS\tOPS/S\tMEMBERS")
	for _, g := range s.Groups {
		members := names(g.Members)
		if g.Moving {
			members = names(g.Voters) + " -> " + members
		}
		spare := fmt.Sprint(g.Spare)
		switch {
		case !g.Commits:
			spare, stopped = "stopped", stopped+1
		case g.AtRisk():
			atRisk++
		}
		if g.OutOfMemory {
			outOfMemory++
		}
		if g.RefusesTokens {
			refusingTokens++
		}
		if g.Serves() && g.ID != placement.Meta {
			serving++
		}
		for _, id := range g.Lacks {
			lacked[id]++
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d/%d\t%s\t%d\t%d\t%d\t%s\n", g.ID, cmp.Or(g.Slots, "(map)"), cmp.Or(name[g.Leader], "none"),
			g.Term, g.Live, cmp.Or(len(g.Voters), len(g.Members)), spare, g.Lag, g.Keys, g.Load, members)
	}
	fmt.Fprintln(table, "\nNODE\tADDRESS\tZONE\tCELL\tSTATE\tREPLICAS\tLEADS\tLAG\tMB\tOPS/S")
	for _, n := range s.Nodes {
		state := "down"
		if n.Up {
			state, up = "up", up+1
		}
		if n.State == placement.Leaving {
			state += ",leaving"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%d\t%d\t%d\t%.1f\t%d\n",
			n.Name, n.Client, cmp.Or(n.Zone, "-"), n.Cell, state, n.Replicas, n.Leads, n.Lag, float64(n.Bytes)/1e6, n.Load)
	}
	table.Flush()

	fmt.Fprintln(out)
	for _, n := range s.Nodes {
		if n.Error != "" {
			fmt.Fprintf(out, "%s: %s\n", n.Name, n.Error)
		}
		if n.Up && lacked[n.ID] > 0 {
			fmt.Fprintf(out, "%s is up, but %d groups cannot count on it: it is behind, out of touch, or has a full or stalled disk.\n", n.Name, lacked[n.ID])
		}
		for _, reason := range slices.Sorted(maps.Keys(n.Waiting)) {
			fmt.Fprintf(out, "%s waits, in %d groups, %s\n", n.Name, len(n.Waiting[reason]), reason)
		}
	}
	if s.Unsettled > 0 {
		fmt.Fprintf(out, "%d groups have yet to finish moving.\n", s.Unsettled)
	}
	if n := s.Exposed(); n > 0 {
		fmt.Fprintf(out, "The loss of one zone would stop %d groups. It takes three zones or more, of nearly equal size, to outlive one.\n", n)
	}
	if atRisk > 0 {
		fmt.Fprintf(out, "One more failure would stop %d groups.\n", atRisk)
	}
	if stopped > 0 {
		fmt.Fprintf(out, "%d groups cannot commit.\n", stopped)
	}
	if outOfMemory > 0 {
		fmt.Fprintf(out, "%d groups refuse writes that add data, as their leaders are at --memory-bytes.\n", outOfMemory)
	}
	if refusingTokens > 0 {
		fmt.Fprintf(out, "%d groups refuse writes that have tokens. Check the nodes' and the clients' clocks; if those were ahead, this ends by itself.\n", refusingTokens)
	}
	if n := s.Restoring(); n > 0 {
		fmt.Fprintf(out, "The cluster is being restored, and %d groups are closed. If 'tappet restore' has stopped, run it again.\n", n)
	}
	fmt.Fprintf(out, "Cluster %s, map version %d: %d of %d nodes are up, and %d of %d groups serve.\n",
		s.Cluster, s.Version, up, len(s.Nodes), serving, len(s.Groups)-1)
}
