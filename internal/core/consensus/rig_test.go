package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// A rig is the host and the machine of one replica, on node 1. The test plays all the others.
// The simulator shows that the rules suffice; these tests hold the code to each of them.
type rig struct {
	*Replica
	t    rapid.TB
	plan placement.Group

	now                               time.Duration
	ticks                             int
	draws                             uint64
	leases, impatient, slowDisk, busy bool

	deaf    placement.NodeID // it is heard, but does not hear
	late    placement.NodeID // is overdue
	unfit   placement.NodeID
	dead    placement.NodeID
	healths map[placement.NodeID]Health // in place of those
	hub     placement.NodeID            // the others reach only this one

	records       [][]byte                  // one batch each
	doubts        map[int]recovery.Standing // by the record that they follow
	synced        uint64
	discardBefore uint64
	sent          []Message // and not yet taken
	said          map[string]bool
	appliedValues []string
}

func newRig(t rapid.TB, voters placement.NodeID) *rig {
	r := &rig{t: t, said: map[string]bool{}, doubts: map[int]recovery.Standing{}, plan: placement.Group{Leader: 1, Epoch: 1}}
	for node := range voters {
		r.plan.Members = append(r.plan.Members, node+1)
	}
	r.Replica = New(r, r, Founding(7, 1, r.plan), r.plan)
	return r
}

func (r *rig) Self() placement.NodeID                         { return 1 }
func (r *rig) Now() time.Duration                             { return r.now }
func (r *rig) Ticks() int                                     { return r.ticks }
func (r *rig) Random() uint64                                 { r.draws++; return r.draws * 2 * retryTicks }
func (r *rig) Logger() *slog.Logger                           { return slog.New(slog.DiscardHandler) }
func (r *rig) Synced() uint64                                 { return r.synced }
func (r *rig) ReserveLog(bytes int64) bool                    { return bytes <= catchUpBytesMax }
func (r *rig) CanRestate(bytes int64) bool                    { return bytes <= 8<<20 }
func (r *rig) SendSnapshot(install *Message)                  { r.Send(install) }
func (r *rig) DiscardSnapshots(_ placement.GroupID, i uint64) { r.discardBefore = i }
func (r *rig) Memo() Memo                                     { return Memo{} }
func (r *rig) Remember(Memo)                                  {}
func (r *rig) Impatient() bool                                { return r.impatient }
func (r *rig) Restore()                                       {}
func (r *rig) Deposed()                                       {}

const catchUpBytesMax = 8 << 20

func (r *rig) CanSendSnapshot(placement.GroupID, placement.NodeID, bool) bool { return !r.busy }

func (r *rig) CouldCommit(node placement.NodeID, c *membership.Config, without ...placement.NodeID) bool {
	reached := c.Reached(func(id membership.ID) uint64 {
		return uint64(wire.Bit(id.Node() == node || id.Node() != r.dead && !slices.Contains(without, id.Node())))
	})
	return r.Health(node).Stores && node != r.dead && reached > 0 && !slices.Contains(without, r.hub)
}

func (r *rig) Overdue(node placement.NodeID, _ *membership.Config) bool {
	return node == r.late
}

func (r *rig) Zone(placement.NodeID) string { return "" }

func (r *rig) Health(node placement.NodeID) Health {
	if health, ok := r.healths[node]; ok {
		return health
	}
	return Health{Linked: node != r.deaf, Stores: true, Fit: node != r.unfit, Leases: r.leases}
}

func (r *rig) Send(m *Message) { r.sent, r.said[m.String()] = append(r.sent, *m), true }

func (r *rig) Write(record []byte) uint64 {
	r.records = append(r.records, slices.Clone(record))
	return uint64(len(r.records))
}

func (r *rig) Apply(entries Entries) {
	for at, data := range entries.All() {
		r.appliedValues = append(r.appliedValues, fmt.Sprint(at, data))
	}
}

func (r *rig) expect(holds bool, format string, args ...any) {
	r.t.Helper()
	if !holds {
		r.t.Fatalf(format, args...)
	}
}

// hear is a turn that takes in the messages, and one more after each sync.
func (r *rig) hear(messages ...Message) {
	for _, m := range messages {
		m.To, m.Mark.Incarnation = cmp.Or(m.To, r.id), cmp.Or(m.Mark.Incarnation, 1)
		r.Step(&m)
	}
	r.Flush()
	for !r.slowDisk && r.synced < uint64(len(r.records)) {
		r.synced = uint64(len(r.records))
		r.Flush()
	}
}

// tick leaves the clock alone.
func (r *rig) tick(n int) {
	for range n {
		r.ticks++
		r.Tick()
		r.hear()
	}
}

// take returns the messages of a kind that were sent since the last call, and forgets all the rest.
func (r *rig) take(kind Kind) []Message {
	sent := slices.DeleteFunc(r.sent, func(m Message) bool { return m.Kind != kind })
	r.sent = nil
	return sent
}

func (r *rig) replay() Replay {
	replay := Replay{}
	for i, record := range r.records {
		if err := replay.Add(uint64(i+1), record); err != nil {
			r.t.Fatal(err)
		}
		replay.Doubt(r.doubts[i])
	}
	return replay
}

// restart loses what was not synced.
func (r *rig) restart() {
	r.records, r.sent = r.records[:r.synced], nil
	r.Replica = New(r, r, r.replay()[7], r.plan)
	r.hear()
}

func (r *rig) restartAs(standing recovery.Standing) {
	last := len(r.records) - 1
	r.synced, r.doubts[last] = uint64(len(r.records)), max(r.doubts[last], standing)
	r.restart()
}

// next returns node 2's next append in the replica's term.
func (r *rig) next(commit uint64, entries ...entry) Message {
	last := r.log.last()
	return Message{
		Kind: Append, From: 2, Term: r.term, LogTerm: last.Term, Index: last.Index, Commit: commit,
		Entries: raftEntries(last.Index+1, len(entries), func(i int) entry { return entry{r.term, entries[i].kind, entries[i].data} }),
	}
}

// follow has node 2 lead the term, and append the entries without committing them.
func (r *rig) follow(term uint64, entries ...entry) {
	r.hear(Message{Kind: Heartbeat, From: 2, Term: term})
	m := r.next(0, entries...)
	r.hear(m, Message{Kind: Heartbeat, From: 2, Term: term})
}

// stand makes the replica a candidate at once, as a hand-over does.
func (r *rig) stand() {
	r.follow(r.term + 1)
	r.hear(Message{Kind: TimeoutNow, From: 2, Term: r.term})
}

// preStand waits until the replica asks for pre-votes, and returns how many ticks that took.
func (r *rig) preStand() (ticks int) {
	for r.sent = nil; len(r.take(PreVote)) == 0; ticks++ {
		r.expect(ticks < 1000, "it never stands")
		r.tick(1)
	}
	return ticks
}

// win makes the replica a leader that every voter has acknowledged.
func (r *rig) win() {
	r.stand()
	for _, id := range r.config.Voters[1:] {
		r.hear(r.voteOf(id))
	}
	r.commitWith(r.config.Voters[1:]...)
	r.expect(r.Serving(), "it did not win")
	r.sent = nil
}

func (r *rig) voteOf(id membership.ID) Message {
	return Message{Kind: VoteReply, From: id, Term: r.term, Addressee: r.incarnation}
}

func (r *rig) ackOf(id membership.ID) Message {
	return Message{Kind: AppendReply, From: id, Term: r.term, Index: r.log.last().Index}
}

func (r *rig) commitWith(ids ...membership.ID) {
	for _, id := range ids {
		r.hear(r.ackOf(id))
	}
}

// propose appends an entry as the leader.
func (r *rig) propose() {
	r.Propose([]byte("x"))
	r.hear()
}

// want gives the replica a map of the next epoch.
func (r *rig) want(nodes ...placement.NodeID) {
	r.Want(placement.Group{Leader: 1, Epoch: r.target.Epoch + 1, Members: nodes})
}

// as marks a message as that of an unsound replica.
func as(standing recovery.Standing, m Message) Message {
	m.Mark = recovery.Mark{Incarnation: 3, Standing: standing, Generation: membership.Generation(standing) << 32}
	return m
}

// seal is a change of members that changes nothing.
var seal = recording(0, 0)

// recording is a seal that records a replica's generation.
func recording(id membership.ID, generation membership.Generation) entry {
	data, _ := proto.Marshal(&pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeUpdateNode.Enum(), NodeId: new(uint64(1))}},
		Context: membership.Generations{}.With(id, generation).Append(membership.Target{}.Append(nil)),
	})
	return entry{kind: pb.EntryConfChangeV2, data: data}
}
