// Package front speaks to clients. It turns their commands into operations,
// hands those to the node, and writes the replies in the order asked.
//
// A few loops each serve their own connections in turns, so an idle one costs neither a goroutine nor a buffer, and
// nothing about it needs a lock. What must hold for all of them belongs to the Server. Requests pass to the node's loop and back in lists:
//
//	lobby -> door -> conn -> command -> call -> Exchange -> the store
//	                  ^                          |   ^          |
//	                  +-------- Answered <-------+   +----------+
package front

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/front/survey"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
)

// Config is what a Server needs from the process around it. Every field but Pollers may be zero.
type Config struct {
	// Pollers has one for each of the server's loops, and at most LoopsMax.
	Pollers poll.Pollers
	// Admin maps each lower-case verb of `TAPPET verb [argument]` to its work.
	Admin map[string]AdminFunc
	// UseOfVerb says who else than an admin may send a verb, and how it is recorded.
	UseOfVerb func(verb string, argument []byte) VerbUse
	// Audit is the process's record of logins, refusals and admins' actions.
	Audit *auditlog.Log
	// Lobby holds clients until they have logged in. The process's ports share one.
	Lobby *lobby.Lobby
	// TLS, if set, is required of every client.
	TLS *security.Port
	// Users returns those who may connect now. Without it, anyone is an admin.
	Users func() *security.Users
	// ConnectionsMax is 65,536 by default. The limit on open files may lower it.
	ConnectionsMax int
	// MemoryBytesMax, if set, returns the node's limit on data, which clients may ask for.
	MemoryBytesMax func() int64
	// Keys counts at once the keys of the groups that the node leads, and DataBytes what MemoryBytesMax bounds.
	Keys      func() KeyCount
	DataBytes func() int64
	// Conditions returns at once what each group's leader says of it, by GroupID. It is called only after Attach.
	Conditions func() []group.Condition
	// Failed reports at once whether clients should be told that the whole cluster has failed. It too is called only after Attach.
	Failed func() bool
	// AgreedTime returns the cluster's time. The default is this machine's.
	AgreedTime func() time.Time
	// TokenTime returns the time by which forwarders should date their tokens. The default is AgreedTime.
	TokenTime func() time.Time
	// GuessesTime, if set, reports whether TokenTime may be that of a wrong clock, because too few others have been heard.
	GuessesTime func() bool
	// DisputesTime, if set, reports whether the clocks that AgreedTime might go by disagree.
	DisputesTime func() bool
	// PlainAddr is where clients reach the node's plain address, if it has one.
	PlainAddr string
	// Plain is set if this server is itself a plain address.
	Plain *Plain
	// NewRelay makes the Relay of one loop, which takes a turn after each call of wake. It is needed for publishing and subscribing.
	NewRelay func(wake func()) Relay
	// SubscriberSilence is how long a slot's messages may be out of reach before its subscribers are closed. With 0, they never are for that.
	SubscriberSilence time.Duration
	// Beside is another server of the process, if there is one. The two then share ConnectionsMax, and the pools of memory.
	Beside *Server
	Log    *slog.Logger

	tick time.Duration // tests shorten it
}

// An AdminFunc runs on a goroutine of its own. Its result is sent as JSON.
type AdminFunc = func(ctx context.Context, argument []byte) (any, error)

// A Store runs requests for any goroutine, and answers each exactly once. Submit never blocks,
// and does not keep the slice.
type Store interface {
	Submit(...*group.Request)
}

// A Server serves one client port.
type Server struct {
	config  Config
	started time.Time
	loops   []*loop
	member  atomic.Pointer[member] // nil until the node belongs to a cluster
	tasks   context.Context        // of the commands that run off the loop

	sessions, moved, failed, slowed, dropped, loginsFailed atomic.Uint64

	files       int // see filesForClients
	linkFiles   int
	connections *census
	blocked     atomic.Int64 // of those, the ones whose commands may be blocked
	wasWell     atomic.Bool  // see awaitsPeers
	surveys     survey.Shared

	memory      *budget.Address
	clients     clients
	large       largeWindow
	laggards    laggards
	latestLogin atomic.Pointer[Credentials]
	loginsAsked sync.Map               // See learnLogin.
	turnsAway   atomic.Pointer[string] // See TurnAway.
	scripts     scriptCache
	draining    draining
	checkers    checkers
	lullEnds    atomicTime
	warned      nameSet // These reasons have been logged in this tick.

	waitsMu       sync.Mutex
	reads, writes Waits

	addr            string // where it listens
	names           names
	gauges          gauges
	slow            slowLog
	clusterKeyCount keyCountCache
}

type member struct {
	store Store
	view  func() *placement.View
}

const (
	// Time is counted in ticks, so that a pause of the server is not held
	// against its clients. Stopping shortens the tick, and so every wait.
	tickStopping  = 25 * time.Millisecond
	patienceTicks = 10
	stopWaitMax   = 5 * time.Second
)

// New returns a server that answers everything but data commands, until Attach.
func New(config Config) *Server {
	config.Log = cmp.Or(config.Log, slog.Default())
	config.Audit = cmp.Or(config.Audit, new(auditlog.Log))
	config.tick = cmp.Or(config.tick, time.Second)
	files, linkFiles := filesForClients()
	config.ConnectionsMax = min(cmp.Or(config.ConnectionsMax, connectionsDefault), files)
	if config.AgreedTime == nil {
		config.AgreedTime = time.Now
	}
	if config.TokenTime == nil {
		config.TokenTime = config.AgreedTime
	}
	if config.Lobby == nil {
		config.Lobby = lobby.New(config.Log)
	}
	s := &Server{config: config, started: time.Now(), files: files, linkFiles: linkFiles}
	s.connections = &census{of: map[origin]int{}, spares: spares{all: map[*lobby.Guest]struct{}{}}}
	process := new(budget.Process)
	if config.Beside != nil {
		s.connections, process = config.Beside.connections, config.Beside.memory.Process()
	}
	s.memory = process.NewAddress(config.Pollers.Wake)
	s.clients.all, s.laggards.ticksLeft = map[origin]*client{}, map[origin]int{}
	s.checkers.all = map[netip.Prefix]checker{}
	s.large.lanes, s.large.lines = map[placement.GroupID]lane{}, map[lineKey]*line{}
	for i, poller := range config.Pollers {
		s.loops = append(s.loops, newLoop(s, i, poller))
	}
	latestServer.Store(s)
	return s
}

// first returns the loop that has the subscribers, and does the server's own chores.
func (s *Server) first() *loop { return s.loops[0] }

// Attach starts the serving of data. view must be quick, and never return nil.
func (s *Server) Attach(store Store, view func() *placement.View) {
	s.member.Store(&member{store, view})
}

// Serve serves a TCP listener until ctx ends. It then takes no more commands,
// answers those that it has taken, closes every connection and returns. Its loops must run until then.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var running sync.WaitGroup
	defer running.Wait()
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	s.tasks, s.addr = serving, listener.Addr().String()
	defer listener.Close()

	widenFileTable(s.config.ConnectionsMax - 1)
	running.Go(func() { s.keepTime(serving) })
	port := lobby.Port{Listener: listener, Greet: s.greet, Patience: patienceTicks * s.config.tick, Open: s.config.Users == nil && s.config.TLS == nil}
	if s.isPlain() {
		port.Grace = loginGrace
		defer s.beginLull()
	} else {
		context.AfterFunc(ctx, stop)
	}
	return s.config.Lobby.Serve(ctx, port)
}

// Stats are totals since the start, except for Connections.
type Stats struct {
	Connections   int
	Commands      uint64
	Moved         uint64 // operations that were sent on to another node
	Failed        uint64 // operations answered CLUSTERDOWN, TRYAGAIN, OOM or UNCERTAIN
	Slowed        uint64 // times that a turn ended with a connection still waiting
	Dropped       uint64 // connections that were refused, or closed for their conduct
	LoginsFailed  uint64
	Undelivered   uint64 // see Relay
	Reads, Writes Waits  // whatever their outcome
}

// Stats may be called from any goroutine.
func (s *Server) Stats() Stats {
	s.waitsMu.Lock()
	defer s.waitsMu.Unlock()
	var undelivered uint64
	if relay := s.first().relay; relay != nil {
		undelivered = relay.Undelivered()
	}
	return Stats{s.connections.open(), s.commands(), s.moved.Load(), s.failed.Load(), s.slowed.Load(), s.dropped.Load(), s.loginsFailed.Load(), undelivered, s.reads, s.writes}
}

func (s *Server) commands() (total uint64) {
	for _, l := range s.loops {
		total += l.commands.Load()
	}
	return total
}
