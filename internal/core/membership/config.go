// Package membership says who belongs to a group, what a majority of them is,
// and which change takes the group one step towards where it should be.
// It is rules M1 and M2 of spec/README.md.
package membership

import (
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// An ID is a Raft id: a node in the low 16 bits, and a generation above them.
// It names one directory's replica for life. Two IDs on one node are as unrelated
// as any two members: the directory of either may turn up again.
type ID uint64

const nodeBits = 16

// Founder returns the ID that the node has in a group's first configuration.
func Founder(node placement.NodeID) ID { return ID(node) }

// NewID returns an ID for an empty replica. It is never a founder's.
func NewID(node placement.NodeID, random uint64) ID {
	return ID(random<<(nodeBits+1)>>1 | 1<<nodeBits | uint64(node))
}

// Node returns the node on which the replica lives.
func (id ID) Node() placement.NodeID { return placement.NodeID(id) }

func (id ID) String() string { return fmt.Sprintf("%d.%x", id.Node(), uint64(id>>nodeBits)) }

// Nodes returns the nodes of the IDs, each once and in order.
func Nodes(ids []ID) (nodes []placement.NodeID) {
	for _, id := range ids {
		nodes = append(nodes, id.Node())
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// A Target is where the cluster's map wanted a group, as of one epoch.
type Target struct {
	Epoch uint64
	Nodes []placement.NodeID // ascending
}

// Has reports whether the group should have a replica on the node.
func (t Target) Has(node placement.NodeID) bool { return slices.Contains(t.Nodes, node) }

// A Config lists a group's members, as of one entry of its log. It is immutable.
type Config struct {
	Term, Index uint64 // of the entry that made it

	Voters   []ID
	Outgoing []ID // the voters before a change, while both sets must agree
	Learners []ID
	// Former is the Outgoing of the configuration before. Replicas that have not heard
	// that this one is committed still need them; whoever holds the next one has heard.
	Former []ID
	Target Target // the newest that any change has served
	// Generations is what the leader that made the change had heard.
	Generations Generations
}

// Joint reports whether two sets of voters must agree.
func (c *Config) Joint() bool { return len(c.Outgoing) > 0 }

// Changing reports whether the group may need its old voters as well as its new ones.
func (c *Config) Changing() bool { return c.Joint() || len(c.Former) > 0 }

// Arrived reports whether the group is at its target, and will not need any
// other node again unless a later epoch asks for it.
func (c *Config) Arrived() bool {
	return !c.Changing() && slices.Equal(Nodes(c.Voters), c.Target.Nodes)
}

// Votes reports whether the ID is a voter.
func (c *Config) Votes(id ID) bool {
	return slices.Contains(c.Voters, id) || slices.Contains(c.Outgoing, id)
}

// Has reports whether the ID is a voter or a learner.
func (c *Config) Has(id ID) bool { return c.Votes(id) || slices.Contains(c.Learners, id) }

// Needs reports whether any replica may still count on the ID.
func (c *Config) Needs(id ID) bool { return c.Has(id) || slices.Contains(c.Former, id) }

// NeedsNode reports whether it Needs any ID on the node.
func (c *Config) NeedsNode(node placement.NodeID) bool {
	return on(node, slices.Concat(c.Members(), c.Former)) != 0
}

// Members returns the voters and learners, each once and in order.
func (c *Config) Members() []ID {
	all := slices.Concat(c.Voters, c.Outgoing, c.Learners)
	slices.Sort(all)
	return slices.Compact(all)
}

// Agreed returns the highest value on which every set of voters agrees, given each set's own.
func (c *Config) Agreed(of func(voters []ID) uint64) uint64 {
	if c.Joint() {
		return min(of(c.Voters), of(c.Outgoing))
	}
	return of(c.Voters)
}

// Reached returns the highest value that a majority of each set of voters has reached.
func (c *Config) Reached(value func(ID) uint64) uint64 {
	return c.Agreed(func(voters []ID) uint64 { return ReachedBy(Majority(len(voters)), voters, value) })
}

// Majority is the least that is more than half of n.
func Majority(n int) int { return n/2 + 1 }

// ReachedBy returns the highest value that n of the voters have reached, or 0 if there are fewer.
func ReachedBy(n int, voters []ID, value func(ID) uint64) uint64 {
	if n > len(voters) {
		return 0
	}
	values := make([]uint64, 0, 8)
	for _, id := range voters {
		values = append(values, value(id))
	}
	slices.Sort(values)
	return values[len(values)-n]
}

// Append appends the encoding of c to b.
func (c *Config) Append(b []byte) []byte {
	b = wire.AppendUints(b, c.Term, c.Index)
	for _, ids := range [][]ID{c.Voters, c.Outgoing, c.Learners, c.Former} {
		b = appendList(b, ids)
	}
	return wire.AppendUints(c.Generations.Append(c.Target.Append(b)), 0) // older disks have a flag here
}

// DecodeConfig is the inverse of Config.Append.
func DecodeConfig(d *wire.Decoder) Config {
	c := Config{
		d.Uint(), d.Uint(), decodeList[ID](d), decodeList[ID](d), decodeList[ID](d), decodeList[ID](d),
		DecodeTarget(d), DecodeGenerations(d),
	}
	d.Bool()
	return c
}

// Append appends the encoding of t to b.
func (t Target) Append(b []byte) []byte { return appendList(wire.AppendUints(b, t.Epoch), t.Nodes) }

// DecodeTarget is the inverse of Target.Append.
func DecodeTarget(d *wire.Decoder) Target { return Target{d.Uint(), decodeList[placement.NodeID](d)} }

func appendList[T ID | placement.NodeID](b []byte, list []T) []byte {
	b = wire.AppendUints(b, uint64(len(list)))
	for _, item := range list {
		b = wire.AppendUints(b, uint64(item))
	}
	return b
}

func decodeList[T ID | placement.NodeID](d *wire.Decoder) (list []T) {
	for range d.Count() {
		list = append(list, T(d.Uint()))
	}
	return list
}
