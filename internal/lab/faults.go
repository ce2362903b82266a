package lab

import (
	"errors"
	"slices"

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
