// Package journeys draws calls on the keys of several slots, and audits what they see. The simulator and torture both use it.
//
// A route is a few trains, each in a slot of its own. A train has seats, which are booked alone and in journeys; an account, and
// all transfers between accounts keep their sum at 0; and a note, which is written with no condition. Calls name their keys in
// any order, so groups borrow from each other in both directions, and calls on one key meet keys that are lent.
package journeys

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A Route is the keys of some trains.
type Route struct{ Seats, Accounts, Notes []string }

// NewRoute takes the prefix of each train's keys. There may be up to five.
func NewRoute(trains ...string) (r Route) {
	for _, train := range trains {
		r.Seats = append(r.Seats, train+"seat0", train+"seat1")
		r.Accounts, r.Notes = append(r.Accounts, train+"account"), append(r.Notes, train+"note")
	}
	return r
}

// Keys returns them all.
func (r Route) Keys() []string { return slices.Concat(r.Seats, r.Accounts, r.Notes) }

// A booking's value, such as held:17:40, ends with a digit for each of its seats. So a read shows by itself whether it is whole.
const held, sold = "held:", "sold:"

func (r Route) seatsOf(booking string) (seats []string) {
	for _, digit := range booking[strings.LastIndex(booking, ":")+1:] {
		seats = append(seats, r.Seats[digit-'0'])
	}
	return seats
}

// Audit is given some keys as they were at one instant. It returns an error if they show half of a sale, or of a transfer.
func (r Route) Audit(keys []string, saw []history.Value) error {
	sum, accounts := 0, 0
	for i, key := range keys {
		if slices.Contains(r.Accounts, key) {
			balance, _ := strconv.Atoi(saw[i].Text) // An absent one is 0.
			sum, accounts = sum+balance, accounts+1
		}
		if !strings.HasPrefix(saw[i].Text, sold) {
			continue
		}
		for _, seat := range r.seatsOf(saw[i].Text) {
			if j := slices.Index(keys, seat); j >= 0 && saw[j] != saw[i] {
				return fmt.Errorf("half of a journey is sold: %s is %q, and %s is %q", key, saw[i].Text, seat, saw[j].Text)
			}
		}
	}
	if accounts == len(r.Accounts) && sum != 0 {
		return fmt.Errorf("half of a transfer is done: the sum is %d, where %v are %v", sum, keys, saw)
	}
	return nil
}

// A Traveller draws calls by what it has last learned of the seats. Being wrong only gets a call refused.
type Traveller struct {
	Route
	known map[string]string
}

// Traveller returns one that takes every seat for free.
func (r Route) Traveller() Traveller { return Traveller{r, map[string]string{}} }

// Learn takes in a call that has ended, and audits it if it is a read.
func (t Traveller) Learn(op *history.Op) error {
	for i, key := range op.Keys {
		switch step := op.Step(i); {
		case op.Outcome == history.Refused && step.Expect == t.known[key]:
			delete(t.known, key)
		case op.Outcome == history.OK:
			t.known[key] = step.Value + step.Saw.Text // A step has at most one of them.
		}
	}
	if op.Kind != history.Get || op.Outcome != history.OK {
		return nil
	}
	return t.Audit(op.Keys, op.Saw)
}

// Draw returns a call. The serial makes its values unique. A Txn has only increments.
func (t Traveller) Draw(dice *rand.Rand, serial int) history.Op {
	some := func(keys []string, least int) (drawn []string) {
		for _, i := range dice.Perm(len(keys))[:least+dice.IntN(1+len(keys)-least)] {
			drawn = append(drawn, keys[i])
		}
		return drawn
	}
	switch dice.IntN(12) {
	case 0:
		return history.Op{Kind: history.Get, Keys: some(t.Seats, 1)}
	case 1:
		return history.Op{Kind: history.Get, Keys: some(t.Accounts, len(t.Accounts))}
	case 2:
		return history.Op{Kind: history.Get, Keys: some(t.Notes, 1)}
	case 3:
		return history.Op{Kind: history.Get, Keys: some(t.Keys(), 1)[:1]}
	case 4, 5:
		return history.Op{Kind: history.Txn, Keys: some(t.Accounts, 2)[:2], Steps: []history.Step{{Kind: history.Incr, By: -1}, {Kind: history.Incr, By: 1}}}
	case 6, 7:
		return set(some(t.Notes, 1), "v"+strconv.Itoa(serial))
	}
	return t.book(dice, serial)
}

// book draws the next step of whatever booking has some seat.
func (t Traveller) book(dice *rand.Rand, serial int) (op history.Op) {
	booking, ttl := t.known[t.Seats[dice.IntN(len(t.Seats))]], time.Duration(50<<(2*dice.IntN(3)))*time.Millisecond
	switch seats, step := t.seatsOf(booking), dice.IntN(4); {
	case booking == "":
		booking = fmt.Sprint(held, serial, ":")
		for _, seat := range dice.Perm(len(t.Seats))[:[...]int{1, 2, 2, 3}[step]] {
			booking += strconv.Itoa(seat)
		}
		op = set(t.seatsOf(booking), booking)
		op.If, op.TTL, op.Apart = history.IfAbsent, ttl, true
		return op
	case strings.HasPrefix(booking, sold):
		op = history.Op{Kind: history.Del, Keys: seats}
	case step == 0: // A hold is released train by train.
		op = history.Op{Kind: history.Del, Keys: seats[dice.IntN(len(seats)):][:1]}
	case step == 1:
		op = set(seats, booking)
		op.TTL, op.Apart = ttl, true
	default:
		op = set(seats, sold+strings.TrimPrefix(booking, held))
	}
	op.If, op.Expect = history.IfEquals, booking
	return op
}

func set(keys []string, value string) history.Op {
	return history.Op{Kind: history.Set, Keys: keys, Values: slices.Repeat([]string{value}, len(keys))}
}

// Sells reports whether a call has sold several seats.
func Sells(op *history.Op) bool {
	return op.Outcome == history.OK && len(op.Values) > 1 && strings.HasPrefix(op.Values[0], sold)
}

// Closing returns the calls that end a run, to be made one after another. Each must succeed, or some key has stayed locked.
func (r Route) Closing() (ops []history.Op) {
	for _, keys := range [][]string{r.Seats, r.Accounts, r.Notes} {
		ops = append(ops, history.Op{Kind: history.Get, Keys: keys}, history.Op{Kind: history.Del, Keys: keys}, history.Op{Kind: history.Get, Keys: keys})
	}
	return ops
}
