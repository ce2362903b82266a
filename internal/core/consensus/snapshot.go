package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Checkpoint is a position at which the machine's state is being saved.
type Checkpoint struct {
	Position
	batch  uint64 // of its record
	config membership.Config
}

// BaseBatch is the oldest batch of the write-ahead log that the replica needs, or 0 if it has written nothing yet.
func (r *Replica) BaseBatch() uint64 { return r.baseBatch }

// Checkpoint begins to move BaseBatch up to the present. Unless it returns nil, the
// caller saves the machine's state as it is now, and then calls Checkpointed.
//
// The replica is restated now, and not then, so nothing that it logs meanwhile is kept or written twice.
func (r *Replica) Checkpoint() *Checkpoint {
	r.process()
	if r.applied == r.snapshot {
		r.writeBase(r.snapshot, &r.config)
		return nil
	}
	return r.Resave()
}

// RestsOn reports whether the replica needs the snapshot of that index.
func (r *Replica) RestsOn(index uint64) bool { return r.snapshot.Index == index }

// Resave is a Checkpoint that has the state saved even if the last snapshot should hold it.
func (r *Replica) Resave() *Checkpoint {
	r.process()
	if !r.provisional() { // or it has nothing on the disk to add to
		r.restate(recordCheckpoint, r.applied, &r.config)
	}
	r.saving = &Checkpoint{r.applied, r.written, r.config}
	return r.saving
}

// Checkpointed ends what Checkpoint began.
func (r *Replica) Checkpointed(c *Checkpoint, saved bool) {
	r.process()
	if r.saving == c && saved {
		r.restOn(c)
	}
	r.saving = nil
}

func (r *Replica) restOn(c *Checkpoint) {
	if r.provisional() {
		r.writeBase(c.Position, &c.config)
	} else {
		r.write(r.appendProgress(wire.AppendUints(r.record(recordSaved), c.Index), nil))
		r.rebase(c.Position, c.batch)
	}
}

// TrimLog forgets the oldest applied entries until the rest fit. A follower that needs them gets a snapshot.
func (r *Replica) TrimLog(bytesMax int64) {
	r.process()
	index := r.applied.Index // or less, if a base is to come that needs them, or the library has yet to read them
	if r.provisional() {
		index = r.snapshot.Index
	}
	if r.steady.on {
		index = min(index, r.steady.applied)
	}
	needed := r.neededToCatchUp(index)
	bytesMax = r.makeRoomForTail(needed, bytesMax)
	r.log.trim(needed, bytesMax)
	switch excess := r.log.bytes - bytesMax; {
	case excess <= 0 || needed == index: // those that have their snapshots are no further behind than any follower may be
		maps.DeleteFunc(r.snapshots, func(to membership.ID, sent transfer) bool {
			return !sent.underWay && r.lead != nil && r.flowedTo(to) > sent.index
		})
	case !r.host.ReserveLog(excess):
		r.log.trim(index, bytesMax)
	}
}

// neededToCatchUp lowers the index to what followers will have once they have taken
// in their snapshots. They need all that comes after, or they would need another, and so on.
func (r *Replica) neededToCatchUp(index uint64) uint64 {
	for to, sent := range r.snapshots {
		if f := r.follower(to); f != nil && f.quietTicks < liveTicks {
			if has := max(sent.index, r.tracked(to).Match); has >= r.log.base.Index {
				index = min(index, has)
			}
		}
	}
	return index
}

// A transfer is the latest snapshot that a member was sent, in whichever term. It is remembered until the member has caught up.
type transfer struct {
	index    uint64
	underWay bool
}

// sendPromisedSnapshot may break the promise. The library then asks again after the next heartbeat.
func (r *Replica) sendPromisedSnapshot(m *pb.Message) {
	switch to := membership.ID(m.GetTo()); {
	case r.snapshots[to].underWay: // that one will do
	case m.Snapshot.Metadata.GetIndex() == r.applied.Index && r.canSendSnapshot(to):
		r.sendSnapshot(to, m.GetTerm())
	default:
		r.stir().ReportSnapshot(uint64(to), raft.SnapshotFailure)
	}
}

func (r *Replica) canSendSnapshot(to membership.ID) bool {
	return !r.odd && r.host.CanSendSnapshot(r.group, to.Node(), r.config.Votes(to) && r.awaitsSnapshots())
}

// DoubtsVoter reports whether the node has a voter that was last heard to be unsound. That lasts until it has caught up.
func (r *Replica) DoubtsVoter(node placement.NodeID) bool {
	return slices.ContainsFunc(r.config.Members(), func(id membership.ID) bool {
		return id.Node() == node && r.config.Votes(id) && r.roll.Latest(id) != recovery.Sound
	})
}

// awaitsSnapshots reports whether the group has stalled, or has no majority without them. One that is merely slow would be slower still behind many.
func (r *Replica) awaitsSnapshots() bool {
	return r.Stalled() || r.config.Reached(func(id membership.ID) uint64 {
		health, p := r.host.Health(id.Node()), r.tracked(id)
		hasLog := p.State != tracker.StateSnapshot && p.Next > r.log.base.Index
		return wire.Bit(health.Linked && health.Stores && hasLog && r.roll.Latest(id) == recovery.Sound)
	}) == 0
}

func (r *Replica) sendSnapshot(to membership.ID, term uint64) {
	maps.DeleteFunc(r.snapshots, func(id membership.ID, _ transfer) bool { return !r.config.Has(id) })
	r.snapshots[to] = transfer{r.applied.Index, true}
	r.host.SendSnapshot(new(r.signed(Message{
		Kind: Install, To: to, Term: term, LogTerm: r.applied.Term, Index: r.applied.Index, Config: new(r.config),
	})))
}

// restoreForgotten is R6. It reports whether a follower has rejected entries that it once acknowledged.
// The library never goes back to those within a term, so the follower is sent a snapshot that is past them.
func (r *Replica) restoreForgotten(rejection *Message) bool {
	f, acknowledged := r.follower(rejection.From), r.tracked(rejection.From).Match
	if f == nil || rejection.Index > acknowledged {
		return false
	}
	if r.applied.Index >= acknowledged && !r.snapshots[f.id].underWay && r.canSendSnapshot(f.id) {
		r.sendSnapshot(f.id, r.term)
	}
	return true
}

// SnapshotSent ends what Host.SendSnapshot began.
func (r *Replica) SnapshotSent(to membership.ID, ok bool) {
	if ok {
		r.snapshots[to] = transfer{index: r.snapshots[to].index}
		r.stir().ReportSnapshot(uint64(to), raft.SnapshotFinish)
	} else {
		delete(r.snapshots, to)
		r.stir().ReportSnapshot(uint64(to), raft.SnapshotFailure)
	}
}

// Needs reports whether Install would have the replica rest on a snapshot. That is then past all that it has committed.
func (r *Replica) Needs(m *Message) bool {
	return m.To == r.id && !r.holds(m.position()) && m.Config.Has(r.id) && !r.revivedBefore(m)
}

// Install takes in a leader's snapshot. If the replica Needs it, the host must
// have saved its file, and Machine.Restore is called before Install returns.
//
// A snapshot is committed state, so it is good however old its term is. The library
// would drop it, and one that takes longer than a term lasts would never be had.
func (r *Replica) Install(m *Message) {
	if m.Kind != Install || m.To != r.id {
		return
	}
	r.endRun()
	leader := r.leader
	if at := m.position(); r.Needs(m) {
		r.applied, r.log, r.saving = at, log{base: at}, nil
		r.setConfig(r.configOf(m))
		r.findRecorded()
		r.learnCommit(m.Term, at.Index)
		r.machine.Restore()
		if r.findings.Of(r.id).InDoubt() {
			r.Note(SoundAfter(r.id, at.Index))
		}
		if r.provisional() && r.standing != recovery.Sound && !r.overlong {
			r.snapshot, r.found = at, r.config
		} else {
			r.writeBase(at, &r.config)
			r.settledBy = r.written
		}
	}
	if m.refounds() {
		return
	}
	if m.Term >= r.term {
		r.stepRaft(m) // to acknowledge it
	} else if leader != 0 && leader != r.id && r.holds(m.position()) { // who may be waiting for one of its own
		r.hold(Message{Kind: AppendReply, To: leader, Term: r.term, Index: m.Index})
	}
}
