// Package lobby is where every connection to a node waits, on whichever port, until it has proved itself.
// All who wait share one allowance of memory (room.go) and one of time (turns.go), so what strangers can
// take from a node depends neither on how many they are nor on what they send.
//
// The lobby knows no protocol. Each port greets its guests with ordinary blocking code, and the lobby meters
// that from underneath: the code runs only in turns, and a turn ends when it has to wait for the network.
package lobby

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/net/tcp"
)

// The allowance of time grows with the machine, up to coresMax.
const (
	coresMax       = 4
	timeParts      = 8    // strangers get one part in so many
	acceptsPerCore = 1250 // a second, at each port
)

// A Lobby serves all of a process's ports.
type Lobby struct {
	log        *slog.Logger
	complaints rate.Sometimes
	accepts    int
	// leastBytes is the least that a guest counts for: so much that the rooms are full before the descriptors run out.
	leastBytes int

	mu        sync.Mutex
	everyone  party
	tickets   uint64
	strangers room
	users     *port // all who have been recognized, in a room of their own
	turns
}

// New sizes a lobby by the process's cores and its limit on open files.
func New(log *slog.Logger) *Lobby {
	cores := min(runtime.GOMAXPROCS(0), coresMax)
	_, files := Files()
	l := &Lobby{
		log: log, complaints: rate.Sometimes{Interval: 10 * time.Second}, accepts: cores * acceptsPerCore,
		leastBytes: lobbyBytesMax / files, strangers: room{free: strangersBytesMax},
		turns: turns{free: max(1, cores/2), share: float64(cores) / timeParts, credit: creditMax, earnedAt: time.Now(), began: time.Now()},
	}
	l.users = l.newPort(&room{free: usersBytesMax})
	l.alarm = time.AfterFunc(time.Hour, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.grant()
	})
	l.alarm.Stop()
	return l
}

// Files returns the process's limit on open files, and how many of them guests may have.
func Files() (all, forGuests int) {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for a wrong argument
	all = int(min(files.Cur, 1<<30))
	return all, min(all/4, lobbyBytesMax/silentBytes)
}

// A Port is a TCP listener, and how to receive those who come to it.
type Port struct {
	Listener net.Listener
	// Greet runs on a goroutine of its own, once the guest has sent something or patience has run out.
	// When it returns, a guest that it has not admitted is closed.
	Greet func(*Guest)
	// Patience sets the first deadline of each connection, and bounds its wait for a first turn.
	Patience time.Duration
	// Grace is for how long after its arrival a guest may go on logging in, although the port has closed.
	Grace time.Duration
	// Open has everyone admitted on arrival, as there is nothing to prove.
	Open bool
}

// Serve accepts connections until ctx ends. It then closes each of the port's guests that has had its grace, and waits for every Greet to return.
func (l *Lobby) Serve(ctx context.Context, p Port) error {
	var greetings sync.WaitGroup
	defer greetings.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	port := l.newPort(&l.strangers)
	rationed := tcp.Ration(p.Listener, l.accepts)
	if !p.Open {
		p.Listener = rationed
	}
	context.AfterFunc(ctx, func() { p.Listener.Close() })
	for {
		conn, err := p.Listener.Accept()
		switch {
		case err == nil && p.Open:
			g := l.newGuest(conn, netip.Prefix{})
			g.admitted.Store(true)
			p.Greet(g)
		case err == nil:
			g := l.newGuest(conn, tcp.Source(conn))
			g.trust, g.trustSpare = rationed.Trust, rationed.TrustSpare
			g.enter(port, 0)
			greetings.Go(func() { g.visit(ctx, p) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of descriptors, which passes
			l.log.Warn("cannot accept a connection", "port", p.Listener.Addr(), "reason", err)
			pause.For(ctx, 100*time.Millisecond)
		}
	}
}

func (l *Lobby) newPort(r *room) *port {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := &port{party: l.newParty(&l.everyone), room: r, hosts: map[netip.Prefix]*account{}, heavy: map[*account]struct{}{}}
	p.account = l.newAccount(&p.party, &p.party)
	r.ports = append(r.ports, p)
	return p
}

func (l *Lobby) newAccount(ofArriving, ofBegun *party) account {
	return account{guests: map[*Guest]struct{}{}, byStage: [stages]party{l.newParty(ofArriving), l.newParty(ofBegun)}}
}

func (l *Lobby) newParty(parent *party) party { return party{parent: parent, ticket: l.newTicket()} }

func (l *Lobby) newTicket() uint64 {
	l.tickets++
	return l.tickets
}

func (g *Guest) enter(port *port, bytes int) {
	l := g.lobby
	l.mu.Lock()
	if port.hosts[g.address] == nil {
		port.hosts[g.address] = new(l.newAccount(&port.byStage[arriving], &port.byStage[begun]))
	}
	g.port, g.host, g.since, g.needs = port, port.hosts[g.address], time.Now(), silentBytes
	g.self = party{parent: &g.host.byStage[arriving], guest: g, ticket: l.newTicket()}
	port.guests[g], g.host.guests[g] = struct{}{}, struct{}{}
	g.count(l.leastBytes)
	l.mu.Unlock()
	g.Hold(bytes)
}

func (g *Guest) present() bool { return g.held > 0 }

// leave undoes enter, and reports whether the guest was still there.
func (l *Lobby) leave(g *Guest) bool {
	if !g.present() {
		return false
	}
	g.wake()
	l.endTurn(g)
	delete(g.port.guests, g)
	delete(g.host.guests, g)
	if g.count(-g.held); g.host.held == 0 {
		delete(g.port.hosts, g.address)
	}
	return true
}
