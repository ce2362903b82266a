package lobby

import (
	"cmp"
	"time"
)

// What a guest holds is estimated from above. A test in package server weighs the real thing.
const (
	roomBytesMax = 96 << 20
	silentBytes  = 6 << 10  // a socket and a goroutine
	greetedBytes = 32 << 10 // more: a deeper stack, TLS's state, and a buffer for a record that is only announced
	parsedFactor = 24       // what a byte of input can become, in a list of the shortest items

	// Guests never take the descriptors that the log and the peers need, but may always have a few.
	filesReserved = 1024
	guestsMin     = 64

	// An honest guest needs no more than this, from its first turn to its last.
	modestBytes  = 256 << 10
	promptWithin = 500 * time.Millisecond

	sampleSize = 16
)

// The room is who is in the lobby, and how much they may hold.
type room struct {
	held               int // bytes
	guests             map[*Guest]struct{}
	bytesMax, filesMax int
}

// Hold counts more bytes against a guest, and closes others, or that one, until all fit.
// What it reads is counted already.
func (g *Guest) Hold(bytes int) {
	l := g.lobby
	l.mu.Lock()
	if l.has(g) {
		g.count(bytes)
	}
	l.mu.Unlock()
	l.evictWhile(func() bool { return l.held > l.bytesMax })
}

func (g *Guest) count(bytes int) {
	g.held += bytes
	g.host.held += bytes
	g.port.held += bytes
	g.lobby.held += bytes
}

// spareFiles keeps an arrival from adding to the open descriptors, if those are short.
// A new descriptor is the lowest that is free, so its number tells how many are open.
func (l *Lobby) spareFiles(arrival *Guest) {
	short := false
	_ = arrival.raw().Control(func(fd uintptr) { short = int(fd) >= l.filesMax }) // unless it has been evicted
	if !short {
		return
	}
	l.mu.Lock()
	allowed := max(len(l.guests)-1, guestsMin)
	l.mu.Unlock()
	l.evictWhile(func() bool { return len(l.guests) > allowed })
}

func (l *Lobby) evictWhile(crowded func() bool) {
	var evicted []*Guest
	l.mu.Lock()
	for crowded() {
		victim := l.victim()
		l.leave(victim)
		evicted = append(evicted, victim)
	}
	l.mu.Unlock()
	for _, victim := range evicted {
		l.complaints.Do(func() {
			l.log.Warn("too many connections have yet to log in; closing some", "port", victim.LocalAddr(), "from", victim.RemoteAddr())
		})
		victim.Conn.Close()
	}
}

// victim is from the port and the address that hold the most. It is one that has been slow if there is any, and else
// the last in line, so that in a rush of honest clients no work that has been done is thrown away.
// A sample finds whoever fills the room, at a cost that does not grow with the crowd.
func (r *room) victim() (worst *Guest) {
	now, seen := time.Now(), 0
	slowness := func(g *Guest) time.Duration {
		if took := now.Sub(g.since); took > promptWithin && !g.waiting {
			return took
		}
		return 0
	}
	for g := range r.guests { // from a random place
		if worst == nil || 0 < cmp.Or(
			cmp.Compare(g.port.held, worst.port.held),
			cmp.Compare(max(g.host.held, modestBytes), max(worst.host.held, modestBytes)),
			cmp.Compare(slowness(g), slowness(worst)),
			cmp.Compare(g.self.ticket, worst.self.ticket),
		) {
			worst = g
		}
		if seen++; seen == sampleSize {
			break
		}
	}
	return worst
}
