package load

import (
	"encoding/binary"
	"encoding/hex"
	"hash/maphash"
	"strconv"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/history"
)

// A value stands for what a seat holds: a checksum of its booking, and whether that is sold. That keeps
// the history small, and a value that differs in any byte is still another.
type value uint64

const (
	soldBit value = 1 << 50
	free    value = 0
	foreign value = soldBit - 1 // no desk writes such a text
)

func (v value) sold() value    { return v | soldBit }
func (v value) booking() value { return v &^ soldBit }

func (v value) String() string {
	switch {
	case v == free:
		return "free"
	case v == foreign:
		return "garbled"
	case v&soldBit != 0:
		return "sold:" + strconv.FormatUint(uint64(v.booking()), 32)
	}
	return "held:" + strconv.FormatUint(uint64(v), 32)
}

func (v value) seen() history.Value {
	if v == free {
		return history.Value{}
	}
	return history.Some(v.String())
}

// A row numbers a request, and may wrap round.
type row uint32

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

// recognise returns the value that a seat's text stands for.
func recognise(saw client.Value) value {
	seat := booking.SeatOf(saw)
	v := value(maphash.Comparable(checksumSeed, [...]string{seat.ID, seat.Buyer})) % soldBit
	switch seat.State {
	case booking.Free:
		return free
	case booking.Held:
		return v
	case booking.Sold:
		return v.sold()
	}
	return foreign
}

func valueOf(written string) value { return recognise(client.Value{Data: written, Found: true}) }
