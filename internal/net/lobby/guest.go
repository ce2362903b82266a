package lobby

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/net/tcp"
)

// A guest may send a TLS handshake and the largest record. Each read counts for at least readBytesMin,
// which bounds its turns too.
const (
	guestBytesMax = 32 << 10
	readBytesMin  = 512

	retryMin, retryMax = time.Millisecond, 100 * time.Millisecond // of a write

	pollPeerClosed = 0x2000 // POLLRDHUP, which only Linux names
)

var errTooMuch = errors.New("the connection sent too much before it logged in")

// A Guest is a connection in the lobby, and once admitted an ordinary one.
// Until then it is for one goroutine, but for Close.
type Guest struct {
	socket
	trust      func(netip.Prefix)      // tells the listener of a login
	trustSpare func(netip.Prefix) bool // or of a spare connection, which it may not trust
	lobby      *Lobby
	address    netip.Prefix
	admitted   atomic.Bool
	read       int // towards guestBytesMax
	woken      chan struct{}

	// Guarded by the lobby's lock.
	port        *port
	host        *account
	self        party
	needs, held int       // bytes: by estimate, and as counted
	late        bool      // its first turn has been long in coming
	since       time.Time // its arrival, its first input, or the end of its first turn: the latest of these
	waiting     bool
	turnBegan   time.Time   // zero unless it has a turn
	overdue     *time.Timer // ends that turn
}

func (l *Lobby) newGuest(conn net.Conn, address netip.Prefix) *Guest {
	return &Guest{
		socket: socket{conn: conn, local: conn.LocalAddr(), remote: conn.RemoteAddr()},
		trust:  func(netip.Prefix) {}, lobby: l, address: address, woken: make(chan struct{}, 1),
	}
}

// visit puts off the greeting, and the buffers that come with it, until there is input and a turn for it.
func (g *Guest) visit(ctx context.Context, p Port) {
	dismiss := func() {
		if !g.admitted.Load() {
			g.Close()
		}
	}
	defer dismiss()
	graceEnds := time.Now().Add(p.Grace)
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Until(graceEnds), dismiss) })()
	g.SetDeadline(time.Now().Add(p.Patience))
	_ = g.awaitInput() // the greeting's first Read fails likewise

	spokeAt := time.Now().Add(-tcp.QuietFor(g.current())) // It may have spent seconds in the kernel's queue.
	g.lobby.mu.Lock()
	g.since = spokeAt
	g.lobby.mu.Unlock()
	giveUp := time.AfterFunc(p.Patience, dismiss)
	err := g.takeTurn()
	if giveUp.Stop(); err != nil || g.late && g.shows(pollPeerClosed) {
		return
	}
	g.Hold(greetedBytes)
	p.Greet(g)
}

// Admit lets a guest that has proved itself out of the lobby, and clears its deadline.
// If it has just been evicted, it is closed all the same.
func (g *Guest) Admit() {
	if g.admitted.Swap(true) {
		return
	}
	g.SetDeadline(time.Time{})
	g.trust(g.address)
	g.leaveWithRefund()
}

func (g *Guest) leaveWithRefund() {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leave(g) {
		l.refund(g)
	}
}

// Recognize is for a guest that has proved itself, but whose work nothing else would bound.
// It starts afresh, with room and time that no stranger can take.
func (g *Guest) Recognize() {
	g.trust(g.address)
	if g.depart() {
		g.enter(g.lobby.users, greetedBytes+parsedFactor*g.read)
	}
	g.read = 0
	_ = g.takeTurn() // the next Read or Write fails likewise
}

func (g *Guest) Read(p []byte) (int, error) {
	if g.admitted.Load() {
		return g.current().Read(p)
	}
	if g.read >= guestBytesMax {
		return 0, errTooMuch
	}
	if err := g.awaitInput(); err != nil {
		return 0, err
	}
	if err := g.takeTurn(); err != nil {
		return 0, err
	}
	n, err := g.current().Read(p[:min(len(p), guestBytesMax-g.read)])
	g.read += max(n, readBytesMin)
	g.Hold(parsedFactor * n)
	return n, err
}

// Write tries again later while the kernel has no room. To wait for that would take a socket that is not muted.
func (g *Guest) Write(p []byte) (sent int, _ error) {
	if g.admitted.Load() {
		return g.current().Write(p)
	}
	for pause, held := retryMin, false; ; pause, held = min(2*pause, retryMax), true {
		n, err := g.writeNow(p[sent:])
		if sent += n; err != nil || sent == len(p) {
			return sent, err
		}
		if n > 0 {
			pause = retryMin
		}
		if !held {
			g.Hold(len(p))
		}
		g.mute()
		g.endTurn()
		time.Sleep(pause)
		if err := g.takeTurn(); err != nil {
			return sent, err
		}
	}
}

// Await is for a wait that costs nothing, and so needs no turn.
func (g *Guest) Await(wait func()) {
	g.endTurn()
	wait()
	_ = g.takeTurn() // the next Read or Write fails likewise
}

// Close may be called from any goroutine.
func (g *Guest) Close() error {
	defer g.depart() // its descriptor counts until it is gone
	return g.close()
}

func (g *Guest) depart() bool {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	return g.lobby.leave(g)
}

// awaitInput keeps the turn only if there is no need to wait.
func (g *Guest) awaitInput() error {
	return g.raw().Read(func(uintptr) bool {
		if g.shows(unix.POLLIN) {
			return true
		}
		g.endTurn()
		return false
	})
}

// shows reports whether the socket has that event now, or is broken.
func (g *Guest) shows(event int16) (yes bool) {
	return g.raw().Control(func(fd uintptr) {
		var n int
		for err := error(unix.EINTR); err == unix.EINTR; {
			n, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0)
		}
		yes = n > 0
	}) != nil || yes
}

// takeTurn returns at once if the guest has one.
func (g *Guest) takeTurn() error {
	defer g.unmute()
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.present() && g.turnBegan.IsZero() {
		l.request(g)
		waits := g.waiting
		l.mu.Unlock()
		if waits {
			g.mute()
		}
		<-g.woken
		l.mu.Lock()
	}
	if !g.present() {
		return net.ErrClosed
	}
	return nil
}

func (g *Guest) endTurn() {
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.lobby.endTurn(g)
}
