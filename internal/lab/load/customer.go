package load

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
)

// A customer carries one request at a time, for the client named by Caller. Customers are pooled,
// so memory follows the number of requests in progress and not the number of clients.
type customer struct {
	client.Call
	run     *Run
	idle    chan<- uint32 // where the client goes between requests
	booking booking       // the request in hand
	scratch []byte
}

func (run *Run) request(b booking) *request { return &run.table[b-1] }

// send makes a request of the table, choosing first what a write should do.
func (c *customer) send(b booking, now time.Duration) {
	run, r := c.run, c.run.request(b)
	c.booking, r.client, r.call = b, uint32(c.Caller), now
	if r.action.writes() {
		run.choose(r)
	}
	c.Command = client.Command{Kind: client.Set, Keys: run.seats.appendKeys(c.Keys[:0], r), Values: c.Values[:0], TTL: run.ttl(r)}
	switch r.action {
	case readSeat, readCoach:
		c.Kind = client.Get
	case hold:
		c.If = client.IfAbsent
	case extend, sell:
		c.If, c.Expect = client.IfEquals, c.value(r.other)
	case release:
		c.Kind, c.If, c.Expect = client.Del, client.IfEquals, c.value(r.other)
	}
	if c.Kind == client.Set {
		value := c.value(b)
		for range c.Keys {
			c.Values = append(c.Values, value)
		}
	}
	c.Deadline = run.epoch.Add(now + run.plan.Timeout)
	run.store.Go(&c.Call)
}

// choose decides what a write does, from what was last heard of its seat. On a taken seat, about
// a third come from a rival whose hold will be refused, and the rest from the booking's owner. So
// every kind of write has the plan's skew, and seats go round from free to held to sold to free.
func (run *Run) choose(r *request) {
	taken := run.believed(r.seat, r.call)
	if taken == free || r.dice < 35 {
		run.seatParty(r, taken == free)
		return
	}
	owner := run.request(taken)
	r.seat, r.seats, r.other = owner.seat, owner.seats, taken
	switch held := run.ttl(owner) > 0; {
	case r.dice < 55:
		r.action = release // a hold is dropped, or a ticket refunded
	case r.dice < 70 && held:
		r.action = extend
	default:
		r.action = sell // a hold is confirmed, or a ticket passed on
	}
}

// seatParty grows a hold from its seat to the party's size, within the coach.
// A careful customer settles for fewer seats rather than ask for one that looks taken.
func (run *Run) seatParty(r *request, careful bool) {
	first, end := run.seats.coach(r.seat)
	wanted := func(seat uint32) bool { return !careful || run.believed(seat, r.call) == free }
	party := r.seats
	for r.seats = 1; r.seats < party; r.seats++ {
		if r.end() < end && wanted(r.end()) {
			continue
		}
		if r.seat == first || !wanted(r.seat-1) {
			return
		}
		r.seat--
	}
}

// believed returns the booking that the seat is thought to have. Being wrong only wastes a request.
func (run *Run) believed(seat uint32, now time.Duration) booking {
	b := booking(run.beliefs[seat].Load())
	if b == free || b == garbled {
		return free
	}
	r := run.request(b)
	if ttl := run.ttl(r); ttl > 0 && now > r.call+ttl {
		return free
	}
	return b
}

// ttl returns how long what the request writes is to last, or 0 for ever.
func (run *Run) ttl(r *request) time.Duration {
	switch {
	case r.action == hold || r.action == extend:
		return run.plan.Hold.Truncate(time.Millisecond)
	case r.action == preload && !run.plan.PreloadEnds.IsZero():
		return max(run.plan.PreloadEnds.Sub(run.epoch)-r.call, time.Millisecond).Truncate(time.Millisecond)
	}
	return 0
}

// finished writes down how the request ended, and what that says of its seats.
func (c *customer) finished(*client.Call) {
	run, r := c.run, c.run.request(c.booking)
	r.returned, r.outcome = run.now(), outcomeOf(&c.Result)
	if lost := run.plan.LostReplies; lost > 0 && rand.Float64() < lost {
		r.outcome = history.Unknown
	}
	if r.outcome == history.OK {
		for i := range uint32(r.seats) {
			now := c.booking
			switch r.action {
			case readSeat:
				now = c.recognise(c.Saw[i])
				r.other = now
			case readCoach:
				now = c.recognise(c.Saw[i])
				run.seen[uint32(r.other)+i] = now
			case release:
				now = free
			}
			run.beliefs[r.seat+i].Store(uint32(now))
		}
	}
	if c.Attempts > 1 {
		run.retried.Add(1)
	}
	run.count(r, c.Err)
	c.idle <- r.client
	run.customers.Put(c)
}

func outcomeOf(result *client.Result) history.Outcome {
	switch {
	case result.Outcome == client.NotDone:
		return history.Failed
	case result.Outcome == client.Unknown:
		return history.Unknown
	case result.Refused:
		return history.Refused
	}
	return history.OK
}

func (c *customer) value(b booking) string {
	c.scratch = b.appendValue(c.scratch[:0], c.run.plan.ValueBytes)
	return string(c.scratch)
}

// recognise returns the booking whose value, to the last byte, was read.
func (c *customer) recognise(saw client.Value) booking {
	if !saw.Found {
		return free
	}
	if len(saw.Data) != c.run.plan.ValueBytes {
		return garbled
	}
	number, err := strconv.ParseUint(saw.Data[:valueBytesMin], 16, 32)
	if err != nil || number == 0 || number > uint64(len(c.run.table)) {
		return garbled
	}
	if c.scratch = booking(number).appendValue(c.scratch[:0], len(saw.Data)); string(c.scratch) != saw.Data {
		return garbled
	}
	return booking(number)
}
