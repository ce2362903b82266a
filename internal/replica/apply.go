package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A machine is a group's state. Four fifths of what a node applies is as a
// follower, with nobody waiting, so that is done aside and not in the turn.
type machine struct {
	state *kv.State // for use only through Replica.State, unless the replica leads
	aside bool      // the host may still be working on it

	replayed uint64 // the writes up to this index were in it from the start

	bytes     int64 // as last measured
	keys      int
	expiring  int
	restoring bool
}

// Measure brings Bytes and Status up to date with what was applied aside.
func (r *Replica) Measure() {
	state := r.State()
	r.bytes, r.keys, r.expiring, r.restoring = state.Size(), state.Keys(), state.Expiring(), state.Restoring()
}

// State returns what has been applied, which may be stale. It must not be changed.
func (r *Replica) State() *kv.State {
	if r.aside {
		r.host.AwaitAside()
		r.aside = false
	}
	return r.state
}

// Bytes is about the size of the state.
func (r *Replica) Bytes() int64 { return r.bytes }

func (r *Replica) applyAll(entries []*pb.Entry) {
	state, last := r.state, entries[len(entries)-1]
	switch {
	case last.GetIndex() <= r.replayed:
		for _, e := range entries {
			if changesMembers(e) {
				r.apply(e)
			}
		}
	case r.lead != nil || r.proposed.head != nil || slices.ContainsFunc(entries, changesMembers):
		r.State()
		for _, e := range entries {
			r.apply(e)
		}
		r.Measure()
	default:
		r.aside = true
		r.host.Aside(func() {
			for _, e := range entries { // their data is the log's, which never changes
				applyUnheard(state, e.Data)
			}
		})
	}
	r.applied = Position{last.GetTerm(), last.GetIndex()}
}

// applyUnheard applies an entry's writes, for which nobody waits.
func applyUnheard(state *kv.State, entry []byte) {
	eachWrite(state, entry, func(_ uint64, op kv.Op) { state.Apply(op, nil) })
}

// eachWrite moves the state to an entry's time, and passes on its writes; see addWrite.
func eachWrite(state *kv.State, entry []byte, apply func(serial uint64, op kv.Op)) {
	if d := wire.NewDecoder(entry); d.More() {
		state.Advance(kv.Stamp{Log: time.Duration(d.Uint()), Wall: int64(d.Uint()), Agreed: int64(d.Uint())})
		for serial := d.Uint(); d.More(); serial++ {
			apply(serial, d.Bytes())
		}
	}
}

func (r *Replica) apply(e *pb.Entry) {
	r.applied = Position{e.GetTerm(), e.GetIndex()}
	// Terms never fall along the log: a write of an earlier term has missed its chance.
	for r.proposed.head != nil && r.proposed.head.term < r.applied.Term {
		r.endWrite(r.proposed.pop(), Moved)
	}
	switch {
	case e.GetType() == pb.EntryConfChangeV2:
		change := &pb.ConfChangeV2{}
		must(proto.Unmarshal(e.Data, change))
		context := wire.NewDecoder(change.Context) // empty if the library proposed it
		r.config = configOf(r.raft.ApplyConfChange(change), max(r.config.MapVersion, context.Uint()))
		r.trackFollowers()
		if r.lead != nil {
			r.lead.settlesAt = r.log.last().Index + 1
		}
		r.writeEntries(nil) // or a restart could bring back voters that are gone
	case len(e.Data) > 0:
		if l := r.lead; l != nil && l.current {
			l.uncommittedBytes -= len(e.Data)
		}
		eachWrite(r.state, e.Data, r.applyWrite)
	}
	if l := r.lead; l != nil && !l.current && r.applied.Term == l.term {
		l.current, l.clockOffset = true, r.state.Now()-r.host.Now()
	}
}

func (r *Replica) applyWrite(serial uint64, op kv.Op) {
	if req := r.proposed.head; req != nil && req.term == r.applied.Term && req.serial == serial {
		r.state.Apply(op, &req.Reply)
		r.endWrite(r.proposed.pop(), Done)
	} else {
		r.state.Apply(op, nil)
	}
}
