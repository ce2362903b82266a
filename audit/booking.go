package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const never = math.MaxInt64

// A booking is an acknowledged hold, and what its buyer was told of it.
type booking struct {
	tag          int
	seats        []string
	held, sold   string
	length       int64 // in ms
	soldAt       int64 // when she was told that it is sold, or never
	refundFrom   int64 // when she first asked for a refund, or never
	ended, freed bool  // she was told that the hold ended unsold; that the refund is done
}

// These are the steps of docs/commands.md.

func (b *booking) write(value, condition, expect string, ttl int64) *op {
	values := slices.Repeat([]string{value}, len(b.seats))
	return &op{Op: "set", Keys: b.seats, Values: values, If: condition, Expect: expect, TTL: ttl, blind: true}
}

func (b *booking) hold() *op    { return b.write(b.held, "absent", "", b.length) }
func (b *booking) extend() *op  { return b.write(b.held, "equals", b.held, b.length) }
func (b *booking) confirm() *op { return b.write(b.sold, "equals", b.held, 0) }
func (b *booking) release() *op { return &op{Op: "del", Keys: b.seats, If: "equals", Expect: b.held} }
func (b *booking) refund() *op  { return &op{Op: "del", Keys: b.seats, If: "equals", Expect: b.sold} }
func (b *booking) look() *op    { return &op{Op: "get", Keys: b.seats[:1]} }

// A buyer books one party after another. Some of her requests are held up, and arrive after she has gone on.
type buyer struct {
	*load
	client *client
	rng    *rand.Rand
	late   chan lateRequest
}

type lateRequest struct {
	*op
	due    time.Time
	repeat bool // of a token whose line is already in the record
}

func (l *load) buy(rng *rand.Rand) {
	u := &buyer{l, l.client(300 * time.Millisecond), rng, make(chan lateRequest, 256)}
	defer u.client.close()
	defer close(u.late)
	u.client.losing = 0.05
	l.clients.Go(u.deliver)
	l.every(40*time.Millisecond, u.book)
}

func (u *buyer) deliver() {
	c := u.load.client(time.Second)
	defer c.close()
	for r := range u.late {
		time.Sleep(time.Until(r.due))
		c.perform(tagOf(r.Keys[0]), 0, r.op)
		if !r.repeat {
			u.keep(r.op)
		}
	}
}

func (u *buyer) holdUp(o *op, repeat bool) {
	u.late <- lateRequest{o, time.Now().Add(time.Duration(u.rng.IntN(400)) * time.Millisecond), repeat}
}

func (u *buyer) book() {
	// Rivals meet on the same three seats for half a second, and each half second has other groups.
	round := now() / int64(500*time.Millisecond)
	id := u.fresh()
	b := &booking{
		tag: int(round*8+u.rng.Int64N(8)) % tags, held: "held:" + id + ":ann", sold: "sold:" + id + ":ann",
		length: pick[int64](u.rng, 20, 100, 1000), soldAt: never, refundFrom: never,
	}
	first := u.rng.IntN(3)
	for seat := first; seat < min(3, first+1+u.rng.IntN(2)); seat++ {
		b.seats = append(b.seats, fmt.Sprintf("{%d}booked-party:%d/%d", b.tag, round, seat))
	}
	hold := b.hold()
	hold.token = newToken()
	u.client.perform(b.tag, time.Second, hold)
	u.keep(hold)
	if hold.Outcome != "ok" {
		return
	}
	again := b.hold()
	again.token = hold.token
	u.holdUp(again, true)
	for range u.rng.IntN(3) {
		u.holdUp(pick(u.rng, b.extend, b.confirm, b.release)(), false)
	}
	time.Sleep(time.Duration(u.rng.IntN(40)) * time.Millisecond)
	u.decide(b)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bookings = append(u.bookings, b)
}

// decide confirms or releases a hold, and refunds most sales so that the seats change hands.
func (u *buyer) decide(b *booking) {
	last := u.insist(b, pick(u.rng, b.confirm, b.confirm, b.confirm, b.release))
	if last.Outcome == "refused" {
		last = u.insist(b, b.look)
	}
	switch {
	case last.Outcome != "ok":
	case last.Op == "set" || last.Op == "get" && same(last.Saw[0], &b.sold):
		b.soldAt = now()
	default:
		b.ended = true
	}
	if b.soldAt != never && u.rng.IntN(4) > 0 {
		b.refundFrom = now()
		u.holdUp(b.refund(), false)
		b.freed = u.insist(b, b.refund).answered()
	}
}

// insist repeats a step, with no token, until it is answered or the load stops.
func (u *buyer) insist(b *booking, step func() *op) *op {
	for ; ; time.Sleep(50 * time.Millisecond) {
		o := step()
		u.client.perform(b.tag, 0, o)
		u.keep(o)
		if o.answered() || u.stopped.Load() {
			return o
		}
	}
}

// auditSales holds what buyers were told against each other, and against the record. It comes after readBack.
// The checkers cannot do this: a store that does just as it is asked can still be asked to sell a seat twice.
func (l *load) auditSales() {
	rivals := map[string][]*booking{}
	for _, b := range l.bookings {
		family, _, _ := strings.Cut(b.seats[0], "/")
		for _, other := range rivals[family] {
			shared := slices.ContainsFunc(b.seats, func(seat string) bool { return slices.Contains(other.seats, seat) })
			if shared && max(b.soldAt, other.soldAt) < min(b.refundFrom, other.refundFrom) {
				soldOnce.breach("%s: %v is both %s and %s", l.name, b.seats, b.sold, other.sold)
			}
		}
		rivals[family] = append(rivals[family], b)
		i := slices.IndexFunc(l.record[family], b.contradictedBy)
		soldOnce.expect(i < 0, "%s: %+v is contradicted by %v", l.name, *b, l.record[family][max(i, 0)].command())
	}
}

func (b *booking) contradictedBy(o *op) bool {
	if o.Outcome != "ok" {
		return false
	}
	if o.Op != "get" {
		return b.ended && slices.Contains(o.Values, b.sold)
	}
	var read, sold int
	for i, key := range o.Keys {
		if slices.Contains(b.seats, key) {
			read++
		}
		if same(o.Saw[i], &b.sold) {
			sold++
		}
	}
	switch {
	case b.soldAt < o.Call && o.Return < b.refundFrom:
		return sold != read
	case b.ended || b.freed && o.last:
		return sold != 0
	}
	return sold != 0 && sold != read
}
