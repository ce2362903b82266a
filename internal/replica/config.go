package replica

import (
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// An ID is a Raft id: a node in the low 16 bits and a generation above them.
// It stands for one unbroken memory. A replica that may have forgotten a
// promise takes a new generation, and the old ID is then just a crashed member.
type ID uint64

const nodeBits = 16

func newID(node placement.NodeID, generation uint64) ID {
	return ID(generation<<nodeBits | uint64(node))
}

// Node returns the node on which the replica lives.
func (id ID) Node() placement.NodeID { return placement.NodeID(id) }

func (id ID) String() string { return fmt.Sprintf("%d.%x", id.Node(), uint64(id>>nodeBits)) }

// A Position names one entry of a group's log.
type Position struct{ Term, Index uint64 }

// behind reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) behind(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// A Config lists a group's members. It is immutable.
type Config struct {
	Voters   []ID
	Outgoing []ID // the voters before a change, while both sets must agree
	Learners []ID
	// MapVersion is the newest map that a change has followed.
	MapVersion uint64
}

func (c *Config) joint() bool { return len(c.Outgoing) > 0 }

func (c *Config) votes(id ID) bool {
	return slices.Contains(c.Voters, id) || slices.Contains(c.Outgoing, id)
}

func (c *Config) has(id ID) bool { return c.votes(id) || slices.Contains(c.Learners, id) }

// hasNode reports whether the node is a member under any ID.
func (c *Config) hasNode(node placement.NodeID) bool {
	return slices.Contains(nodesOf(c.members()), node)
}

// members returns every ID once, in order.
func (c *Config) members() []ID {
	all := slices.Concat(c.Voters, c.Outgoing, c.Learners)
	slices.Sort(all)
	return slices.Compact(all)
}

// reached returns the highest value that a majority of each voter set has reached.
func (c *Config) reached(value func(ID) uint64) uint64 {
	return min(majorityValue(c.Voters, value), majorityValue(c.Outgoing, value))
}

func majorityValue(voters []ID, value func(ID) uint64) uint64 {
	if len(voters) == 0 {
		return math.MaxUint64
	}
	values := make([]uint64, 0, 8)
	for _, id := range voters {
		values = append(values, value(id))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func configOf(cs *pb.ConfState, mapVersion uint64) Config {
	return Config{convert[ID](cs.Voters), convert[ID](cs.VotersOutgoing), convert[ID](cs.Learners), mapVersion}
}

// confState is the inverse of configOf. Our changes never demote a voter, and
// always leave a joint configuration by themselves.
func (c *Config) confState() *pb.ConfState {
	return &pb.ConfState{
		Voters:         convert[uint64](c.Voters),
		VotersOutgoing: convert[uint64](c.Outgoing),
		Learners:       convert[uint64](c.Learners),
		AutoLeave:      new(c.joint()),
	}
}

func convert[To, From ~uint64](from []From) (to []To) {
	for _, id := range from {
		to = append(to, To(id))
	}
	return to
}

func (c *Config) append(b []byte) []byte {
	for _, ids := range [][]ID{c.Voters, c.Outgoing, c.Learners} {
		b = wire.AppendUints(b, uint64(len(ids)))
		b = wire.AppendUints(b, convert[uint64](ids)...)
	}
	return wire.AppendUints(b, c.MapVersion)
}

func decodeConfig(d *wire.Decoder) (c Config) {
	for _, ids := range []*[]ID{&c.Voters, &c.Outgoing, &c.Learners} {
		for range d.Count() {
			*ids = append(*ids, ID(d.Uint()))
		}
	}
	c.MapVersion = d.Uint()
	return c
}
