// Package replica is one member of one Raft group: it proposes writes, confirms
// reads, elects leaders, changes members, and finds its way back after its disk
// has been lost or rolled back.
//
// It has no I/O, no clock and no goroutines. Its host feeds it with Submit, Step
// and Tick, and ends each turn with Flush.
package replica

import (
	"fmt"
	"io"
	stdlog "log"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
)

// TickInterval is how often the host calls Tick. Timeouts count ticks, not
// time, so a process that was paused does not wake up accusing its peers.
const TickInterval = 20 * time.Millisecond

const (
	heartbeatTicks = 5
	electionTicks  = 30

	messageBytesMax     = 64 << 10
	inflightBytesMax    = 256 << 10 // a node that returns catches up in all its groups at once
	inflightMessagesMax = 1024
	uncommittedBytesMax = 32 << 20
	heldMessagesMax     = 1024
	idleBufferBytesMax  = 512 << 10
	noLimit             = math.MaxUint64
)

// A Host is the node around a replica. What it is handed is valid only during the call.
type Host interface {
	Self() placement.NodeID
	// Now is the monotonic clock, read after this turn's inputs had arrived.
	Now() time.Duration
	Ticks() int // so far, the present one included
	Random() uint64
	MapVersion() uint64
	MapIsOld() bool // a peer has a newer one
	Health(placement.NodeID) Health
	Logger() *slog.Logger

	// Send may lose, delay, repeat and reorder.
	Send(*Message)
	// Write adds a record to the write-ahead log and returns its batch.
	Write(record []byte) (batch uint64)
	// Synced is the newest batch that is safe on disk, with all before it.
	Synced() (batch uint64)

	// Aside runs jobs in order, at any time before AwaitAside next returns.
	Aside(job func())
	AwaitAside()

	CanSendSnapshot() bool
	// SendSnapshot leads to a call of SnapshotSent.
	SendSnapshot(install *Message, state *kv.Frozen)
	// DiscardSnapshots deletes files before the index once all written so far is synced.
	DiscardSnapshots(group placement.GroupID, index uint64)
	// LogBytesMin is how much of its applied log a replica keeps at least.
	LogBytesMin() int64
}

// Health is what a host knows of a node, itself included. It steers; no
// answer's correctness rests on it.
type Health struct {
	Linked  bool  // messages get through, both ways
	Fit     bool  // it is linked, its disk keeps up, and it is not shutting down
	Leaving bool  // it is shutting down; known only of the host itself
	Steady  bool  // it has been fit for a while, and is not short of CPU
	Leases  bool  // it reads by lease, and keeps the promises that leases need
	Wall    int64 // its wall clock in Unix milliseconds; 0 if never heard
}

// A Replica is one group's member on one node.
type Replica struct {
	host   Host
	group  placement.GroupID
	wanted placement.Group // where the cluster's map would have the group
	raft   *raft.RawNode   // nil while id is 0

	kept
	machine
	applied    Position
	lastChange uint64 // no change of members in the log is later than this index

	written uint64 // the batch of its latest record
	held    []heldMessage
	run     run
	scratch []byte
	out     Message

	leader ID          // 0 if unknown
	lead   *leadership // nil unless it is the leader
	election
	requests
	inquiry

	incoming *Message  // the snapshot being stepped
	saving   *Snapshot // being written to disk
	retired  bool
}

// A heldMessage promises something, so it waits until its batch is synced.
type heldMessage struct {
	batch uint64
	Message
}

// New starts a replica, and applies what it knows to be committed.
func New(host Host, s *Stored, wanted placement.Group) *Replica {
	r := &Replica{host: host, group: s.Group, wanted: wanted, kept: s.kept, applied: s.snapshot}
	r.state, r.replayed = s.State, s.replayed
	r.Measure()
	r.lastWrites = map[stream]*Request{}
	r.promise()
	if r.id != 0 {
		if r.baseBatch == 0 {
			r.writeBase(r.snapshot, &r.config)
		}
		r.startRaft()
	}
	return r
}

func (r *Replica) startRaft() {
	r.run, r.lastChange = run{}, r.log.last().Index
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		Storage:                   storage{r},
		Applied:                   r.applied.Index,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		PreVote:                   true,
		CheckQuorum:               true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             messageBytesMax,
		MaxInflightMsgs:           inflightMessagesMax,
		MaxInflightBytes:          inflightBytesMax,
		Logger:                    quietLogger,
	})
	must(err)
	r.held, r.settledTerm = nil, r.term
	r.process()
	r.setLeader(0)
}

// Want tells the replica where the cluster's map would now have its group.
func (r *Replica) Want(wanted placement.Group) { r.wanted = wanted }

// silent reports whether the replica must not vote, acknowledge or answer.
func (r *Replica) silent() bool { return r.id == 0 || r.suspect }

// Step takes in a message from another replica. Its entries must stay
// untouched until Flush.
func (r *Replica) Step(m *Message) {
	switch m.Kind {
	case Ask:
		r.onAsk(m)
		return
	case Report:
		r.onReport(m)
		return
	case Append, Heartbeat:
		r.maybeInherit(m.To)
	}
	if m.Kind == Join && r.lead != nil {
		r.onJoin(m.From)
	}
	if r.silent() || m.To != r.id {
		return
	}
	switch m.Kind {
	case Join:
	case Confirm:
		r.onConfirm(m)
	case ConfirmReply:
		r.onConfirmReply(m)
	default:
		r.stepRaft(m)
	}
}

func (r *Replica) stepRaft(m *Message) {
	if r.overtaken(m) || r.extendRun(m) {
		return
	}
	// A leader's acknowledgements are left for Flush to process all at once.
	// Anything else sees the replica up to date, and leaves it so.
	if m.Kind != AppendReply || m.Term != r.term {
		r.endRun()
		if !r.admit(m) {
			return
		}
		defer r.process()
	}
	if m.Term >= r.term {
		r.heard(m)
	}
	r.incoming = m
	_ = r.raft.Step(m.toRaft()) // fails only for a reply from one who is no longer a member
}

// Tick moves the replica's timers on.
func (r *Replica) Tick() {
	r.process()
	if r.lead != nil {
		r.tickLeader()
	} else if !r.silent() {
		r.tickElection()
	}
	r.process()
	r.tickInquiry()
	r.turnAway()
	r.expireRequests()
	r.trimLog()
}

// Flush ends a turn: everything submitted since the last one becomes one
// entry, and every read joins one round of confirmation.
func (r *Replica) Flush() {
	r.releaseHeld()
	if r.waiting.head != nil || r.bounced.head != nil {
		r.process()
		r.dispatchWaiting()
	}
	r.propose()
	r.process()
	r.confirmReads()
	r.answerAsks()
}

// AwaitsDisk reports whether a sync would give Flush something to do.
func (r *Replica) AwaitsDisk() bool { return len(r.held) > 0 || len(r.asks) > 0 }

// process does the work that the library has ready.
//
// The library is told at once that entries are stored, which only lets it read
// and apply them. What makes them count, the acknowledgement, is held until
// they are synced. So a leader's answer waits for the fastest three disks, and
// its own need not be among them.
func (r *Replica) process() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		var store, apply *pb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				store = m
			case pb.MsgStorageApply:
				apply = m
			}
		}
		termBefore := r.term
		if store != nil {
			r.store(store)
		}
		if ready.SoftState != nil {
			r.setLeader(ID(ready.Lead))
		} else if r.term != termBefore {
			r.setLeader(r.leader)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend, pb.MsgStorageApply:
			case pb.MsgVote:
				// Asking before the term is on disk would let a crashed
				// candidate win the same term twice.
				r.hold(fromRaft(m))
			case pb.MsgApp:
				if !r.onlyAnnouncesCommit(m) {
					r.sendRaft(m)
				}
			case pb.MsgSnap:
				r.sendSnapshot(m)
			default:
				r.sendRaft(m)
			}
		}
		if apply != nil {
			r.applyAll(apply.Entries)
			must(r.raft.Step(apply.Responses[0]))
		}
		r.releaseHeld()
	}
}

// onlyAnnouncesCommit picks out half of the library's appends, which are not
// worth sending: the next entry or heartbeat carries the commit index too. An
// empty append that follows a heartbeat's reply looks for lost entries, and must go.
// So must a new leader's first, since clients of the old one are waiting for it.
func (r *Replica) onlyAnnouncesCommit(m *pb.Message) bool {
	f := r.follower(ID(m.GetTo()))
	return len(m.Entries) == 0 && f != nil && f.acknowledging && r.serving() && r.lead.ticks > heartbeatTicks
}

func (r *Replica) store(m *pb.Message) {
	promised := false
	if m.Term != nil {
		promised = m.GetTerm() != r.term || ID(m.GetVote()) != r.vote
		r.term, r.vote, r.commit = m.GetTerm(), ID(m.GetVote()), m.GetCommit()
	}
	if m.Snapshot != nil {
		r.install(m.Snapshot.Metadata)
	}
	if r.run.entries > 0 && len(m.Entries) > 0 {
		r.run, m.Entries = run{}, nil // they are the run, which is stored already
	}
	must(r.log.append(m.Entries))
	if slices.ContainsFunc(m.Entries, changesMembers) {
		r.lastChange = r.log.last().Index
	}
	switch {
	case m.Snapshot != nil:
		r.writeBase(r.applied, &r.config)
	case promised || len(m.Entries) > 0:
		r.writeEntries(m.Entries)
	}
	for _, response := range m.Responses {
		if response.GetType() == pb.MsgStorageAppendResp {
			must(r.raft.Step(response))
			continue
		}
		if response.GetType() == pb.MsgPreVoteResp && !response.GetReject() {
			r.standAside(ID(response.GetTo()))
		}
		r.hold(fromRaft(response))
	}
}

func (r *Replica) hold(m Message) {
	if len(r.held) == heldMessagesMax { // the disk hangs; Raft survives a lost message
		r.held = r.held[1:]
	}
	r.held = append(r.held, heldMessage{r.written, m})
}

func (r *Replica) releaseHeld() {
	n := 0
	for ; n < len(r.held) && r.held[n].batch <= r.host.Synced(); n++ {
		if m := &r.held[n].Message; m.To == r.id {
			m.From = r.id
			_ = r.raft.Step(m.toRaft()) // fails only if it has since been removed
		} else {
			r.send(*m)
		}
	}
	if n > 0 {
		r.held = r.held[:copy(r.held, r.held[n:])]
	}
}

func (r *Replica) sendRaft(m *pb.Message) {
	out := fromRaft(m)
	if r.lead != nil && out.leads() {
		out.Hint = uint64(r.lead.ticks)
	}
	r.send(out)
}

func (r *Replica) send(m Message) {
	if m.To.Node() == r.host.Self() {
		return // to its own former ID, which is gone for good
	}
	r.out = m
	r.out.Group = r.group
	if m.From == 0 {
		r.out.From = r.id
	}
	r.host.Send(&r.out)
}

func (r *Replica) logger() *slog.Logger {
	return r.host.Logger().With("group", r.group, "term", r.term)
}

// quietLogger keeps the library's panics and drops its chatter: what matters is logged here.
var quietLogger = &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)}

// reusable empties a buffer, and lets go of one that a rare burst has swollen.
func reusable(b []byte) []byte {
	if cap(b) > idleBufferBytesMax {
		return nil
	}
	return b[:0]
}

// must stops a replica whose own invariants are broken, before it can spread the damage.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("replica: %w", err))
	}
}
