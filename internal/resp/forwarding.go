package resp

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/wire"
)

// TryMax is the longest that a Batch stays blocked. It leaves most of a token's life for learning what a lost try did.
const TryMax = 10 * time.Second

// ErrRecalled is the cause with which a Batch's Interest ends if its client is still there, and must be given whatever the wait has taken.
var ErrRecalled = errors.New("the wait was recalled")

// A Batch is commands for one slot, as a forwarder sends them to their leader:
//
//	[[FIRST ticket] ONCE key token] BATCH key mode commands [elapsed] [@number]
//
// The key is any of the slot. The mode is a number, which a space and the Label may follow. The answer is in the Exact version of the protocol.
// A command may block only if the batch says for how many microseconds it has waited already.
//
// The reply to a batch that has a number may pass those to earlier commands, and is then preceded by a line with @ and that number.
// A reply with no such line answers the oldest command that has had none. Only a node whose Greeting says so may be sent numbers.
type Batch struct {
	Slot     uint16
	Mode     BatchMode
	Commands []byte // They are in the encoding of package command.
	// WithSources, if set, says that Commands names scripts only by their SHAs. It returns them for a node that lacks one.
	WithSources func() []byte
	Writes      bool
	Spans       bool     // It may wait for other groups, and so is to hold up no batch that does not.
	Token       [16]byte // If this is not zero, the forwarder's client chose it, and every attempt keeps it.

	// CameRound says that another node's forwarder sent it, so it may go only to the leader.
	CameRound bool

	// Queued is how long a batch that cannot block has waited at its forwarder. Unless it is 0, it is sent as the elapsed time.
	Queued time.Duration

	// Label names the forwarder's client, for SLOWLOG and `tappet top`. It is also how a leader knows a forwarder.
	Label string

	// Read, if set, is a command about the slot that changes nothing. It is sent as it is, in place of the BATCH.
	Read []string

	// Blocks says that the batch is a lone command which may block.
	Blocks bool
	// Interest ends when the client of a command that blocks has left.
	Interest context.Context
	// Patience is how long a wait has for its answer, once it has timed out or been recalled.
	Patience time.Duration
	// Waiting can end the batch before its deadline, or let it go on beyond that.
	retry.Waiting
	// First says that Token came with FIRST, so that nobody else sends it while its client still waits for this reply.
	First bool
	// Relayed says that the forwarder's client waits in tries by itself, so a reply.Pending is for that client.
	// If this is such a try, BlockedAt is when the wait began.
	Relayed   bool
	BlockedAt time.Time
	// HasRoom, if set, says whether there is room for the reply to a write. While there is none, no attempt begins afresh.
	HasRoom func() bool
	// Reserve, if set, is asked for room for the reply. If it has none, the batch is sent again, and a write keeps its token.
	Reserve func(*reply.Values) error

	Reply reply.Values
	// Doubted is the token of a write that has ended with its outcome unknown.
	Doubted [16]byte
}

// NumberKind begins the number of a Batch, both as its argument and before its reply.
const NumberKind = '@'

// AppendNumber appends the line that goes before the reply to a Batch with that number.
func AppendNumber(b []byte, number int64) []byte {
	return append(strconv.AppendInt(append(b, NumberKind), number, 10), "\r\n"...)
}

// OpenTicket ends a ticket that may be followed by the 16 bytes of a token. That one must then rise, in place of the write's own.
const OpenTicket = "+"

// A BatchMode is a set of the bits below.
type BatchMode uint8

const (
	AsTransaction BatchMode = 1 << iota // The reply is an array with a value for each command.
	ForRESP3                            // Commands whose replies differ in shape give that of RESP3.
	Joined                              // The transaction is made of several requests. See command.Batch.
	KeepsToken                          // The client chose the token. So every try of a command that blocks has it, and no pop is withdrawn.
	InDatabase                          // The slot is not the key's, but that of the database whose home that is. Package dispatch sets this.
	AsReader                            // The batch runs only for a read-only user, so no attempt can write. Any other gets ErrNoReader.

	BatchModeMax = AsTransaction | ForRESP3 | Joined | KeepsToken | InDatabase | AsReader
)

// ErrNoReader tells the sender of a batch with AsReader to send it again without.
const ErrNoReader ServerError = "ERR this user is no longer read-only"

// Exact is the version in which a Batch is answered. It is RESP3, but keeps two things that the forwarder needs. A null array
// stays one. A command's own error is a blob error, so that a simple error always comes from the store and is about the whole batch.
const Exact Version = 4

// A Greeting is a node's answer to CLIENT GREETING, which is an array of these fields in order.
type Greeting struct {
	Cluster   string // The cluster's id.
	Role      string // The connection's, with any limits after it, so that a proxy of release 1.1 refuses such a user. It is empty if the cluster has no users.
	Plain     string // The node's plain address, if it has one.
	UnixMilli int64  // The time by most of the node's peers, which is what tokens are judged by.
	Guessed   bool   // The node has heard too few clocks to know that time. It is sent as 0 or 1.
	Disputed  bool   // The clocks that it has heard disagree, so TIME must not tell that time. It is sent likewise.

	// Release 1.1 sends neither of these.
	Patience     time.Duration // The login's, or 0. It is sent in nanoseconds.
	TakesNumbers bool          // A Batch may have a number.
}

// Append appends the greeting as a reply.
func (g Greeting) Append(b []byte) []byte {
	b = AppendBulk(AppendBulk(AppendBulk(AppendArray(b, 8), g.Cluster), g.Role), g.Plain)
	b = AppendInt(AppendInt(AppendInt(b, g.UnixMilli), int64(wire.Bit(g.Guessed))), int64(wire.Bit(g.Disputed)))
	return AppendInt(AppendInt(b, int64(g.Patience)), int64(wire.Bit(g.TakesNumbers)))
}

// NodeLibrary is the lib-name that a node's forwarder gives at another node's plain address.
const NodeLibrary = "tappet-node"

// NoClusterSupport is a plain address's answer to CLUSTER. Clients know a standalone Redis by these words.
const NoClusterSupport = "ERR This instance has cluster support disabled"
