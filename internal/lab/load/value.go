package load

import (
	"encoding/binary"
	"encoding/hex"
	"hash/maphash"
	"math"
	"strconv"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/history"
)

// A row is a place in a run's table, from 1. A booking is known by the row that began it.
type row uint32

func (run *Run) request(at row) *request { return &run.table[at-1] }

// A value stands for what a seat holds: a booking's row, and whether it is sold. That keeps
// the table and the history small, and loses nothing, since recognise checks the rest.
type value uint32

const (
	free    value = 0
	garbled value = math.MaxUint32 // no request wrote it
	soldBit value = 1 << 31
)

func held(booking row) value { return value(booking) }
func sold(booking row) value { return value(booking) | soldBit }

func (v value) booking() row { return row(v &^ soldBit) }

func (v value) String() string {
	switch {
	case v == free:
		return "free"
	case v == garbled:
		return "garbled"
	case v&soldBit != 0:
		return "sold:" + strconv.Itoa(int(v.booking()))
	}
	return "held:" + strconv.Itoa(int(v))
}

func (v value) seen() history.Value {
	if v == free {
		return history.Value{}
	}
	return history.Some(v.String())
}

// A buyer's name begins with the booking's row, and is as long as gives values the plan's size.
const (
	preloadID     = "PRELOADEDAAAAAAAAAAAAAAAAA" // as long as a desk's
	rowDigits     = 8
	deskBytes     = len("sold:" + preloadID + ":")
	valueBytesMin = deskBytes + rowDigits
)

func (p *Plan) appendBuyer(to []byte, booking row) []byte {
	end := len(to) + p.ValueBytes - deskBytes
	var word [4]byte
	binary.BigEndian.PutUint32(word[:], uint32(booking))
	to = hex.AppendEncode(to, word[:])
	for x := uint64(booking); len(to) < end; {
		x = (x^x>>29)*0xbf58476d1ce4e5b9 + 1
		to = binary.LittleEndian.AppendUint64(to, x&0x1f1f1f1f1f1f1f1f+0x3030303030303030) // none needs quoting
	}
	return to[:end]
}

// appendPreloaded appends the value that a desk would have given the booking's seats.
func (p *Plan) appendPreloaded(to []byte, booking row) []byte {
	state := "sold:"
	if p.preloadsHolds() {
		state = "held:"
	}
	return p.appendBuyer(append(append(to, state...), preloadID+":"...), booking)
}

var checksumSeed = maphash.MakeSeed()

// checksum covers all of a value but its state.
func checksum(seat booking.Seat) value {
	return value(maphash.Comparable(checksumSeed, [...]string{seat.ID, seat.Buyer}))
}

func checksumOf(written string) value {
	return checksum(booking.SeatOf(client.Value{Data: written, Found: true}))
}

// recognise returns the value that was read.
func (run *Run) recognise(saw client.Value) value {
	seat := booking.SeatOf(saw)
	if seat.State == booking.Free {
		return free
	}
	number, _ := strconv.ParseUint(seat.Buyer[:min(rowDigits, len(seat.Buyer))], 16, 32) // 0 is no row
	switch {
	case number == 0 || number > uint64(len(run.table)):
		return garbled
	case run.request(row(number)).other != checksum(seat):
		return garbled
	case seat.State == booking.Sold:
		return sold(row(number))
	}
	return held(row(number))
}
