// Package wire holds the few primitives of Tappet's binary formats.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that no version of the encoder could have made.
var ErrMalformed = errors.New("malformed data")

// AppendUints appends each number as a varint.
func AppendUints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// AppendBytes appends data behind its length.
func AppendBytes(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

// Bit is 1 for true and 0 for false.
func Bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// A Decoder reads what the Append functions wrote. After the first mistake it
// returns zeros, so a caller checks Err once, at the end.
type Decoder struct {
	rest []byte
	bad  bool
}

// NewDecoder returns a Decoder whose results point into b.
func NewDecoder(b []byte) Decoder { return Decoder{rest: b} }

// More reports whether any input is left.
func (d *Decoder) More() bool { return len(d.rest) > 0 }

// Err returns ErrMalformed if any read failed.
func (d *Decoder) Err() error {
	if d.bad {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.rest, d.bad = nil, true }

// Uint reads one number.
func (d *Decoder) Uint() uint64 {
	if len(d.rest) > 0 && d.rest[0] < 0x80 { // as most are
		n := d.rest[0]
		d.rest = d.rest[1:]
		return uint64(n)
	}
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

// Bool reads a number written with Bit.
func (d *Decoder) Bool() bool { return d.Uint() != 0 }

// Count reads how many items follow. Each takes at least a byte, so a forged
// count cannot make its reader allocate much more than the input's size.
func (d *Decoder) Count() int {
	n := d.Uint()
	if n > uint64(len(d.rest)) {
		d.Fail()
		return 0
	}
	return int(n)
}

// Int reads a number written with binary.AppendVarint.
func (d *Decoder) Int() int64 {
	zigzag := d.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Bytes reads what AppendBytes wrote.
func (d *Decoder) Bytes() []byte {
	if rest := d.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) { // as most are
		end := 1 + int(rest[0])
		d.rest = rest[end:]
		return rest[1:end:end]
	}
	return d.Take(d.Uint())
}

// Take reads the next n bytes.
func (d *Decoder) Take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.Fail()
		return nil
	}
	data := d.rest[:n:n]
	d.rest = d.rest[n:]
	return data
}

// Rest returns all that has not been read.
func (d *Decoder) Rest() []byte { return d.rest }

// Reusable empties a buffer, and lets go of one that a rare burst has swollen.
func Reusable(b []byte) []byte {
	const idleBytesMax = 512 << 10
	if cap(b) > idleBytesMax {
		return nil
	}
	return b[:0]
}
