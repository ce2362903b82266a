package lobby

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/net/tcp"
)

// What a guest holds is estimated from above. A test in package front weighs the real thing.
const (
	strangersBytesMax = 96 << 20
	usersBytesMax     = 16 << 20
	lobbyBytesMax     = strangersBytesMax + usersBytesMax

	silentBytes  = 6 << 10  // a socket and a goroutine
	greetedBytes = 32 << 10 // more: a deeper stack, TLS's state, and a buffer for a record that is only announced
	parsedFactor = 24       // what a byte of input can become, in a list of the shortest items

	// An honest guest needs no more than this, from its first turn to its last.
	modestBytes  = 256 << 10
	promptWithin = tcp.Prompt

	sampleSize = 16
)

// A room bounds what the guests of some ports hold.
type room struct {
	free  int // bytes
	ports []*port
}

// An account is of the guests at one port, or of those of them who come from one address.
type account struct {
	guests  map[*Guest]struct{}
	held    int
	byStage [stages]party
}

type port struct {
	account
	party
	room  *room
	hosts map[netip.Prefix]*account
	heavy map[*account]struct{} // hosts that hold more than an honest guest: a few hundred at most
}

// Hold counts more bytes against a guest, and closes others, or that one, until all fit.
// What it reads is counted already.
func (g *Guest) Hold(bytes int) {
	l := g.lobby
	var evicted []*Guest
	l.mu.Lock()
	if g.present() {
		g.needs += bytes
		for g.count(max(g.needs, l.leastBytes) - g.held); g.port.room.free < 0; {
			victim := g.port.room.victim()
			l.leave(victim)
			evicted = append(evicted, victim)
		}
	}
	l.mu.Unlock()
	for _, victim := range evicted {
		l.complaints.Do(func() {
			l.log.Warn("too many connections have yet to log in; closing some", "port", victim.LocalAddr(), "from", victim.RemoteAddr())
		})
		victim.close()
	}
}

func (g *Guest) count(bytes int) {
	g.held += bytes
	g.host.held += bytes
	g.port.held += bytes
	g.port.room.free -= bytes
	if delete(g.port.heavy, g.host); g.host.held > g.lobby.leastBytes+modestBytes {
		g.port.heavy[g.host] = struct{}{}
	}
}

// victim is from the port that holds the most, and from its heaviest address if any is heavy. It is the one that has kept us
// waiting longest, if that is too long. A young flood looks like a rush from afar, so otherwise it is two thirds down the line:
// those in front finish however many come, and a newcomer has a while to prove itself.
func (r *room) victim() *Guest {
	port := slices.MaxFunc(r.ports, func(a, b *port) int { return cmp.Compare(a.held, b.held) })
	crowd, most := port.guests, 0
	for host := range port.heavy {
		if host.held > most {
			crowd, most = host.guests, host.held
		}
	}
	sample := make([]*Guest, 0, sampleSize)
	for g := range crowd { // from a random place
		if sample = append(sample, g); len(sample) == sampleSize {
			break
		}
	}
	slices.SortFunc(sample, func(a, b *Guest) int { return cmp.Compare(a.self.ticket, b.self.ticket) })
	victim, longest := sample[len(sample)*2/3], promptWithin
	for _, g := range sample {
		if took := time.Since(g.since); !g.waiting && took > longest {
			victim, longest = g, took
		}
	}
	return victim
}
