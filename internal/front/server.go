// Package front speaks to clients. It turns their commands into operations,
// hands those to the node, and writes the replies in the order asked.
//
// A few event loops own all the connections, so that an idle one costs neither
// a goroutine nor a buffer, and so that everything that has arrived, from every
// client, reaches the node in one batch:
//
//	lobby -> door -> loop -> conn -> command -> call -> Store
//	                  ^                                   |
//	                  +------------- Answered ------------+
package front

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/security"
)

// Config is what a Server needs from the process around it. Every field may be zero.
type Config struct {
	// Admin maps each lower-case verb of `TAPPET verb [argument]` to its work.
	Admin map[string]AdminFunc
	// Lobby holds clients until they have logged in. The process's ports share one.
	Lobby *lobby.Lobby
	// TLS, if set, is required of every client.
	TLS *security.Port
	// Users returns those who may connect now. Without it, anyone is an admin.
	Users func() *security.Users
	// ConnectionsMax is 65,536 by default. The limit on open files may lower it.
	ConnectionsMax int
	// Loops is how many event loops to run; by default, as many as suit the cores.
	Loops int
	// Keys returns at once how many keys the groups that the node leads have, and how many of those expire.
	Keys func() (all, expiring int)
	Log  *slog.Logger

	tick time.Duration // tests shorten it
}

// An AdminFunc runs on a goroutine of its own. Its result is sent as JSON.
type AdminFunc func(ctx context.Context, argument []byte) (any, error)

// A Store runs requests, and answers each exactly once. Submit never blocks,
// and does not keep the slice.
type Store interface {
	Submit(...*group.Request)
	// Turns rises whenever the store has taken in all that was submitted.
	Turns() uint64
}

// A Server serves one client port.
type Server struct {
	config  Config
	started time.Time
	loops   []*loop
	member  atomic.Pointer[member] // nil until the node belongs to a cluster
	tasks   context.Context        // of the commands that run off the loops

	sessions, commands, moved, failed, slowed, dropped, loginsFailed atomic.Uint64

	connections atomic.Int64 // that have logged in
	busy        atomic.Int64 // of those
	replyBytes  atomic.Int64 // in large replies that wait for their turn
	matching    sync.Mutex   // a pattern can take long, so all of them together get one core

	waitsMu       sync.Mutex
	reads, writes Waits
}

type member struct {
	store Store
	view  func() *placement.View
}

const (
	loopsMax = 4
	// A loop takes this many connections before the next takes any: clients
	// that share a loop share its wake-ups.
	loopConnectionsMin = 128

	// Time is counted in ticks, so that a pause of the server is not held
	// against its clients. Stopping shortens the tick, and so every wait.
	tickStopping  = 25 * time.Millisecond
	patienceTicks = 10
	stopWaitMax   = 5 * time.Second
)

// LoopsFor is how many event loops suit this many cores.
func LoopsFor(cores int) int { return min(1+cores/4, loopsMax) }

// New returns a server that answers everything but data commands, until Attach.
func New(config Config) *Server {
	config.Log = cmp.Or(config.Log, slog.Default())
	config.Loops = cmp.Or(config.Loops, LoopsFor(runtime.GOMAXPROCS(0)))
	config.tick = cmp.Or(config.tick, time.Second)
	config.ConnectionsMax = connectionsMax(config.ConnectionsMax)
	if config.Lobby == nil {
		config.Lobby = lobby.New(config.Log)
	}
	return &Server{config: config, started: time.Now()}
}

// Attach starts the serving of data. view must be quick, and never return nil.
func (s *Server) Attach(store Store, view func() *placement.View) {
	s.member.Store(&member{store, view})
}

// Serve serves a TCP listener until ctx ends. It then takes no more commands,
// answers those that it has taken, closes every connection and returns.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.tasks = ctx
	defer listener.Close()

	for range s.config.Loops {
		l, err := newLoop(s)
		if err != nil {
			for _, l := range s.loops {
				l.poller.Close()
			}
			return err
		}
		s.loops = append(s.loops, l)
	}
	for _, l := range s.loops {
		running.Go(func() { l.run(ctx) })
	}

	return s.config.Lobby.Serve(ctx, lobby.Port{
		Listener: listener, Greet: s.greet, Patience: patienceTicks * s.config.tick, Open: s.config.Users == nil && s.config.TLS == nil,
	})
}

func (s *Server) pickLoop() *loop {
	best := s.loops[0]
	for _, l := range s.loops[1:] {
		if n := best.population.Load(); n >= loopConnectionsMin && l.population.Load() < n {
			best = l
		}
	}
	return best
}

// Stats are totals since the start, except for Connections.
type Stats struct {
	Connections   int
	Commands      uint64
	Moved         uint64 // operations that were sent on to another node
	Failed        uint64 // operations answered CLUSTERDOWN, TRYAGAIN, OOM or UNCERTAIN
	Slowed        uint64 // heavy commands and replies that had to wait for their share of time
	Dropped       uint64 // connections that were refused, or closed for their conduct
	LoginsFailed  uint64
	Reads, Writes Waits // whatever their outcome
}

// Stats may be called from any goroutine.
func (s *Server) Stats() Stats {
	s.waitsMu.Lock()
	defer s.waitsMu.Unlock()
	return Stats{int(s.connections.Load()), s.commands.Load(), s.moved.Load(), s.failed.Load(), s.slowed.Load(), s.dropped.Load(), s.loginsFailed.Load(), s.reads, s.writes}
}
