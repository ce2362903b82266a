package front

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/front/audience"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// Plain makes a Server a plain address, which looks like one standalone Redis. It is never Attached.
// Its requests go to a forwarder, which keeps each connection's order by itself.
type Plain struct {
	// Cluster returns the cluster's id, or "" while there is none.
	Cluster func() string
	// Trouble returns the error that health checks are to get now, or "".
	Trouble func() string
	// Forward sends one step of a SCAN or its like, and waits for the reply until the deadline.
	Forward func(_ Credentials, _ *resp.Batch, deadline time.Time) error
	// AskLeaders yields the answers of the nodes that lead to a question, until the context's deadline.
	AskLeaders func(_ context.Context, _ Credentials, words ...string) iter.Seq[resp.Value]
	// LearnLogin, if set, asks the cluster about a login that Config.Users lacks, and adds it there if it is right.
	// It may block. An error means that the cluster did not say.
	LearnLogin func(Credentials) error
	// Patience is the listener's setting, or 0. IsProxy chooses the defaults. See patience.For.
	Patience time.Duration
	IsProxy  bool
	// Warn, if set, passes a report to the HearWarnings of the other nodes' plain addresses. It must not block.
	Warn func([]patience.Warning)
	// Reach, if set, says how many of those answer. It must not block, and says something new only 0.5 s after it has been asked.
	Reach func() patience.Reach
	// AskForLull, if set, calls the Lull of the other nodes' plain addresses, and returns by the context's deadline.
	AskForLull func(context.Context)
	// Tallying is nil at a proxy.
	Tallying *Tallying

	marks    sharedMarks
	warnings sharedWarnings
}

// Credentials are what a client logged in with. They are empty if the cluster has no users.
type Credentials = audience.User

// A Sender is the Caller of each request that a plain address takes.
type Sender interface {
	group.Caller
	// Identity returns who sent the request. Connections of one client have the same number, and numbers start at 1.
	Identity() (_ *Credentials, client int)
	// Label names the request's connection, for people to read.
	Label() string
	// MindsOrder is false after CLIENT UNORDERED, which lets the connection's requests run side by side.
	MindsOrder() bool
	// Pipelines reports whether the request came while its connection was owed another reply.
	Pipelines() bool
	// CameRound reports whether the request is on a detour from another node's forwarder.
	CameRound() bool
	// Context is for a request that MayWait, and ends if its client leaves.
	Context() context.Context
	// Deadline returns when to give the request up. If it blocks, that is its patience after its timeout.
	Deadline() (_ time.Time, patience time.Duration)
	// PutOff returns what becomes of that deadline, once a command before it has succeeded at the given time.
	PutOff(deadline, servedAt time.Time) time.Time
	// WaitsOutTrouble reports whether the client is better served by a long wait than by an error.
	WaitsOutTrouble() bool
	// WaitsForItem reports whether that is so once the request may have taken an item.
	WaitsForItem() bool
	// StaysPatient reports whether such a client is still there, and has no better place to go. Any goroutine may ask, until the request ends.
	StaysPatient() bool
	// IsAbandoned reports whether its connection is ending, and the request has had its patience, or the usual one. Any goroutine may ask that too.
	IsAbandoned(now time.Time) bool
	// MayTake reports whether the request's reply may be the only copy of data that it removes.
	MayTake() bool
	// OnlyTakes reports whether it surely removes all that it replies with.
	OnlyTakes() bool
	// Entry returns the request's in the address's book, or nil if it is no open write.
	Entry() *tally.Entry
	// IsFollowed reports whether input has come behind the request. Only the loop may ask.
	IsFollowed() bool
	// SeenAt returns the cluster's time up to which the end of its connection would have been seen. Only the loop may ask that too.
	SeenAt() time.Time
	// KeepReply gives back what the request's Budget has spent so far, and makes that agree to any reply.
	KeepReply()
	// HasRoom reports whether a request that MayTake may be begun now. Any goroutine may ask, until the request ends.
	HasRoom() bool
	// Refuse ends the request with an error of the store. It must then be delivered, like any other.
	Refuse(why string)
}

func (k *call) Identity() (*Credentials, int) { return k.credentials, k.conn.client.number }

func (k *call) MindsOrder() bool { return !k.unordered }

func (k *call) Pipelines() bool { return !k.opens }

func (k *call) CameRound() bool { return k.cameRound }

func (c *conn) isFromNode() bool { return c.library == resp.NodeLibrary }

// noteSenders copies what a forwarder asks about connections into the calls that are about to leave, since it may ask much later.
func noteSenders(leaving []*group.Request) {
	for _, req := range leaving {
		if k, ok := req.Caller.(*call); ok {
			k.relayedFor, k.unordered, k.cameRound = k.Label(), k.conn.unordered, k.conn.isFromNode()
		}
	}
}

func (k *call) Refuse(why string) {
	k.conn.server.failed.Add(1)
	k.text = resp.AppendError(k.text, why)
}

func (s *Server) isPlain() bool { return s.config.Plain != nil }

// mode is what HELLO and INFO call the server.
func (s *Server) mode() string {
	if s.isPlain() {
		return "standalone"
	}
	return "cluster"
}

// runPlain runs a command that a plain address treats in its own way, and reports whether it was one.
func (c *conn) runPlain(cmd *row) bool {
	c.noteProgram(cmd)
	why, isFirst := "", !c.hasSpoken
	switch c.hasSpoken = !isFirst || cmd.Name != "auth"; {
	case cmd.Name == "ping" && c.database == 0: // No health check selects another, and Celery exits if it gets an error.
		if why = c.server.config.Plain.Trouble(); why == "" && isFirst && len(c.following()) == 0 && c.failsCheck() {
			return true
		}
	case cmd.Name == "cluster|scan" || cmd.Name == "cluster|countkeys": // The Go client sends these, and so does a proxy on a detour.
	case strings.HasSuffix(cmd.Name, "keysinslot") || cmd.Name == "cluster|topics" || cmd.Name == "cluster|feeds":
	case strings.HasPrefix(cmd.Name, "cluster"):
		why = resp.NoClusterSupport
	case cmd.Name == "tappet":
		why = "ERR this is a plain address; give a node's cluster address instead"
	}
	if why != "" {
		c.refuse(why)
	}
	return why != ""
}

// unknownLogin returns the credentials in an AUTH or a HELLO, if only the cluster can say whether they are right.
func (s *Server) unknownLogin(cmd *row, args [][]byte) (_ Credentials, unknown bool) {
	if cmd.role != security.Nobody || !s.isPlain() || s.config.Plain.LearnLogin == nil {
		return Credentials{}, false
	}
	at := slices.IndexFunc(args, func(arg []byte) bool { return bytes.EqualFold(arg, []byte("auth")) })
	if at < 0 || at == len(args)-1 {
		return Credentials{}, false
	}
	var name []byte
	password := args[at+1]
	if at+2 < len(args) {
		name, password = password, args[at+2]
	}
	_, secret := clusterid.Split(string(password))
	return Credentials{Username: string(name), Secret: secret}, s.config.Users().RoleOf(security.NewLogin(string(name), secret)) == security.Nobody
}

// waitsForLogin reports whether a command must wait until the cluster has been asked about its login.
// The question is a call with no reply, after which the command is taken again.
func (c *conn) waitsForLogin(cmd *row, args [][]byte) bool {
	credentials, unknown := c.server.unknownLogin(cmd, args)
	c.askedAboutLogin = unknown && !c.askedAboutLogin
	if !c.askedAboutLogin {
		return false
	}
	c.spawn(&row{slow: func(task, [][]byte) ([]byte, error) {
		c.loginUnchecked = c.server.config.Plain.LearnLogin(credentials)
		return []byte{}, nil
	}}, nil)
	return true
}
