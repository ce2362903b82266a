package command

import (
	"maps"
	"slices"
	"time"
)

// A batch runs only at a moment when none of its keys is lent, and loans of single keys could overlap for ever.
// So one that meets a second loan reserves its keys against younger Lends. See L20 of spec/lending.md.

// A reservation is only in its leader's memory, and only fairness rests on it.
type reservation struct {
	Lock
	until time.Duration
}

// reservations are those of one leader. The zero value is empty.
type reservations struct {
	all   []*reservation
	byKey map[string]*reservation // The oldest of each key.
}

// reserve is for a batch that must wait for a loan, and needs all of the keys.
func (c *Call) reserve(age Age, keys func() [][]byte) {
	b, rs := c.Batch, &c.loans.reservations
	if b.waitAge == 0 {
		b.waitAge = age
		return
	}
	wanted := keys()
	if c.upkeep += len(wanted); !slices.ContainsFunc(wanted, func(key []byte) bool { return string(key) != string(wanted[0]) }) {
		return // Those that wait for one key are served in turn.
	}
	if b.reservation == nil || b.reservation.Ended() {
		b.reservation = &reservation{Lock: Lock{age: b.waitAge}}
		rs.all = append(rs.all, b.reservation)
	}
	if b.reservation.until = c.logTime + GiveWayMax; rs.byKey == nil {
		rs.byKey = map[string]*reservation{}
	}
	for _, key := range wanted {
		if rs.before(key, b.reservation.age) == nil {
			rs.byKey[string(key)] = b.reservation
		}
	}
}

// reserveOwnKeys is reserve for a client's batch. A script may not have named the key that is lent.
func (c *Call) reserveOwnKeys(lent []byte) {
	age := AgeOf(c.Batch, c.wall, 0)
	if b := c.Batch.Borrowing; b != nil {
		age = b.age
	}
	c.reserve(age, func() [][]byte {
		keys := [][]byte{lent}
		for row, args := range c.Batch.Commands(new([][]byte)) {
			keys = row.AppendKeys(keys, args)
		}
		return keys
	})
}

// before returns the key's reservation, if that is older than the age.
func (rs *reservations) before(key []byte, age Age) *Lock {
	if r := rs.byKey[string(key)]; r != nil && !r.Ended() && r.age < age {
		return &r.Lock
	}
	return nil
}

// Unreserve is for a batch that will not run again.
func (x *Runner) Unreserve(b *Batch) { x.call.loans.unreserve(b.reservation, x.call.logTime) }

func (ls *loans) unreserve(r *reservation, now time.Duration) {
	if r != nil && !r.Ended() {
		r.endedAt, ls.unlocked = now, true
	}
}

// lapseReservations keeps a stuck loan, or a batch that has been given up, from holding other keys back.
func (ls *loans) lapseReservations(now time.Duration) {
	rs := &ls.reservations
	rs.all = slices.DeleteFunc(rs.all, func(r *reservation) bool {
		if r.until <= now {
			ls.unreserve(r, now)
		}
		return r.Ended()
	})
	if maps.DeleteFunc(rs.byKey, func(_ string, r *reservation) bool { return r.Ended() }); len(rs.all) == 0 {
		*rs = reservations{} // Maps never shrink.
	}
}
