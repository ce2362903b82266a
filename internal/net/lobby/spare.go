package lobby

import (
	"errors"
	"os"
	"time"
)

// A pool opens connections ahead of need, and logs in on each only at its first use. It cannot see through TLS that one was closed.

// spareAfter is how long a guest must be silent to be taken for such a connection.
const spareAfter = 50 * time.Millisecond

// Seats are a port's room for spare connections, outside the lobby.
type Seats interface {
	Seat(*Guest) bool
	Unseat(*Guest)
}

// AwaitUse is for a guest that has shaken hands, and now holds only so many bytes. It waits for input with no deadline, and then sets one.
// In the lobby, such a guest is the first to go when room is short. If its address has logins, it waits in a seat instead, and its handshake is refunded.
func (g *Guest) AwaitUse(bytes int, patience time.Duration, seats Seats) {
	port, needed := g.port, g.needs
	g.Hold(bytes - needed)
	if g.awaitInputOrSeat(seats) {
		g.SetDeadline(time.Time{})
		_ = g.awaitInput() // the next Read fails likewise
		seats.Unseat(g)
		g.enter(port, needed-silentBytes)
	} else {
		g.lobby.mu.Lock()
		g.since = time.Now()
		g.lobby.mu.Unlock()
		g.Hold(needed - bytes)
	}
	g.SetDeadline(time.Now().Add(patience))
}

func (g *Guest) awaitInputOrSeat(seats Seats) (isSeated bool) {
	for wait := spareAfter; ; wait = min(2*wait, time.Minute) {
		if g.SetDeadline(time.Now().Add(wait)); !errors.Is(g.awaitInput(), os.ErrDeadlineExceeded) {
			return false
		}
		if !seats.Seat(g) {
			continue
		}
		if g.trustSpare(g.address) {
			g.leaveWithRefund()
			return true
		}
		seats.Unseat(g)
	}
}
