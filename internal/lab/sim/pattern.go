package sim

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
)

// A pattern picks out messages.
type pattern func(*consensus.Message) bool

func kind(kinds ...consensus.Kind) pattern {
	return func(m *consensus.Message) bool { return slices.Contains(kinds, m.Kind) }
}

func changesMembers(m *consensus.Message) bool {
	return slices.ContainsFunc(m.Entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 })
}

func (p pattern) from(senders ...*machine) pattern {
	return func(m *consensus.Message) bool { return p(m) && among(m.From, senders) }
}

func (p pattern) to(receivers ...*machine) pattern {
	return func(m *consensus.Message) bool { return p(m) && among(m.To, receivers) }
}

func (p pattern) unless(q pattern) pattern {
	return func(m *consensus.Message) bool { return p(m) && !q(m) }
}

func among(id membership.ID, machines []*machine) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.id == id.Node() })
}

type trap struct {
	pattern
	spring func(*consensus.Message)
}

// onNext calls spring in the midst of the turn that next makes a match, whether or not its link has room.
func (s *simulation) onNext(p pattern, spring func(*consensus.Message)) {
	s.traps = append(s.traps, trap{p, spring})
}

func (s *simulation) springTraps(m *consensus.Message) {
	s.traps = slices.DeleteFunc(s.traps, func(t trap) bool {
		sprung := t.pattern(m)
		if sprung {
			t.spring(m)
		}
		return sprung
	})
}
