package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// The kinds of record in the write-ahead log. Never renumber them.
const (
	recordBase     = iota + 1 // all that a replica keeps, so it needs no earlier record
	recordEntries             // term, vote, commit and new entries
	recordStanding            // a new standing
	recordDrop                // the replica is gone
	recordDoubt               // every replica so far is suspect
)

// standing is how far a replica may trust its own memory; see rejoin.go.
type standing struct {
	id      ID       // 0 until it first hears from a leader
	suspect bool     // its disk may have been rolled back, so it must keep silent
	floor   Position // it helps to elect no log that is behind this, its own included
}

// kept is the part of a replica that outlives its process.
type kept struct {
	standing
	term, commit uint64
	vote         ID
	snapshot     Position // where the snapshot file ends and the log's records take over
	config       Config
	log          log
	baseBatch    uint64 // the batch that holds its latest base record
}

// Stored is a replica as read from the disk.
type Stored struct {
	Group placement.GroupID
	// State is what the snapshot holds. If SnapshotIndex names a file, the
	// reader of the disk loads it.
	State *kv.State
	kept
	replayed uint64
}

// foundingPosition is where every group begins: an empty state that needs no
// file. A log that starts after it makes each later member take a snapshot,
// and with it the configuration.
var foundingPosition = Position{Term: 1, Index: 1}

// SnapshotIndex names the replica's snapshot file, if it has one.
func (s *Stored) SnapshotIndex() (index uint64, ok bool) {
	return s.snapshot.Index, s.snapshot.Index > foundingPosition.Index
}

// ReplayWrites brings State from the snapshot up to the commit index. That is
// most of the work of a start, and replicas may do it side by side.
func (s *Stored) ReplayWrites() {
	for _, e := range s.log.entries[:s.commit-s.log.base.Index] {
		if e.kind == pb.EntryNormal {
			applyUnheard(s.State, e.data)
		}
	}
	s.replayed = s.commit
}

// Founding returns a new group's first replica on the node. It must be called
// at most once for each node and group in the life of a cluster.
func Founding(group placement.GroupID, node placement.NodeID, members []placement.NodeID) *Stored {
	s := &Stored{Group: group, State: kv.New()}
	s.id, s.term, s.commit = newID(node, 0), foundingPosition.Term, foundingPosition.Index
	s.snapshot, s.log.base = foundingPosition, foundingPosition
	for _, member := range members {
		s.config.Voters = append(s.config.Voters, newID(member, 0))
	}
	return s
}

// Empty returns a replica that knows nothing, and will ask to join.
func Empty(group placement.GroupID) *Stored { return &Stored{Group: group, State: kv.New()} }

// DoubtRecord makes suspects of all the replicas that the log held before it.
func DoubtRecord() []byte { return wire.AppendUints(nil, recordDoubt, 0) }

// AppendDropRecord appends the record that ends a group's replica.
func AppendDropRecord(b []byte, group placement.GroupID) []byte {
	return wire.AppendUints(b, recordDrop, uint64(group))
}

func (r *Replica) record(kind uint64) []byte {
	return wire.AppendUints(r.scratch[:0], kind, uint64(r.group))
}

func (r *Replica) write(record []byte) {
	r.written = r.host.Write(record)
	r.scratch = reusable(record)
}

func (r *Replica) appendStanding(b []byte) []byte {
	return wire.AppendUints(b, uint64(r.id), wire.Bit(r.suspect), r.floor.Term, r.floor.Index)
}

// The commit index goes with the entries: one that follows a change of members
// then proves, after a restart too, that the change was committed.
func (r *Replica) appendProgress(b []byte, entries []*pb.Entry) []byte {
	first := r.log.last().Index + 1 - uint64(len(entries))
	return appendEntries(wire.AppendUints(b, r.term, uint64(r.vote), r.commit, first), entries)
}

func (r *Replica) writeStanding() { r.write(r.appendStanding(r.record(recordStanding))) }

func (r *Replica) writeEntries(entries []*pb.Entry) {
	r.write(r.appendProgress(r.record(recordEntries), entries))
}

// writeBase restates the replica on top of a snapshot that is already on disk.
func (r *Replica) writeBase(snapshot Position, config *Config) {
	b := config.append(wire.AppendUints(r.record(recordBase), snapshot.Term, snapshot.Index))
	r.write(r.appendProgress(r.appendStanding(b), r.log.slice(snapshot.Index+1, r.log.last().Index+1, noLimit)))
	r.snapshot, r.baseBatch = snapshot, r.written
	r.host.DiscardSnapshots(r.group, snapshot.Index)
}

// A Recovery rebuilds a node's replicas from its write-ahead log.
type Recovery map[placement.GroupID]*Stored

// Replay takes in one batch of records. The log's oldest batches are deleted
// over time, so records that come before their replica's base are skipped.
func (rec Recovery) Replay(batch uint64, records []byte) error {
	d := wire.NewDecoder(records)
	for d.More() {
		kind, group := d.Uint(), placement.GroupID(d.Uint())
		s := rec[group]
		if s == nil || kind == recordBase {
			s = &Stored{Group: group}
		}
		var err error
		switch kind {
		case recordBase:
			s.snapshot, s.config = Position{d.Uint(), d.Uint()}, decodeConfig(&d)
			s.standing, s.log.base, s.baseBatch, s.State = decodeStanding(&d), s.snapshot, batch, kv.New()
			rec[group] = s
			err = s.replayProgress(&d)
		case recordEntries:
			err = s.replayProgress(&d)
		case recordStanding:
			s.standing = decodeStanding(&d)
		case recordDrop:
			delete(rec, group)
		case recordDoubt:
			for _, s := range rec {
				s.suspect = true
			}
		default:
			d.Fail()
		}
		if err != nil && rec[group] == s {
			return fmt.Errorf("group %d: %w", group, err)
		}
	}
	return d.Err()
}

// Replicas returns what the log holds, in order of group.
func (rec Recovery) Replicas() []*Stored {
	return slices.SortedFunc(maps.Values(rec), func(a, b *Stored) int { return cmp.Compare(a.Group, b.Group) })
}

func decodeStanding(d *wire.Decoder) standing {
	return standing{ID(d.Uint()), d.Bool(), Position{d.Uint(), d.Uint()}}
}

func (s *Stored) replayProgress(d *wire.Decoder) error {
	s.term, s.vote, s.commit = d.Uint(), ID(d.Uint()), d.Uint()
	if err := s.log.append(decodeEntries(d, d.Uint())); err != nil {
		return err
	}
	if s.commit < s.snapshot.Index || s.commit > s.log.last().Index {
		return fmt.Errorf("commit index %d is outside the log", s.commit)
	}
	return nil
}
