package lab

import (
	"errors"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/lab/fault"
)

// Bench, torture and the tests all harm a node in the same few ways. From outside there are Kill, Stop,
// Pause, Reboot and Wipe. What a node does to its own network, disk and clock is listed in fault.Conditions.

// FaultsFile is where the process is told which faults to suffer.
func (p *Process) FaultsFile() string { return p.Dir + ".faults" }

// AcceptFaults has the node obey its faults file from its next start. It can serve as Config.Prepare.
func (n *Node) AcceptFaults() { n.Argv = append(n.Argv, "--unsafe-faults", n.FaultsFile()) }

// Suffer replaces the faults of a process that accepts them, so the zero value heals it. It notices within 10 ms.
func (p *Process) Suffer(c fault.Conditions) error {
	c.Serial = fault.LastSerial(p.FaultsFile()) + 1
	return fault.Impose(p.FaultsFile(), c)
}

// Felt reports whether the process has had the symptom since its faults were last replaced.
func (p *Process) Felt(symptom fault.Symptom) bool {
	return fault.Felt(p.FaultsFile(), symptom, fault.LastSerial(p.FaultsFile()))
}

// Sites are the zones of nodes that stand in three places, in the order in which nodes are given to them. Five nodes make 2+2+1.
const Sites = "abc"

// siteTrips are the round trips between those sites.
var siteTrips = [len(Sites)][len(Sites)]time.Duration{
	{0, 10 * time.Millisecond, 30 * time.Millisecond},
	{10 * time.Millisecond, 0, 20 * time.Millisecond},
	{30 * time.Millisecond, 20 * time.Millisecond, 0},
}

// Distances returns the fault.Conditions.Distances of one of the nodes, if they are dealt out to the Sites in turn.
func Distances(from *Node, nodes []*Node) map[string]time.Duration {
	distances, site := map[string]time.Duration{}, slices.Index(nodes, from)
	if site < 0 {
		return nil
	}
	for i, to := range nodes {
		distances[to.Peer] = siteTrips[site%len(Sites)][i%len(Sites)] / 2
	}
	return distances
}

// Cut stops what some nodes send to some of their peers. It replaces any other faults of the senders.
func Cut(from, to []*Node) error {
	var conditions fault.Conditions
	for _, n := range to {
		conditions.Cut = append(conditions.Cut, n.Peer)
	}
	var errs []error
	for _, n := range from {
		errs = append(errs, n.Suffer(conditions))
	}
	return errors.Join(errs...)
}

// Isolate cuts a node off from its peers in both directions. Clients still reach it.
func (c *Cluster) Isolate(victim *Node) error {
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == victim })
	return errors.Join(Cut(others, []*Node{victim}), Cut([]*Node{victim}, others))
}
