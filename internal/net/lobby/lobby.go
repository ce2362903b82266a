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

	"github.com/harrowgate/tappet/internal/pause"
)

// The allowance of time grows with the machine, up to coresMax.
const (
	coresMax       = 4
	timeParts      = 8    // strangers get one part in so many
	acceptsPerCore = 2500 // a second
	acceptsBurst   = 4096
)

// A Lobby serves all of a process's ports.
type Lobby struct {
	log        *slog.Logger
	accepts    *rate.Limiter
	complaints rate.Sometimes

	mu       sync.Mutex
	everyone party
	tickets  uint64
	room
	turns
}

// New sizes a lobby by the process's cores and its limit on open files.
func New(log *slog.Logger) *Lobby {
	cores := min(runtime.GOMAXPROCS(0), coresMax)
	l := &Lobby{
		log: log, accepts: rate.NewLimiter(rate.Limit(cores*acceptsPerCore), acceptsBurst), complaints: rate.Sometimes{Interval: 10 * time.Second},
		room:  room{guests: map[*Guest]struct{}{}, bytesMax: roomBytesMax, filesMax: FilesMax() - min(FilesMax()/4, filesReserved)},
		turns: turns{free: max(1, cores/2), share: float64(cores) / timeParts, credit: creditMax, earnedAt: time.Now()},
	}
	l.alarm = time.AfterFunc(time.Hour, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.grant()
	})
	l.alarm.Stop()
	return l
}

// FilesMax is the process's limit on open files.
func FilesMax() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for a wrong argument
	return int(min(files.Cur, 1<<30))
}

// A Port is a TCP listener, and how to receive those who come to it.
type Port struct {
	Listener net.Listener
	// Greet runs on a goroutine of its own, once the guest has sent something or patience has run out.
	// When it returns, a guest that it has not admitted is closed.
	Greet func(*Guest)
	// Patience sets the first deadline of each connection, and bounds its wait for a first turn.
	Patience time.Duration
	// Open has everyone admitted on arrival, as there is nothing to prove.
	Open bool
}

// Serve accepts connections until ctx ends. It then closes the port's guests, and waits for every Greet to return.
func (l *Lobby) Serve(ctx context.Context, p Port) error {
	var greetings sync.WaitGroup
	defer greetings.Wait()
	port := l.newPort()
	defer l.dismiss(port)
	context.AfterFunc(ctx, func() { p.Listener.Close() })
	for {
		conn, err := p.Listener.Accept()
		switch {
		case err == nil && p.Open:
			g := l.newGuest(conn)
			g.admitted.Store(true)
			p.Greet(g)
		case err == nil:
			g := l.newGuest(conn)
			g.SetDeadline(time.Now().Add(p.Patience))
			l.enter(g, port, addressOf(conn))
			l.spareFiles(g)
			greetings.Go(func() { g.visit(p) })
			_ = l.accepts.Wait(ctx) // if it has ended, the next Accept says so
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

// A port is the lobby's account of a Port's guests.
type port struct {
	party
	byStage [stages]party
	held    int // bytes
	hosts   map[netip.Prefix]*host
}

// A host is its account of those of them who come from one address.
type host struct {
	byStage [stages]party
	held    int
	address netip.Prefix // zero for all who have been recognized
}

// addressOf takes an IPv6 network for one address, as one machine may have all of it.
func addressOf(conn net.Conn) netip.Prefix {
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	address, _ := ip.Prefix(min(ip.BitLen(), 64)) // the length is in range
	return address
}

func (l *Lobby) newPort() *port {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := &port{party: l.newParty(&l.everyone), hosts: map[netip.Prefix]*host{}}
	for stage := range stages {
		p.byStage[stage] = l.newParty(&p.party)
	}
	return p
}

func (l *Lobby) newParty(parent *party) party { return party{parent: parent, ticket: l.newTicket()} }

func (l *Lobby) newTicket() uint64 {
	l.tickets++
	return l.tickets
}

func (l *Lobby) enter(g *Guest, port *port, address netip.Prefix) {
	l.mu.Lock()
	l.join(g, port, address)
	l.mu.Unlock()
	g.Hold(0)
}

func (l *Lobby) join(g *Guest, port *port, address netip.Prefix) {
	h := port.hosts[address]
	if h == nil {
		h = &host{address: address}
		for stage := range stages {
			h.byStage[stage] = l.newParty(&port.byStage[stage])
		}
		port.hosts[address] = h
	}
	g.port, g.host, g.since = port, h, time.Now()
	g.self = l.newParty(&h.byStage[arriving])
	g.self.guest = g
	g.count(silentBytes)
	l.guests[g] = struct{}{}
}

func (l *Lobby) has(g *Guest) bool {
	_, has := l.guests[g]
	return has
}

// leave undoes join, and reports whether the guest was still there.
func (l *Lobby) leave(g *Guest) bool {
	if !l.has(g) {
		return false
	}
	g.wake()
	l.endTurn(g)
	delete(l.guests, g)
	if g.count(-g.held); g.host.held == 0 {
		delete(g.port.hosts, g.host.address)
	}
	return true
}

func (l *Lobby) dismiss(port *port) {
	var dismissed []*Guest
	l.mu.Lock()
	for g := range l.guests {
		if g.port == port {
			dismissed = append(dismissed, g)
		}
	}
	l.mu.Unlock()
	for _, g := range dismissed {
		g.Close()
	}
}
