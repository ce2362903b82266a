package monitor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	namesMax      = 6 // in one sentence
	slowMillis    = 50
	lagEntriesMax = 1000
)

// A problem is a sentence or two: what is wrong, and what it means or what to do.
type problem struct {
	Health health // stopped if clients suffer now; whole if it is only worth knowing
	Text   string
}

// problems says what is wrong, worst first. It never has more than a few, however large the cluster.
func problems(s *Sample, c *census, now point) (all []problem) {
	say := func(h health, format string, args ...any) {
		all = append(all, problem{h, fmt.Sprintf(format, args...)})
	}
	if s.Self == 0 {
		say(stopped, "This node serves no data yet: %v.", s.Unready)
		return all
	}

	halted := c.groups(func(g group.Condition) bool { return !g.Commits })
	mapHalted := len(halted) > 0 && halted[0] == placement.Meta
	if mapHalted {
		halted = halted[1:]
	}
	if len(c.groups(func(g group.Condition) bool { return g.Restoring })) > 0 {
		say(stopped, "The cluster is being restored, and serves once 'tappet restore' has finished. If that or 'tappet recover --backup' has stopped, run it again.")
	}
	if len(halted) > 0 {
		say(stopped, "%s cannot commit, for lack of a leader or of a majority that can store. An election takes a few seconds; past that, see to the nodes that are down or ailing.",
			several("Group", halted))
	}
	if full := c.groups(func(g group.Condition) bool { return g.OutOfMemory }); len(full) > 0 {
		say(stopped, "%s %s writes that add data, for lack of memory.", several("Group", full), plural(len(full), "refuses", "refuse"))
	}
	if refusing := c.groups(func(g group.Condition) bool { return g.RefusesTokens }); len(refusing) > 0 {
		say(stopped, "%s %s writes that have tokens. Check the nodes' and the clients' clocks; if those were ahead, this ends by itself.",
			several("Group", refusing), plural(len(refusing), "refuses", "refuse"))
	}
	if disputing := c.groups(func(g group.Condition) bool { return g.DisputesTime }); len(disputing) > 0 {
		say(stopped, "%s %s commands that need the time, as the nodes' clocks disagree. Set those right, or start the node that is down.",
			several("Group", disputing), plural(len(disputing), "refuses", "refuse"))
	}
	if stuck := c.groups(func(g group.Condition) bool { return g.KeysStuck }); len(stuck) > 0 {
		say(stopped, "%s cannot serve some keys, which are lent or being handed to a group that does not answer. See to the nodes that are down, and the links between the rest.",
			several("Group", stuck))
	}
	if len(c.groups(func(g group.Condition) bool { return g.ControllerStuck })) > 0 {
		say(stopped, "The controller has stopped, so no node can join, leave or be repaired. Restart the leader of group 0.")
	}
	if names := s.Unreachable; len(names) > 0 {
		say(stopped, "%s %s up, but this node cannot reach the address given to clients. Check --advertise and the firewall, or stop %s.",
			several("Node", names), plural(len(names), "is", "are"), plural(len(names), "it", "them"))
	}
	if 2*len(c.down) > len(c.nodes) {
		say(stopped, "This node hears from only %d of %d. It may be the one that is cut off: compare another node's page.", len(c.nodes)-len(c.down), len(c.nodes))
	}
	if now.failed > 0 {
		say(stopped, "This node is failing %s requests a second.", figure(now.failed))
	}
	if used, limit := s.Node.Bytes, s.MemoryBytesMax; limit > 0 && used >= limit {
		say(stopped, "This node is at its memory limit, and refuses writes that add data. Delete keys, add nodes or raise --memory-bytes.")
	} else if limit > 0 && used >= limit/10*9 {
		say(degraded, "This node has used %d%% of its memory limit. At 100%% it will refuse writes that add data.", 100*used/limit)
	}
	if disk := s.Node.Disk; disk.Full() || s.Node.DiskFull {
		say(stopped, "This node's disk is full. Make room, and it goes on by itself.")
	} else if disk.FreeBytes < disk.SizeBytes/10 {
		say(degraded, "This node's disk has only %s free.", humanize.Bytes(uint64(disk.FreeBytes)))
	}
	if odd := s.diverged(); len(odd) > 0 {
		say(stopped, "In %s, this node holds other data than another replica. 'tappet status' says what to do.", several("group", odd))
	}

	if n := len(s.Scrub.Damaged); n > 0 {
		say(degraded, "This node is replacing %d damaged %s from memory. Do not stop it yet.", n, plural(n, "file", "files"))
	} else if n := s.Scrub.Found; n > 0 {
		say(whole, "This node has replaced %d damaged %s. Check its drive.", n, plural(n, "file", "files"))
	}
	if brink := c.groups(func(g group.Condition) bool { return g.Commits && g.AtRisk() }); len(brink) > 0 {
		say(degraded, "One more failure would stop %s.", several("group", brink))
	}
	if len(c.down) > 0 {
		text := fmt.Sprintf("%s %s down.", several("Node", c.down), plural(len(c.down), "is", "are"))
		if len(c.groups(group.Condition.Serves)) == len(c.Groups) {
			text += " Every group still serves."
		}
		say(degraded, "%s Restart what is down or, if it is gone for good, run 'tappet node remove'.", text)
	}
	told := map[placement.Stage]bool{placement.Pending: true, placement.RepairOff: true}
	for _, r := range c.Repairs {
		if !told[r.Stage] { // One node stands for all that are at its stage.
			say(degraded, "%s", r.Text)
		}
		told[r.Stage] = true
	}
	if n := len(c.ailing); n > 0 {
		say(degraded, "%s %s ailing: up, but behind, out of touch, or with a full or stalled disk. Groups cannot count on %s.",
			several("Node", c.ailing), plural(n, "is", "are"), plural(n, "it", "them"))
	}
	if mapHalted {
		say(degraded, "The group that holds the cluster's map cannot commit, so nodes cannot join or leave.")
	}
	if archive := s.Cluster.Archive; archive != nil && archive.Lags() {
		say(degraded, "%v", archive)
	}
	if pair := s.Cluster.Standby; pair != nil && pair.Lapsed {
		say(stopped, "%v", pair)
	} else if pair != nil && pair.Lags() {
		say(degraded, "%v", pair)
	}
	if s.Node.Unfit != "" {
		say(degraded, "This node avoids leading, because %s.", s.Node.Unfit)
	}
	waiting, lagging := map[string][]placement.GroupID{}, []placement.GroupID{}
	for _, r := range s.Node.Groups {
		if r.Waiting != "" {
			waiting[r.Waiting] = append(waiting[r.Waiting], r.Group)
		}
		if liveLag(&r) > lagEntriesMax {
			lagging = append(lagging, r.Group)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(waiting)) {
		say(degraded, "In %s, this node waits %s.", several("group", waiting[reason]), reason)
	}
	if len(lagging) > 0 {
		say(degraded, "In %s, a follower is over %d entries behind this node.", several("group", lagging), lagEntriesMax)
	}
	if now.writeP99 > slowMillis {
		say(degraded, "Writes are slow on this node: one in a hundred waits over %s ms. Look at its disk, CPU and network.", figure(now.writeP99))
	}
	if n := s.Cluster.Unsettled; n > 0 {
		say(whole, "%s %s moving between nodes, and %s meanwhile.", figure(float64(n)), plural(n, "group is", "groups are"), plural(n, "serves", "serve"))
	}
	if slices.ContainsFunc(c.Groups, func(g cluster.GroupOverview) bool { return g.State == placement.Merging }) {
		say(whole, "Idle groups are being merged into others, and serve meanwhile.")
	} else if s.Cluster.Splitting.Slots > 0 {
		say(whole, "The cluster is splitting into %d groups, and serves meanwhile: %v.", len(c.Groups)-1, s.Cluster.Splitting)
	}
	return all
}

func (s *Sample) diverged() (groups []placement.GroupID) {
	for _, r := range s.Node.Groups {
		if r.Compared.Verdict.Differs() {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

// several names a few things, and counts the rest: "Groups 1, 2, 3, 4, 5, 6 and 54 more".
func several[T any](noun string, things []T) string {
	var names []string
	for _, thing := range things[:min(len(things), namesMax)] {
		names = append(names, fmt.Sprint(thing))
	}
	if more := len(things) - namesMax; more > 0 {
		names = append(names, figure(float64(more))+" more")
	}
	last := len(names) - 1
	if last == 0 {
		return noun + " " + names[0]
	}
	return noun + "s " + strings.Join(names[:last], ", ") + " and " + names[last]
}

func plural(n int, one, many string) string {
	if n == 1 {
		return one
	}
	return many
}
