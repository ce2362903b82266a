package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/harrowgate/tappet/internal/core/placement"
)

const unknown = "unknown"

// Print writes the status for people. It ends with what matters most, as that is what stays on the screen.
func (s *Status) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	s.printGroups(table)
	fmt.Fprintln(table)
	s.printNodes(table)
	table.Flush()

	fmt.Fprintln(out)
	s.printNodeProblems(out)
	s.printScrubbing(out)
	for _, r := range s.Repairs {
		fmt.Fprintln(out, r.Text)
	}
	if s.Archive != nil {
		fmt.Fprintln(out, s.Archive)
	}
	if s.Standby != nil {
		fmt.Fprintln(out, s.Standby)
	}
	s.printGroupProblems(out)
	fmt.Fprint(out, s.upgradeNote())
	up := count(s.Nodes, func(n NodeStatus) bool { return n.Up })
	serving := fmt.Sprint(count(s.Groups, func(g GroupStatus) bool { return g.Serves() && !g.Closed && g.ID != placement.Meta }))
	if slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return g.Unknown && g.ID != placement.Meta }) {
		serving = "at least " + serving
	}
	fmt.Fprintf(out, "Cluster %s, map version %d: %d of %d nodes are up, and %s of %d groups serve.\n",
		s.Cluster, s.Version, up, len(s.Nodes), serving, len(s.Groups)-1)
}

func (s *Status) printGroups(table io.Writer) {
	name := map[placement.NodeID]string{}
	for _, n := range s.Nodes {
		name[n.ID] = n.Name
	}
	names := func(ids ...placement.NodeID) string {
		var list []string
		for _, id := range ids {
			list = append(list, cmp.Or(name[id], fmt.Sprint("#", id)))
		}
		return strings.Join(list, ",")
	}
	fmt.Fprintln(table, "GROUP\tSLOTS\tLEADER\tTERM\tLIVE\tSPARE\tLAG\tKEYS\tOPS/S\tMEMBERS")
	for _, g := range s.Groups {
		leader, term, members := "none", unknown, names(g.Members...)
		if g.Led() || g.Unknown {
			leader = names(g.Leader)
		}
		if g.Term > 0 {
			term = fmt.Sprint(g.Term)
		}
		if g.Moving {
			members = cmp.Or(names(g.Voters...), unknown) + " -> " + members
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", g.ID, g.slots(), leader, term,
			g.live(), g.spare(), figure(g.Lag), figure(g.Keys), figure(g.Load.Figure()), members)
	}
}

func (g *GroupStatus) slots() string {
	if g.ID == placement.Meta {
		return "(map)"
	}
	return cmp.Or(g.Slots, "(none)")
}

// live counts the voters that answer the leader or, if there is none, that answered us.
func (g *GroupStatus) live() string {
	switch {
	case g.Led():
		return fmt.Sprint(g.Live, "/", len(g.Voters))
	case g.Unknown, g.Moving: // the map does not say who votes during a move
		return unknown
	}
	return fmt.Sprint(len(g.Holders), "/", len(g.Members))
}

func (g *GroupStatus) spare() string {
	switch {
	case g.Unknown:
		return unknown
	case !g.Commits:
		return "stopped"
	}
	return fmt.Sprint(g.Spare)
}

func (s *Status) printNodes(table io.Writer) {
	fmt.Fprintln(table, "NODE\tADDRESS\tZONE\tCELL\tSTATE\tREPLICAS\tLEADS\tLAG\tMB\tOPS/S\tRELEASE")
	for _, n := range s.Nodes {
		state, megabytes := "down", unknown
		if n.Up {
			state = "up"
		}
		if n.Dead {
			state += ",dead"
		}
		if n.State == placement.Leaving {
			state += ",leaving"
		}
		if n.Bytes != nil {
			megabytes = fmt.Sprintf("%.1f", float64(*n.Bytes)/1e6)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n",
			n.Name, n.Client, cmp.Or(n.Zone, "-"), n.Cell, state, n.Replicas, n.Leads, figure(n.Lag), megabytes, figure(n.Load.Figure()), cmp.Or(n.Release, unknown))
	}
}

func figure[T any](value *T) string {
	if value == nil {
		return unknown
	}
	return fmt.Sprint(*value)
}

func (s *Status) printNodeProblems(out io.Writer) {
	lackedBy, stoppedHeld := map[placement.NodeID]int{}, map[placement.NodeID]int{} // in groups
	for _, g := range s.Groups {
		for _, id := range g.Lacks {
			lackedBy[id]++
		}
		if !g.Commits && !g.Unknown {
			for _, id := range g.Holders {
				stoppedHeld[id]++
			}
		}
	}
	for _, n := range s.Nodes {
		if n.Error != "" {
			fmt.Fprintf(out, "%s: %s\n", n.Name, n.Error)
		}
		if n.Up && lackedBy[n.ID] > 0 {
			fmt.Fprintf(out, "%s is up, but %d groups cannot count on it: it is behind, out of touch, or has a full or stalled disk.\n", n.Name, lackedBy[n.ID])
		}
		if stoppedHeld[n.ID] > 0 {
			fmt.Fprintf(out, "%s holds data of %d stopped groups: keep its directory.\n", n.Name, stoppedHeld[n.ID])
		}
		for _, reason := range slices.Sorted(maps.Keys(n.Waiting)) {
			fmt.Fprintf(out, "%s waits, in %d groups, %s\n", n.Name, len(n.Waiting[reason]), reason)
		}
	}
}

func (s *Status) printGroupProblems(out io.Writer) {
	say := func(format string, groups int) {
		if groups > 0 {
			fmt.Fprintf(out, format+"\n", groups)
		}
	}
	if merging := count(s.Groups, func(g GroupStatus) bool { return g.State == placement.Merging }); merging > 0 {
		say("%d idle groups are being merged into others.", merging)
	} else if s.Splitting.Slots > 0 {
		fmt.Fprintf(out, "The cluster is splitting into %d groups: %v.\n", len(s.Groups)-1, s.Splitting)
	}
	say("%d groups have yet to finish moving.", s.Unsettled)
	say("The loss of one zone would stop %d groups. It takes three zones or more, of nearly equal size, to outlive one.", s.Exposed())
	say("One more failure would stop %d groups.",
		count(s.Groups, func(g GroupStatus) bool { return g.Commits && g.AtRisk() }))
	say("It is unknown whether %d groups can commit, because their leaders could not be asked.",
		count(s.Groups, func(g GroupStatus) bool { return g.Unknown }))
	say("%d groups cannot commit.",
		count(s.Groups, func(g GroupStatus) bool { return !g.Commits && !g.Unknown && g.Needed() }))
	say("%d groups refuse writes that add data, as their leaders are at --memory-bytes.",
		count(s.Groups, func(g GroupStatus) bool { return g.OutOfMemory }))
	say("%d groups refuse writes that have tokens. Check the nodes' and the clients' clocks; if those were ahead, this ends by itself.",
		count(s.Groups, func(g GroupStatus) bool { return g.RefusesTokens }))
	say("%d groups refuse commands that need the time, as the clocks of their nodes disagree. Set those right, or start the node that is down.",
		count(s.Groups, func(g GroupStatus) bool { return g.DisputesTime }))
	say("%d groups cannot serve some keys, which they have lent or are handing to a group that does not answer. See to the nodes that are down, and the links between the rest.",
		count(s.Groups, func(g GroupStatus) bool { return g.KeysStuck }))
	if slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return g.ControllerStuck }) {
		fmt.Fprintln(out, "The controller has stopped, so no node can join, leave or be repaired. Restart the leader of group 0.")
	}
	say("The cluster is being restored, and %d groups are closed. If 'tappet restore' or 'tappet recover --backup' has stopped, run it again.", s.Restoring())
}
