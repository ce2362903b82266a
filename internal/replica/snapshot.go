package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
)

// A Snapshot is a group's state at one position, on its way to this node's disk.
type Snapshot struct {
	Group placement.GroupID
	Position
	State  *kv.Frozen
	config Config
}

// BaseBatch is the oldest batch of the write-ahead log that the replica needs; 0 if none.
func (r *Replica) BaseBatch() uint64 { return r.baseBatch }

// Checkpoint begins to move BaseBatch up to the present. It returns a snapshot
// for the host to save and pass to SnapshotSaved, or nil if the last will do.
func (r *Replica) Checkpoint() *Snapshot {
	r.process()
	if r.applied == r.snapshot {
		r.writeBase(r.snapshot, &r.config)
		return nil
	}
	r.saving = &Snapshot{r.group, r.applied, r.State().Freeze(), r.config}
	return r.saving
}

// SnapshotSaved ends what Checkpoint began.
func (r *Replica) SnapshotSaved(s *Snapshot, ok bool) {
	r.process()
	if r.saving == s && ok {
		r.writeBase(s.Position, &s.config)
	}
	r.saving = nil
}

// trimLog keeps entries for followers that lag, up to the point where a
// snapshot would be as cheap to send.
func (r *Replica) trimLog() {
	index := r.applied.Index
	if r.saving != nil {
		index = r.saving.Index
	}
	r.log.trim(index, max(r.host.LogBytesMin(), r.Bytes()/4))
}

func (r *Replica) sendSnapshot(m *pb.Message) {
	if m.Snapshot.Metadata.GetIndex() != r.applied.Index {
		r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure) // promised in the midst of applying; it will ask again
		return
	}
	r.host.SendSnapshot(&Message{
		Kind: Install, Group: r.group, From: r.id, To: ID(m.GetTo()),
		Term: m.GetTerm(), LogTerm: r.applied.Term, Index: r.applied.Index, Config: r.config,
	}, r.State().Freeze())
}

// SnapshotSent ends what Host.SendSnapshot began.
func (r *Replica) SnapshotSent(to ID, ok bool) {
	if r.lead == nil {
		return
	}
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	r.raft.ReportSnapshot(uint64(to), status)
}

// install replaces the state with a leader's, whose file the host has already saved.
func (r *Replica) install(meta *pb.SnapshotMetadata) {
	r.applied = Position{meta.GetTerm(), meta.GetIndex()}
	r.state, r.config, r.log = r.incoming.State, r.incoming.Config, log{base: r.applied}
	r.incoming, r.saving = nil, nil
	r.giveUpOnWrites()
}
