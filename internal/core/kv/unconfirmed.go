package kv

import (
	"bytes"
	"container/list"
)

// Only format level 11 makes these records, as copies of the awaited records of pops. A later level still reads them.
// An unconfirmed record lasts much longer than others, unless it is detached, which drops it whole. Nearly all are, within a moment.
// So they are kept out of the segments, which can drop no single record. Logs and snapshots hold them like any record, and only the token tells them apart.

// unconfirmedMark follows the time in such a token. No UUIDv7 has it.
const unconfirmedMark, unconfirmedMarkAt = "\x00pop", 6

// AsUnconfirmed returns the token with that mark.
func (t Token) AsUnconfirmed() Token {
	copy(t[unconfirmedMarkAt:], unconfirmedMark)
	return t
}

func (t Token) isUnconfirmed() bool {
	return string(t[unconfirmedMarkAt:unconfirmedMarkAt+len(unconfirmedMark)]) == unconfirmedMark
}

// UnconfirmedBytes returns what those records take, or more, since it counts all records that are yet to be committed.
func (d *Draft) UnconfirmedBytes() int64 {
	return d.over.retries.bytes + d.over.state.retries.unconfirmed.bytes
}

type unconfirmedRecords struct {
	byToken    map[Token]*list.Element
	inOrder    *list.List // It holds a *record for each, and the oldest is first.
	bytes      int64
	largeBytes int64 // So many of those are in large values.
}

// unconfirmedOverheadBytes is about what the map, the list and the record's own fields take.
const unconfirmedOverheadBytes = 192

// count adds a record to the sums, or with a sign of -1 takes it away.
func (u *unconfirmedRecords) count(r *record, sign int64) {
	large := int64(0)
	if r.value.Large != nil {
		large = r.value.Large.size()
	}
	u.bytes += sign * (int64(unconfirmedOverheadBytes+len(r.value.Small)) + large)
	u.largeBytes += sign * large
}

func (u *unconfirmedRecords) put(token Token, value Value, expiry int64) {
	if u.drop(token); u.byToken == nil {
		u.byToken, u.inOrder = map[Token]*list.Element{}, list.New()
	}
	value.Small = bytes.Clone(value.Small)
	r := &record{key: token[:], value: value, expiry: expiry}
	u.byToken[token] = u.inOrder.PushBack(r)
	u.count(r, 1)
}

// get returns nil if the token has no record.
func (u *unconfirmedRecords) get(token Token) *record { return recordIn(u.byToken[token]) }

// oldest returns nil if there are no records.
func (u *unconfirmedRecords) oldest() *record {
	if len(u.byToken) == 0 {
		return nil
	}
	return recordIn(u.inOrder.Front())
}

func recordIn(e *list.Element) *record {
	if e == nil {
		return nil
	}
	return e.Value.(*record)
}

// find is get, but leaves out a record that has expired.
func (u *unconfirmedRecords) find(token Token, now clock) *record {
	if r := u.get(token); r != nil && !now.expired(r.expiry) {
		return r
	}
	return nil
}

func (u *unconfirmedRecords) drop(token Token) {
	if e := u.byToken[token]; e != nil {
		u.count(u.inOrder.Remove(e).(*record), -1)
		delete(u.byToken, token)
	}
	if len(u.byToken) == 0 {
		*u = unconfirmedRecords{} // Maps never shrink.
	}
}

// sweep may leave for a while one that has come from another group, behind others that expire later.
func (u *unconfirmedRecords) sweep(now clock) {
	for r := u.oldest(); r != nil && now.expired(r.expiry); r = u.oldest() {
		u.drop(Token(r.key))
	}
}

// all yields the oldest first. The bytes of a record never change.
func (u *unconfirmedRecords) all(yield func(record) bool) {
	if len(u.byToken) == 0 {
		return
	}
	for e := u.inOrder.Front(); e != nil && yield(*recordIn(e)); {
		e = e.Next()
	}
}

func (u *unconfirmedRecords) view() (rs retryRecords) {
	rs.larges = map[uint32]*Large{}
	for r := range u.all {
		if r.value.Large != nil {
			rs.larges[uint32(len(rs.data))] = r.value.Large
		}
		rs.append(Token(r.key), r.value.Small, r.expiry)
	}
	return rs
}
