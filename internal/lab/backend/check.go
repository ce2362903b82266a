package backend

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/resp"
)

// This file checks that one train's answers are linearizable. It needs no search, since the scripts' versions say in which
// order the changes took effect. It shares nothing with the store's commands: it models what the scripts and the reads mean.

// A cell is one thing that can be read: a seat on a leg, one of the train's counts, or a booking's record.
type cell uint64

const (
	takenCell cell = legsPerTrain*seatsPerTrain + iota
	salesCell
	versionCell
	strayCell // It stands for any field that the store has and should not.
	firstBookingCell
)

func seatCell(leg uint8, seat uint16) cell { return cell(leg)*seatsPerTrain + cell(seat) }
func bookingCell(number uint32) cell       { return firstBookingCell + cell(number) }

// seatCells yields each seat on each leg.
func (b booking) seatCells(yield func(cell) bool) {
	for i := range b.legs * b.party {
		if !yield(seatCell(b.leg+i/b.party, b.seat+uint16(i%b.party))) {
			return
		}
	}
}

// A content is what a cell holds from a version on. For a booking, that is the action which last changed it.
type content struct {
	since uint64
	value int64
}

const absent = -1

// A model is one train, at every version since the last check. The zero value is an empty train.
type model struct {
	version uint64
	cells   map[cell][]content
}

func (m *model) at(c cell, version uint64) content {
	contents := m.cells[c]
	if later := sort.Search(len(contents), func(i int) bool { return contents[i].since > version }); later > 0 {
		return contents[later-1]
	}
	return content{value: absent}
}

func (m *model) set(c cell, value int64) { m.cells[c] = append(m.cells[c], content{m.version, value}) }
func (m *model) add(c cell, n int64)     { m.set(c, max(m.at(c, m.version).value, 0)+n) }

// allows reports whether a script changes the train as it is at a version.
func (m *model) allows(r *request, version uint64) bool {
	if r.action != hold {
		last := m.at(bookingCell(r.number), version).value
		return last == int64(hold) || last == int64(confirm) && r.action == release
	}
	for seat := range r.seatCells {
		if m.at(seat, version).value != absent {
			return false
		}
	}
	return true
}

func (m *model) apply(r *request) {
	m.version++
	m.set(bookingCell(r.number), int64(r.action))
	owner, taken := int64(r.number), int64(r.party*r.legs)
	switch r.action {
	case confirm:
		m.add(salesCell, 1)
		return
	case release:
		owner, taken = absent, -taken
	}
	for seat := range r.seatCells {
		m.set(seat, owner)
	}
	m.add(takenCell, taken)
}

// appendReply appends the bytes with which a read is answered at a version.
func (m *model) appendReply(out []byte, r *request, version uint64) []byte {
	const null = "$-1\r\n"
	number := func(c cell) {
		if value := m.at(c, version).value; value == absent {
			out = append(out, null...)
		} else {
			out = appendNumber(out, value)
		}
	}
	switch r.action {
	case readSeat:
		number(seatCell(r.leg, r.seat))
	case readSeats:
		out = resp.AppendArray(out, int(r.party))
		for i := range uint16(r.party) {
			number(seatCell(r.leg, r.seat+i))
		}
	case readTrain:
		out = resp.AppendArray(out, 2)
		number(takenCell)
		number(salesCell)
	case readBooking:
		last := m.at(bookingCell(r.number), version)
		if last.value == absent {
			return append(out, null...)
		}
		var room [recordBytesMax]byte
		out = resp.AppendBulk(out, appendRecord(room[:0], action(last.value), last.since))
	}
	return out
}

// check takes all of the train's requests since the last check, and passes over those that are still unknown. It returns the first wrong answer.
func (m *model) check(requests []*request) error {
	floor := m.version
	if err := m.replay(requests); err != nil {
		return err
	}
	if err := m.checkOrder(requests, floor); err != nil {
		return err
	}
	for c, contents := range m.cells {
		m.cells[c] = slices.Clone(contents[len(contents)-1:])
	}
	return nil
}

// changesAmong returns them in the order of their versions.
func changesAmong(requests []*request) []*request {
	changes := slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return r.outcome < changed })
	slices.SortFunc(changes, func(a, b *request) int { return cmp.Compare(a.answer, b.answer) })
	return changes
}

// replay applies the changes in the order of their versions.
func (m *model) replay(requests []*request) error {
	if m.cells == nil {
		m.cells = map[cell][]content{}
	}
	for _, r := range changesAmong(requests) {
		switch {
		case r.answer <= m.version:
			return fmt.Errorf("a write was lost: %v made version %d, which another had made", r, r.answer)
		case r.answer > m.version+1:
			return fmt.Errorf("a write ran that nobody was told of, or ran twice: %v made version %d, but none made %d", r, r.answer, m.version+1)
		case !m.allows(r, m.version):
			return fmt.Errorf("%v succeeded at version %d, though a seat was taken or the booking had ended", r, r.answer)
		}
		m.apply(r)
	}
	return nil
}

// checkOrder gives each request the earliest version that explains its answer, and is not before that of any request which had
// returned when it was sent. A later version would only leave less room for the requests that follow.
func (m *model) checkOrder(requests []*request, floor uint64) error {
	type placed struct {
		*request
		version uint64
	}
	var bySending []*placed
	places := make([]placed, len(requests))
	for i, r := range requests {
		if places[i].request = r; r.outcome >= unchanged {
			bySending = append(bySending, &places[i])
		}
	}
	returned := func(p *placed) time.Duration {
		if p.outcome == changedUnanswered {
			return math.MaxInt64
		}
		return p.returned
	}
	byReturn := slices.Clone(bySending)
	slices.SortFunc(bySending, func(a, b *placed) int { return cmp.Compare(a.sent, b.sent) })
	slices.SortFunc(byReturn, func(a, b *placed) int { return cmp.Compare(returned(a), returned(b)) })

	var reply []byte
	for _, p := range bySending {
		for ; returned(byReturn[0]) < p.sent; byReturn = byReturn[1:] {
			floor = max(floor, byReturn[0].version)
		}
		var fits bool
		switch p.version = p.answer; {
		case p.outcome >= changed:
			fits = p.version > floor
		case p.action.writes():
			fits = floor <= p.version && p.version <= m.version && (p.blameless || !m.allows(p.request, p.version))
		default:
			for version := floor; version <= m.version && !fits; version++ {
				reply = m.appendReply(reply[:0], p.request, version)
				p.version, fits = version, xxhash.Sum64(reply) == p.answer
			}
		}
		if !fits {
			return fmt.Errorf("no version of the train explains the answer to %v; an earlier answer had shown version %d", p.request, floor)
		}
	}
	return nil
}
