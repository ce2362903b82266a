package front

import (
	"cmp"
	"slices"
	"time"
)

const (
	heavyShare     = 4 // heavy work gets one part of the time in this many
	heavyBurstWork = 4 * time.Millisecond
)

// A pacer earns credit as time passes, and spends it on connections that have heavy work, by fair
// queueing: each gets the same share, so one that wants little goes before those that want much.
type pacer struct {
	credit   time.Duration
	earnedAt time.Duration
	served   time.Duration // the finish of the last claim that was paid
	claims   []claim       // in order of finish; at most one for each connection
}

type claim struct {
	conn   *conn
	price  time.Duration
	finish time.Duration // what each connection that always has a claim will have been paid by then
}

// afford reports whether the connection may do the work now. If not, it is touched once it may.
func (c *conn) afford(work time.Duration) bool {
	p, price := &c.loop.pacer, work-ordinaryWork
	switch {
	case price <= 0:
		return true
	case price <= c.paid:
		c.paid -= price
		return true
	case len(p.claims) == 0 && price <= p.credit:
		p.credit -= price
		return true
	case !c.claiming:
		c.claiming = true
		finish := p.served + price
		i, _ := slices.BinarySearchFunc(p.claims, finish+1, func(other claim, t time.Duration) int { return cmp.Compare(other.finish, t) })
		p.claims = slices.Insert(p.claims, i, claim{c, price, finish})
		c.loop.server.slowed.Add(1)
	}
	return false
}

func (p *pacer) withdraw(c *conn) {
	if c.claiming {
		p.claims = slices.DeleteFunc(p.claims, func(other claim) bool { return other.conn == c })
	}
}

// pay settles the claims for which there is credit by now. The pacer earns one part of the time in so many.
func (p *pacer) pay(now time.Duration, parts int) {
	p.credit += (now - p.earnedAt) / time.Duration(parts)
	p.earnedAt = now
	most := heavyBurstWork
	if len(p.claims) > 0 {
		most = max(most, p.claims[0].price)
	}
	p.credit = min(p.credit, most)
	for len(p.claims) > 0 && p.claims[0].price <= p.credit {
		first := p.claims[0]
		p.claims[0], p.claims = claim{}, p.claims[1:]
		p.credit, p.served = p.credit-first.price, first.finish
		first.conn.paid, first.conn.claiming = first.price, false
		first.conn.loop.touch(first.conn)
	}
}

// due returns how long it is until pay can next settle a claim.
func (p *pacer) due(parts int) time.Duration {
	if len(p.claims) == 0 {
		return time.Hour
	}
	return (p.claims[0].price - p.credit) * time.Duration(parts)
}
