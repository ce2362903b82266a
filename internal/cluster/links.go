package cluster

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/tcp"
)

// links are connections on which a node sends frames to other nodes that have plain addresses. If it dies, they end before its clients' do.
type links struct {
	purpose    purpose
	opening    []byte                         // Each begins with this.
	askAgainAt map[placement.NodeID]time.Time // These nodes had no plain address. It is for the one goroutine that calls reach.

	mu     sync.Mutex
	conns  map[placement.NodeID]net.Conn
	isOver bool // No more are opened.
}

func (l *links) prepare(p purpose, opening []byte) {
	l.purpose, l.opening, l.askAgainAt, l.conns = p, opening, map[placement.NodeID]time.Time{}, map[placement.NodeID]net.Conn{}
}

func appendFrame(b, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(frame))), frame...)
}

// reach connects to a node unless it has already, and reports whether there is a link.
func (m *Member) reach(ctx context.Context, l *links, id placement.NodeID) bool {
	l.mu.Lock()
	isLinked := l.conns[id] != nil
	if l.mu.Unlock(); isLinked || time.Now().Before(l.askAgainAt[id]) {
		return isLinked
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, _, err := m.dial(ctx, m.View().Peer(id).Peer, hello{Purpose: l.purpose, To: id})
	if err != nil {
		if err.Error() == errNoWitness.Error() {
			l.askAgainAt[id] = time.Now().Add(time.Minute)
		}
		return false
	}
	socket, _ := poll.Under(conn)
	release := tcp.EndFirst(socket.Conn)
	go func() { // The other node sends nothing, so this notices its end before a frame is lost to that.
		_, _ = io.Copy(io.Discard, conn)
		l.mu.Lock()
		if l.conns[id] == conn {
			delete(l.conns, id)
		}
		l.mu.Unlock()
		conn.Close()
		release()
	}()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isOver {
		conn.Close()
		return false
	}
	_, _ = conn.Write(l.opening) // A new connection has room, and the goroutine above notices if it is broken.
	l.conns[id] = conn
	return true
}

func (l *links) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}

// tell sends a frame on every link, and waits for none.
func (l *links) tell(frame []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	framed := appendFrame(nil, frame)
	for _, conn := range l.conns {
		go conn.Write(framed)
	}
}

func (l *links) keepOnly(chosen []placement.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, conn := range l.conns {
		if !slices.Contains(chosen, id) {
			delete(l.conns, id)
			go conn.Close()
		}
	}
}
