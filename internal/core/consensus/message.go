package consensus

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Kind says what a message is for. Kinds are on the wire: never renumber them.
type Kind uint8

// Raft's own messages, with the library's fields.
const (
	Append Kind = iota + 1
	AppendReply
	Heartbeat // LogTerm is that of the entry at Commit; Reject, that no acknowledgement of that has counted
	HeartbeatReply
	PreVote
	PreVoteReply
	Vote
	VoteReply
	TimeoutNow
	Install // a snapshot at (LogTerm, Index) with its Config; the state travels beside the message
)

// Tappet's messages.
const (
	Confirm      Kind = iota + 32 // "is Term still the newest?" Index is the round
	ConfirmReply                  // "it is"
	Ask                           // "who are the members? Make me one, if I should be"
	Report                        // the answer: Term, Config, Leader, and the LogTerm of its last entry
	Digest                        // "at (LogTerm, Index), my state hashed to Hint". Commit is its source, if it is a copy
)

// Post is for no replica. Its Body is a letter from one group to another, its Index the node that wrote that, and its Term how many have passed it on.
const Post Kind = 40

var raftTypes = [...]pb.MessageType{
	Append: pb.MsgApp, AppendReply: pb.MsgAppResp,
	Heartbeat: pb.MsgHeartbeat, HeartbeatReply: pb.MsgHeartbeatResp,
	PreVote: pb.MsgPreVote, PreVoteReply: pb.MsgPreVoteResp,
	Vote: pb.MsgVote, VoteReply: pb.MsgVoteResp,
	TimeoutNow: pb.MsgTimeoutNow, Install: pb.MsgSnap,
}

// transferContext marks a vote that the leader itself asked for; the library
// grants one even while it knows that leader.
var transferContext = []byte("CampaignTransfer")

// A Message goes from one replica of a group to another.
type Message struct {
	Kind     Kind
	Group    placement.GroupID
	From, To membership.ID
	Mark     recovery.Mark // the sender's
	// Addressee is the incarnation of To that a vote is for.
	Addressee uint64

	Term     uint64
	LogTerm  uint64
	Index    uint64
	Commit   uint64
	Hint     uint64
	Reject   bool
	Transfer bool
	Entries  []*pb.Entry
	Config   *membership.Config
	Leader   membership.ID
	Memo     Memo   // with a Heartbeat
	Body     []byte // of a Post
}

// leads reports whether m is a leader's sign of life. Its Hint is then the leader's tick.
func (m *Message) leads() bool { return m.Kind == Append || m.Kind == Heartbeat }

func (m *Message) position() Position { return Position{m.LogTerm, m.Index} }

var kindNames = [...]string{
	Append: "Append", AppendReply: "AppendReply", Heartbeat: "Heartbeat", HeartbeatReply: "HeartbeatReply",
	PreVote: "PreVote", PreVoteReply: "PreVoteReply", Vote: "Vote", VoteReply: "VoteReply",
	TimeoutNow: "TimeoutNow", Install: "Install",
	Confirm: "Confirm", ConfirmReply: "ConfirmReply", Ask: "Ask", Report: "Report", Digest: "Digest", Post: "Post",
}

func (m *Message) String() string {
	return fmt.Sprintf("group %d %v->%v %s term %d log %d/%d +%d commit %d reject %v standing %d leader %v %v",
		m.Group, m.From, m.To, kindNames[m.Kind], m.Term, m.LogTerm, m.Index, len(m.Entries), m.Commit, m.Reject, m.Mark.Standing, m.Leader, m.Config)
}

// Append appends the encoding of m to b.
func (m *Message) Append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(m.Kind), uint64(m.Group), uint64(m.From), uint64(m.To), uint64(m.Mark.Generation), m.Term, m.Index)
	if m.Kind == Confirm || m.Kind == ConfirmReply {
		return b
	}
	if m.Kind == Post {
		return wire.AppendBytes(b, m.Body)
	}
	b = wire.AppendUints(b, m.Mark.Incarnation, uint64(m.Mark.Standing), m.Addressee)
	b = wire.AppendUints(b, m.LogTerm, m.Commit, m.Hint, wire.Bit(m.Reject), wire.Bit(m.Transfer))
	switch m.Kind {
	case Append:
		b = appendEntries(b, m.Entries)
	case Heartbeat:
		b = wire.AppendUints(b, m.Memo[:]...)
	case Install, Report:
		b = wire.AppendUints(m.Config.Append(b), uint64(m.Leader))
	}
	return b
}

// Decode sets m to the next message of d. Its entries point into d's input, and take the place of those that it had.
func (m *Message) Decode(d *wire.Decoder) error {
	spare := m.Entries[:0]
	*m = Message{
		Kind: Kind(d.Uint()), Group: placement.GroupID(d.Uint()), From: membership.ID(d.Uint()), To: membership.ID(d.Uint()),
		Mark: recovery.Mark{Generation: membership.Generation(d.Uint())},
		Term: d.Uint(), Index: d.Uint(), Entries: spare,
	}
	if m.Kind == Confirm || m.Kind == ConfirmReply {
		return d.Err()
	}
	if m.Kind == Post {
		m.Body = d.Bytes()
		return d.Err()
	}
	m.Mark.Incarnation, m.Mark.Standing, m.Addressee = d.Uint(), DecodeStanding(d), d.Uint()
	m.LogTerm, m.Commit, m.Hint, m.Reject, m.Transfer = d.Uint(), d.Uint(), d.Uint(), d.Bool(), d.Bool()
	switch m.Kind {
	case Append:
		m.Entries = decodeEntries(spare, d, m.Index+1)
	case Heartbeat:
		m.Memo = Memo{d.Uint(), d.Uint()}
	case Install, Report:
		m.Config, m.Leader = new(membership.DecodeConfig(d)), membership.ID(d.Uint())
	}
	// The library would take a message without a term for one of its own.
	ofRaft := m.Kind >= Append && m.Kind <= Install && m.Term != 0
	if !ofRaft && m.Kind != Ask && m.Kind != Report && m.Kind != Digest {
		d.Fail()
	}
	return d.Err()
}

// A raftMessage is room for a message as the library wants it, which has a pointer for each field.
type raftMessage struct {
	pb.Message
	kind                                         pb.MessageType
	reject                                       bool
	from, to, term, logTerm, index, commit, hint uint64
}

// set returns m for one step. The library's answers point into the box, so they must be processed before the next.
func (box *raftMessage) set(m *Message) *pb.Message {
	*box = raftMessage{
		kind: raftTypes[m.Kind], reject: m.Reject, from: uint64(m.From), to: uint64(m.To),
		term: m.Term, logTerm: m.LogTerm, index: m.Index, commit: m.Commit, hint: m.Hint,
	}
	out := &box.Message
	out.Type, out.Reject, out.From, out.To = &box.kind, &box.reject, &box.from, &box.to
	out.Term, out.LogTerm, out.Index, out.Commit, out.RejectHint = &box.term, &box.logTerm, &box.index, &box.commit, &box.hint
	out.Entries = m.Entries
	if m.Transfer {
		out.Context = transferContext
	}
	if m.Kind == Install {
		out.Snapshot = raftSnapshot(m.position(), m.Config)
	}
	return out
}

func fromRaft(m *pb.Message) Message {
	return Message{
		Kind: Kind(slices.Index(raftTypes[:], m.GetType())), To: membership.ID(m.GetTo()),
		Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(), Hint: m.GetRejectHint(),
		Reject: m.GetReject(), Transfer: len(m.Context) > 0, Entries: m.Entries,
	}
}

func raftSnapshot(at Position, c *membership.Config) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &at.Term, Index: &at.Index, ConfState: confState(c)}}
}

func appendEntries(b []byte, entries []*pb.Entry) []byte {
	b = wire.AppendUints(b, uint64(len(entries)))
	for _, e := range entries {
		b = wire.AppendBytes(wire.AppendUints(b, e.GetTerm(), uint64(e.GetType())), e.Data)
	}
	return b
}

// decodeEntries uses the entries beyond the end of spare again, if there are enough.
func decodeEntries(spare []*pb.Entry, d *wire.Decoder, first uint64) []*pb.Entry {
	n := d.Count()
	if n > cap(spare) {
		spare = raftEntries(first, n, func(int) entry { return entry{} })
	}
	for i, e := range spare[:n] {
		*e.Index, *e.Term, *e.Type, e.Data = first+uint64(i), d.Uint(), pb.EntryType(d.Uint()), d.Bytes()
	}
	return spare[:n]
}
