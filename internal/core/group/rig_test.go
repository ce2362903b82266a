package group

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/base/inturn"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/wire"
)

var plan = placement.Group{Members: []placement.NodeID{1, 2, 3}, Leader: 1, Epoch: 1}

var allIn7, _ = placement.NewSlotTable([]placement.SlotRange{{Last: placement.Slots - 1, Group: 7}})

var slotOfK = placement.Slot([]byte("k"))

// A rig is the host of one group on node 1, with a disk that syncs at once. The test plays node 2, and node 3 is silent.
type rig struct {
	overran time.Duration // All that Overran has been told.

	*Group
	t      *testing.T
	now    time.Duration
	leases bool
	full   bool
	thin   bool
	stores bool
	walls  [5]int64
	sync   time.Duration

	ticks    int
	unlinked [5]bool
	session  uint64 // of the next request
	asides   int
	slicer   *Slicer

	pipelines [3]Pipeline // by session

	slots   *placement.SlotTable
	posted  []*command.Letter
	notices []kv.Notice
	skips   []uint64 // These are their terms.

	replay consensus.Replay
	sent   []consensus.Message
	log    []*pb.Entry // as it was sent to node 2
}

// newRig returns a leader.
func newRig(t *testing.T, leases bool) *rig { return newRigOf(t, 7, leases) }

func newRigOf(t *testing.T, id placement.GroupID, leases bool) *rig {
	r := &rig{t: t, leases: leases, now: time.Second, ticks: 1, replay: consensus.Replay{}, walls: [5]int64{0, 1000, 1000, 1000}}
	for i := range r.pipelines {
		r.pipelines[i].Streams = new(Streams)
	}
	r.slots, r.slicer = allIn7, new(Slicer)
	r.Group = New(r, Load(consensus.Founding(id, 1, plan), kv.New()), plan)
	r.elect()
	r.acknowledge()
	return r
}

func (r *rig) Self() placement.NodeID                     { return 1 }
func (r *rig) Now() time.Duration                         { return r.now }
func (r *rig) Ticks() int                                 { return r.ticks }
func (r *rig) Random() uint64                             { return 1 }
func (r *rig) Logger() *slog.Logger                       { return slog.New(slog.DiscardHandler) }
func (r *rig) Synced() uint64                             { return 1 }
func (r *rig) CanRestate(int64) bool                      { return true }
func (r *rig) ReserveLog(int64) bool                      { return true }
func (r *rig) SendSnapshot(install *consensus.Message)    { r.Send(install) }
func (r *rig) DiscardSnapshots(placement.GroupID, uint64) {}
func (r *rig) Aside(job func())                           { r.asides++; job() }
func (r *rig) Ended(req *Request)                         { req.Deliver() }
func (r *rig) AwaitAside()                                {}
func (r *rig) TooLarge(bytes int) bool                    { return r.thin && bytes > 1000 }
func (r *rig) HasRoom(placement.GroupID, int64) bool      { return !r.full }
func (r *rig) Full(placement.GroupID) (bool, int64)       { return r.full, 1000 }
func (r *rig) TailBytesMax(stateBytes int64) int64        { return stateBytes }
func (r *rig) LogBytesMin() int64                         { return 0 }

func (r *rig) Overdue(placement.NodeID, *membership.Config) bool { return false }

func (*rig) NewTask(run Pausing) Task { return inturn.New(run) }
func (r *rig) Slicer() *Slicer        { return r.slicer }

func (r *rig) Announce(b Bulletin) {
	if r.notices = append(r.notices, b.Notices...); b.Skipped {
		r.skips = append(r.skips, b.Term)
	}
}

func (r *rig) Level() format.Level            { return format.Spoken.Newest }
func (r *rig) Slots() *placement.SlotTable    { return r.slots }
func (r *rig) Post(l *command.Letter, _ bool) { r.posted = append(r.posted, l) }

func (r *rig) Zone(placement.NodeID) string { return "" }

func (r *rig) Health(node placement.NodeID) consensus.Health {
	return consensus.Health{Linked: !r.unlinked[node], Stores: r.stores, Fit: true, Leases: r.leases, Wall: r.walls[node], Local: r.sync}
}

func (r *rig) Send(m *consensus.Message) {
	r.sent = append(r.sent, *m)
	if m.To == 2 && len(m.Entries) > 0 {
		r.log = append(slices.DeleteFunc(r.log, func(e *pb.Entry) bool { return e.GetIndex() > m.Index }), m.Entries...)
	}
}

func (r *rig) Write(record []byte) uint64 {
	r.expect(r.replay.Add(1, record) == nil, "a record makes no sense")
	return 1
}

func (r *rig) expect(holds bool, format string, args ...any) {
	r.t.Helper()
	if !holds {
		r.t.Fatalf(format, args...)
	}
}

func (r *rig) term() uint64 { return r.Status().Term }

// step passes on a message from node 2, in the present term unless it names one, and does not end the turn.
func (r *rig) step(m consensus.Message) {
	m.From, m.To, m.Term = 2, 1, max(m.Term, r.term())
	r.replica.Step(&m)
}

func (r *rig) hear(m consensus.Message) {
	r.step(m)
	r.Flush()
}

func (r *rig) tick() {
	r.Tick()
	r.Flush()
}

// latest returns the latest message of a kind.
func (r *rig) latest(kind consensus.Kind) consensus.Message {
	r.t.Helper()
	for _, m := range slices.Backward(r.sent) {
		if m.Kind == kind {
			return m
		}
	}
	r.t.Fatalf("it has sent no message of kind %d", kind)
	return consensus.Message{}
}

// depose has node 2 lead the next term.
func (r *rig) depose() { r.hear(consensus.Message{Kind: consensus.Heartbeat, Term: r.term() + 1}) }

// overwrite has node 2 lead the next term, and put an entry in place of all that was not applied.
func (r *rig) overwrite(committed bool) { r.hear(r.overwriting(committed)) }

func (r *rig) overwriting(committed bool) consensus.Message {
	at, term := r.replica.Applied(), r.term()+1
	entry := &pb.Entry{Term: &term, Index: new(at.Index + 1)}
	return consensus.Message{Kind: consensus.Append, Term: term, LogTerm: at.Term, Index: at.Index, Commit: at.Index + wire.Bit(committed), Entries: []*pb.Entry{entry}}
}

// elect makes the replica a leader that has yet to commit.
func (r *rig) elect() {
	r.step(consensus.Message{Kind: consensus.Heartbeat, Term: r.term() + 1})
	r.hear(consensus.Message{Kind: consensus.TimeoutNow})
	r.hear(consensus.Message{Kind: consensus.VoteReply, Addressee: r.latest(consensus.Vote).Mark.Incarnation})
}

func (r *rig) last() *pb.Entry { return r.log[len(r.log)-1] }

func (r *rig) acknowledgement() consensus.Message {
	return consensus.Message{Kind: consensus.AppendReply, Index: r.last().GetIndex()}
}

func (r *rig) acknowledge() { r.hear(r.acknowledgement()) }

func (r *rig) confirmation() consensus.Message {
	return consensus.Message{Kind: consensus.ConfirmReply, Index: r.latest(consensus.Confirm).Index}
}

func (r *rig) confirm() { r.hear(r.confirmation()) }

// submit does not end the turn. All requests are of one stream, unless the test changes the session.
func (r *rig) submit(c command.Batch) *Request {
	c.Slot = slotOfK
	req := &Request{Session: r.session, Batch: c, Caller: make(Signal, 2)}
	r.pipelines[r.session].Add(req)
	r.Submit(req)
	return req
}

func (r *rig) add(n int64) *Request { return r.submit(commandtest.Batch("incrby", "k", n)) }
func (r *rig) get() *Request        { return r.submit(commandtest.Batch("get", "k")) }

// seen has the client read these replies before it sends more.
func (r *rig) seen(requests ...*Request) {
	for _, req := range requests {
		req.pipeline.Replied(req)
		req.pipeline.Lift()
	}
}

// ended requires the outcome of each request; 0 for none yet.
func (r *rig) ended(outcome Outcome, requests ...*Request) {
	r.t.Helper()
	for i, req := range requests {
		r.expect(req.Outcome == outcome, "request %d has outcome %d, not %d", i, req.Outcome, outcome)
	}
}

func (r *rig) found(read *Request, want string) {
	r.t.Helper()
	r.ended(Done, read)
	got := read.Reply.First().Bytes
	r.expect(string(got) == want, "it read %q, not %q", got, want)
}

func (r *rig) CanSendSnapshot(placement.GroupID, placement.NodeID, bool) bool { return true }

func (r *rig) CouldCommit(placement.NodeID, *membership.Config, ...placement.NodeID) bool {
	return true
}

func (r *rig) Overran(took time.Duration) bool {
	r.overran += took
	return took > time.Millisecond
}
