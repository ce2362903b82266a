package front

import (
	"sync"

	"github.com/harrowgate/tappet/internal/net/lobby"
)

// A connection that has shaken hands holds so much until its first command.
const spareBytes = 14 << 10

// spares are the connections that wait outside the lobby for their first use: see lobby.Guest.AwaitUse.
// They have only the room that nobody needs, since they have proved nothing.
type spares struct {
	mu  sync.Mutex
	all map[*lobby.Guest]struct{}
}

func (s *Server) roomForSpares() int {
	return s.connectionsAllowed()*3/4 - int(s.connections.all.Load())
}

// seats is the server as lobby.Seats.
type seats struct{ *Server }

func (s seats) Seat(g *lobby.Guest) bool {
	spares := &s.connections.spares
	spares.mu.Lock()
	defer spares.mu.Unlock()
	if len(spares.all) >= s.roomForSpares() {
		return false
	}
	spares.all[g] = struct{}{}
	return true
}

func (s seats) Unseat(g *lobby.Guest) {
	spares := &s.connections.spares
	spares.mu.Lock()
	defer spares.mu.Unlock()
	delete(spares.all, g)
}

// closeExcessSpares is for after more files have been taken.
func (s *Server) closeExcessSpares() {
	spares := &s.connections.spares
	spares.mu.Lock()
	defer spares.mu.Unlock()
	for g := range spares.all {
		if len(spares.all) <= s.roomForSpares() {
			return
		}
		delete(spares.all, g)
		g.Close()
	}
}
