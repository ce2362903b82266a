package load

import (
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/client"
)

// A crowd books the seats that are not in the sample. It sends the same commands as a desk, in the same
// shares, but its values depend only on the seat. So it allocates nothing, and its answers cannot be checked.
type crowd struct {
	guesses    []atomic.Uint32 // by seat
	held, sold [crowdValues]string
}

const crowdValues = 1024

// A guess is what the crowd expects of a seat once its requests so far have run: that it is sold, or else the
// tick after which it is free. A wrong guess costs a refusal or two, and then mends itself.
const (
	guessSold, guessFree = 0, 1
	guessTick            = 10 * time.Millisecond
)

func tickOf(at time.Duration) uint32 { return uint32(at/guessTick) + guessFree + 1 }

func newCrowd(plan *Plan, seats uint32) *crowd {
	c := &crowd{guesses: make([]atomic.Uint32, seats)}
	clear(c.guesses) // take the page faults now
	for i := range c.sold {
		c.sold[i] = string(plan.appendPreloaded(nil, row(i)))
		c.held[i] = "held" + c.sold[i][len("sold"):]
	}
	return c
}

// choose decides what a write does.
func (c *crowd) choose(r *request, lasts time.Duration) action {
	guess := &c.guesses[r.seat]
	chosen := hold
	if was := guess.Load(); was == guessSold || was >= tickOf(r.call) {
		if chosen = r.actionOnTakenSeat(was == guessSold); chosen == hold {
			return hold // It will be refused.
		}
	}
	switch chosen {
	case hold, extend:
		guess.Store(tickOf(r.call + lasts))
	case confirm:
		guess.Store(guessSold)
	default:
		guess.Store(guessFree)
	}
	return chosen
}

// spell fills in all of a write's command but its keys.
func (c *crowd) spell(command *client.Command, r *request, ttl time.Duration) {
	i := r.seat % crowdValues
	command.Kind, command.If, command.Expect, command.TTL = client.Set, client.IfEquals, c.held[i], ttl
	switch r.action {
	case hold:
		command.If, command.Values = client.IfAbsent, c.held[i:i+1]
	case extend:
		command.Values = c.held[i : i+1]
	case confirm:
		command.Values = c.sold[i : i+1]
	case release:
		command.Kind = client.Del
	case refund:
		command.Kind, command.Expect = client.Del, c.sold[i]
	}
}
