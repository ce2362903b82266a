package lobby

import (
	"cmp"
	"slices"
	"time"
)

const (
	// quantum is what a party may spend before it goes to the back. It covers a whole handshake and login.
	quantum = time.Millisecond
	// A party's next quantum grows by what it was refunded, so a flood hardly slows a rush of honest clients.
	bonusMax = 16 * quantum
)

// A party shares time with its siblings. Parties form a tree:
//
//	everyone -> a port -> those at one stage -> those from one address -> one guest
//
// So more connections, which cost an attacker nothing, gain it nothing.
type party struct {
	parent *party
	guest  *Guest // of a leaf

	line         []*party // the children in which someone waits for a turn, by ticket
	ticket       uint64
	spent        time.Duration
	bonus, saved time.Duration // refunds, for this ticket and for the next
}

// Guests who have had a turn do not queue behind arrivals, or a rush would begin everyone and finish nobody.
const (
	arriving = iota
	begun
	stages
)

// place is where the party is, or would be, in its parent's line.
func (p *party) place() (_ int, inLine bool) {
	return slices.BinarySearchFunc(p.parent.line, p.ticket, func(other *party, ticket uint64) int { return cmp.Compare(other.ticket, ticket) })
}

func (p *party) enqueue() {
	for ; p.parent != nil; p = p.parent {
		if i, inLine := p.place(); !inLine {
			p.parent.line = slices.Insert(p.parent.line, i, p)
		}
	}
}

func (p *party) dequeue() {
	for ; p.parent != nil && len(p.line) == 0; p = p.parent {
		i, _ := p.place()
		p.parent.line = slices.Delete(p.parent.line, i, i+1)
	}
}

// first is the guest whose turn is next.
func (p *party) first() *Guest {
	for p.guest == nil {
		p = p.line[0]
	}
	return p.guest
}

// charge sends the party to the back once it has spent its quantum.
func (p *party) charge(cost time.Duration, newTicket func() uint64) {
	if p.spent += cost; p.spent < quantum+p.bonus {
		return
	}
	if i, inLine := p.place(); inLine {
		p.parent.line = append(slices.Delete(p.parent.line, i, i+1), p)
	}
	p.ticket, p.spent, p.bonus, p.saved = newTicket(), 0, min(p.saved, bonusMax), 0
}
