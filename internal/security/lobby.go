package security

import (
	"net"
	"slices"
	"sync"
)

// A Lobby bounds the connections that have yet to prove themselves. When it is
// full the oldest is closed, so a flood can neither use up the process's files
// nor keep out a caller who is prompt.
type Lobby struct {
	Max int

	mu      sync.Mutex
	waiting []net.Conn
}

// Enter adds a connection, or moves it to the back.
func (l *Lobby) Enter(conn net.Conn) {
	l.Leave(conn)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) >= l.Max {
		l.waiting[0].Close()
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
	l.waiting = append(l.waiting, conn)
}

// Leave does nothing to a connection that is not there.
func (l *Lobby) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting, conn); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	}
}
