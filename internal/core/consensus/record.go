package consensus

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// The kinds of record in the write-ahead log. Never renumber them.
const (
	recordBase       = iota + 1 // all that a replica keeps, so it needs no earlier record
	recordEntries               // term, vote, commit and new entries
	recordStanding              // a new standing and generation
	recordDrop                  // the replica is gone
	recordAncestry              // written before release 1.0, and ignored
	recordCheckpoint            // a base whose snapshot is still being saved
	recordSaved                 // now it is, and the replica needs no record before that checkpoint
)

// kept is the part of a replica that outlives its process.
type kept struct {
	id           membership.ID
	standing     recovery.Standing
	generation   membership.Generation
	term, commit uint64
	vote         membership.ID
	snapshot     Position // where the snapshot file ends and the log's records take over
	config       membership.Config
	log          log
	baseBatch    uint64 // the batch that holds its latest base, or saved checkpoint; 0 if it needs one
}

// ID names the replica for life.
func (k *kept) ID() membership.ID { return k.id }

// Standing is how far the replica trusts its memory.
func (k *kept) Standing() recovery.Standing { return k.standing }

// Term is the newest that the replica knows of.
func (k *kept) Term() uint64 { return k.term }

// LogEnd is the position of the last entry in its log.
func (k *kept) LogEnd() Position { return k.log.last() }

// Stored is a replica as read from the disk.
type Stored struct {
	Group placement.GroupID
	kept
	onlyDamaged bool    // it is interrupted, and would be sound if its log were mended
	copied      bool    // see MarkCopied
	lastBase    uint64  // its baseBatch, even if it has been interrupted since
	unsaved     *Stored // its latest checkpoint, while the log is being read
	// Releases before 1.0 began a lineage at each vouch for a single node. Only salvage looks at it.
	lineage membership.Generation
}

// foundingPosition is where every group begins: an empty state that needs no
// file. A log that starts after it makes each later member take a snapshot,
// and with it the configuration.
var foundingPosition = Position{Term: 1, Index: 1}

// SnapshotIndex names the replica's snapshot file, if it has one.
func (s *Stored) SnapshotIndex() (index uint64, ok bool) {
	return s.snapshot.Index, NeedsFile(s.snapshot.Index)
}

// NeedsFile reports whether a start reads a snapshot file for a replica that rests on the index. A group is founded on an empty state.
func NeedsFile(index uint64) bool { return index > foundingPosition.Index }

// Committed yields the index and data of what was proposed and committed since the snapshot.
func (s *Stored) Committed() iter.Seq2[uint64, []byte] { return s.proposedUpTo(s.commit) }

// Proposed is like Committed, but goes on to the end of the log.
func (s *Stored) Proposed() iter.Seq2[uint64, []byte] { return s.proposedUpTo(s.log.last().Index) }

func (s *Stored) proposedUpTo(index uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for at := s.log.base.Index + 1; at <= index; at++ {
			if e := s.log.at(at); e.kind == pb.EntryNormal && !yield(at, e.data) {
				return
			}
		}
	}
}

// Founding returns a new group's first replica on the node. It must be called
// at most once for each node and group in the life of a cluster.
func Founding(group placement.GroupID, node placement.NodeID, first placement.Group) *Stored {
	s, at := &Stored{Group: group}, foundingPosition
	s.id, s.term, s.commit, s.snapshot, s.log.base = membership.Founder(node), at.Term, at.Index, at, at
	s.config = membership.Config{Term: at.Term, Index: at.Index, Target: membership.Target{Epoch: first.Epoch, Nodes: first.Members}}
	for _, member := range first.Members {
		s.config.Voters = append(s.config.Voters, membership.Founder(member))
	}
	return s
}

// Empty returns a replica that knows nothing, and will ask to join. Under a new
// ID it has promised nothing, so it is sound (R1).
func Empty(group placement.GroupID, node placement.NodeID, random uint64) *Stored {
	return &Stored{Group: group, kept: kept{id: membership.NewID(node, random)}}
}

// DropRecord ends a group's replica.
func DropRecord(group placement.GroupID) []byte {
	return wire.AppendUints(nil, recordDrop, uint64(group))
}

func (r *Replica) record(kind uint64) []byte {
	return wire.AppendUints(r.scratch[:0], kind, uint64(r.group))
}

func (r *Replica) write(record []byte) {
	r.written = r.host.Write(record)
	r.scratch = wire.Reusable(record)
}

// The commit index goes with the entries: one that follows a change of members
// then proves, after a restart too, that the change was committed.
func (r *Replica) appendProgress(b []byte, entries []*pb.Entry) []byte {
	first := r.log.last().Index + 1 - uint64(len(entries))
	return appendEntries(wire.AppendUints(b, r.term, uint64(r.vote), r.commit, 0, first), entries)
}

// provisional reports whether the replica lives only in memory. One that starts empty or interrupted may be all that can be
// seen of a better one, which its base would replace for good. So it writes nothing until a commit shows that the group lives
// elsewhere: that of its admission, or of its generation. Until then its word counts for nothing, so it may forget it.
func (r *Replica) provisional() bool { return r.baseBatch == 0 }

// mayWriteBase is for a provisional replica that is to be so no longer. A base is one record, with every entry since the snapshot,
// and is copied several times on its way to the disk. If that is too much, the replica waits for a snapshot of its own.
func (r *Replica) mayWriteBase() bool {
	if !r.overlong {
		r.process()
		r.overlong = r.applied != r.snapshot && !r.host.CanRestate(r.log.bytesIn(r.snapshot.Index, r.applied.Index))
	}
	return !r.overlong
}

// WantsCheckpoint reports whether the replica will stay provisional until one has been saved. It takes no entries
// meanwhile, and does not lead, as no disk would hold its log back. It counts for nothing yet, so nobody waits for it.
func (r *Replica) WantsCheckpoint() bool { return r.overlong }

func (r *Replica) writeStanding() {
	if r.provisional() {
		r.writeBase(r.snapshot, &r.found)
	} else {
		r.write(wire.AppendUints(r.record(recordStanding), uint64(r.standing), uint64(r.generation)))
	}
}

func (r *Replica) writeEntries(entries []*pb.Entry) {
	if !r.provisional() {
		r.write(r.appendProgress(r.record(recordEntries), entries))
	}
}

// restate writes all that the replica keeps beside a snapshot, but for its ancestry.
func (r *Replica) restate(kind uint64, snapshot Position, config *membership.Config) {
	b := config.Append(wire.AppendUints(r.record(kind), uint64(r.id), uint64(r.standing), uint64(r.generation), snapshot.Term, snapshot.Index))
	r.write(r.appendProgress(b, r.log.slice(snapshot.Index+1, r.log.last().Index+1, noLimit)))
}

// writeBase restates the replica on top of a snapshot that is already on disk.
func (r *Replica) writeBase(snapshot Position, config *membership.Config) {
	r.restate(recordBase, snapshot, config)
	if r.provisional() {
		r.settledBy = r.written
	}
	r.rebase(snapshot, r.written)
}

func (r *Replica) rebase(snapshot Position, batch uint64) {
	r.snapshot, r.baseBatch, r.overlong = snapshot, batch, false
	r.host.DiscardSnapshots(r.group, snapshot.Index)
}

// A Replay rebuilds a node's replicas from its write-ahead log.
type Replay map[placement.GroupID]*Stored

// Add takes in one record. The log's oldest batches are deleted over time, so
// records that come before their replica's base are skipped.
func (rec Replay) Add(batch uint64, record []byte) error {
	d := wire.NewDecoder(record)
	kind, group := d.Uint(), placement.GroupID(d.Uint())
	if s := rec[group]; s != nil && s.Interrupted() && kind == recordStanding {
		s.glimpse(d)
	}
	var err error
	switch s := rec[group].growing(); {
	case kind == recordBase:
		rec[group] = decodeBase(group, batch, &d)
		err = rec[group].replayProgress(&d)
	case kind == recordCheckpoint:
		err = rec.checkpoint(decodeBase(group, batch, &d), &d)
	case kind == recordDrop:
		delete(rec, group)
	case s == nil:
	case kind == recordSaved:
		rec.saved(group, d.Uint())
		err = s.replayProgress(&d)
	case kind == recordEntries:
		err = s.replayProgress(&d)
	case kind == recordStanding:
		s.standing, s.generation = DecodeStanding(&d), membership.Generation(d.Uint())
	case kind == recordAncestry:
	default:
		d.Fail()
	}
	if err != nil {
		return fmt.Errorf("group %d: %w", group, err)
	}
	return d.Err()
}

// glimpse takes from a later record what an interrupted replica would be if it were mended. One with no higher a generation is another replica's.
func (s *Stored) glimpse(d wire.Decoder) {
	standing, generation := DecodeStanding(&d), membership.Generation(d.Uint())
	if s.onlyDamaged = false; generation == s.generation || generation.After(s.generation) {
		s.onlyDamaged, s.generation = standing == recovery.Sound, generation
	}
}

func decodeBase(group placement.GroupID, batch uint64, d *wire.Decoder) *Stored {
	s := &Stored{Group: group}
	s.id, s.standing, s.generation = membership.ID(d.Uint()), DecodeStanding(d), membership.Generation(d.Uint())
	s.snapshot, s.config = Position{d.Uint(), d.Uint()}, membership.DecodeConfig(d)
	s.log.base, s.baseBatch, s.lastBase = s.snapshot, batch, batch
	return s
}

// growing returns what the group's records add to, if anything. If the replica's earlier
// ones are gone, that is its checkpoint, which takes its place only once it is saved.
func (s *Stored) growing() *Stored {
	if s != nil && s.Interrupted() {
		return s.unsaved
	}
	return s
}

func (rec Replay) checkpoint(c *Stored, progress *wire.Decoder) error {
	if rec[c.Group] == nil {
		rec[c.Group] = &Stored{Group: c.Group} // with no ID, it only holds the checkpoint
	}
	rec[c.Group].unsaved = c
	s := rec[c.Group].growing()
	s.standing, s.generation = c.standing, c.generation
	return s.replayProgress(progress)
}

func (rec Replay) saved(group placement.GroupID, index uint64) {
	s, c := rec[group].growing(), rec[group].unsaved
	if c != nil && c.snapshot.Index == index {
		s.snapshot, s.config, s.baseBatch, s.unsaved = c.snapshot, c.config, c.baseBatch, nil
		s.lastBase = c.lastBase
		s.log.trim(index, 0)
		rec[group] = s
	}
}

// Doubt is R2: no replica so far is better than the standing.
func (rec Replay) Doubt(standing recovery.Standing) {
	if standing == recovery.Sound {
		return
	}
	for group, s := range rec {
		if standing == recovery.Amnesiac {
			rec.Condemn(group)
		} else {
			s.Doubt(standing)
		}
	}
}

// Condemn interrupts a replica, and holds out no hope that its log will be mended.
func (rec Replay) Condemn(group placement.GroupID) {
	if s := rec[group]; s != nil {
		rec.Interrupt(group)
		s.Doubt(recovery.Amnesiac)
	}
}

// Doubt makes the replica no better than the standing.
func (s *Stored) Doubt(standing recovery.Standing) {
	s.standing = max(s.standing, standing)
	s.onlyDamaged = false
}

// Interrupt says that some of a group's records are lost. Unless a later base restates the
// replica, it stays as it was before them, like a disk that is known to have gone back.
func (rec Replay) Interrupt(group placement.GroupID) {
	if s := rec[group]; s != nil {
		s.onlyDamaged = s.onlyDamaged || s.standing == recovery.Sound
		s.standing, s.baseBatch, s.unsaved = recovery.Amnesiac, 0, nil
	}
}

// Interrupted reports whether a replica that was read from the log has lost records.
func (s *Stored) Interrupted() bool { return s.baseBatch == 0 }

// LastBase is the last batch that stated the replica in full.
func (s *Stored) LastBase() uint64 { return s.lastBase }

// MarkCopied is R9: the replica was written in another directory, which may start again. It counts for
// nothing and takes no vouch. Like one that is interrupted, it writes nothing until its group has had it catch up.
func (s *Stored) MarkCopied() {
	s.Doubt(recovery.Amnesiac)
	s.copied, s.baseBatch = true, 0
}

// GroupOf returns the group that a record belongs to.
func GroupOf(record []byte) placement.GroupID {
	d := wire.NewDecoder(record)
	d.Uint()
	return placement.GroupID(d.Uint())
}

// Drops reports whether a record ends its group's replica.
func Drops(record []byte) bool {
	d := wire.NewDecoder(record)
	return d.Uint() == recordDrop
}

// Replicas returns what the log holds, in order of group.
func (rec Replay) Replicas() []*Stored {
	all := slices.SortedFunc(maps.Values(rec), func(a, b *Stored) int { return cmp.Compare(a.Group, b.Group) })
	return slices.DeleteFunc(all, func(s *Stored) bool { return s.id == 0 })
}

// DecodeStanding fails the decoder if the number is no standing.
func DecodeStanding(d *wire.Decoder) recovery.Standing {
	standing := d.Uint()
	if standing > uint64(recovery.Amnesiac) {
		d.Fail()
	}
	return recovery.Standing(standing)
}

func (s *Stored) replayProgress(d *wire.Decoder) error {
	s.term, s.vote, s.commit = d.Uint(), membership.ID(d.Uint()), d.Uint()
	s.lineage = membership.Generation(d.Uint())
	if err := s.log.append(decodeEntries(nil, d, d.Uint())); err != nil {
		return err
	}
	if s.commit < s.snapshot.Index || s.commit > s.log.last().Index {
		return fmt.Errorf("commit index %d is outside the log", s.commit)
	}
	return nil
}
