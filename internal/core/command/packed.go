package command

import "github.com/harrowgate/tappet/internal/core/kv"

// packedBytesMax bounds the arguments that are worth copying. Beside longer ones, the rest of a Batch is small.
const packedBytesMax = 256

// A Packed is a batch of one short command, in a quarter of the room. Its arguments lie elsewhere.
type Packed struct {
	row         *Row
	token       kv.Token
	slot, bytes uint16
	denied      Flags
	first       bool
}

// Pack appends the batch's arguments to data. It returns the zero Packed instead for any batch that is not so simple.
func (b *Batch) Pack(data []byte) (Packed, []byte) {
	if b.Transaction || b.Backup != 0 || len(b.rows) != 1 || b.flags&Scripted != 0 || len(b.args) > packedBytesMax {
		return Packed{}, data
	}
	return Packed{b.rows[0], b.Token, b.Slot, uint16(len(b.args)), b.Denied, b.First}, append(data, b.args...)
}

// IsZero reports whether Pack has declined.
func (p *Packed) IsZero() bool { return p.row == nil }

// Unpack makes b a copy of the batch that was packed, in its own buffers, and returns the rest of data.
func (b *Batch) Unpack(p *Packed, data []byte) []byte {
	// The fields are not named, so that nobody can add one without deciding whether to pack it or to decline.
	*b = Batch{p.slot, false, false, p.token, p.first, p.denied, 0, 0, nil, p.row.Flags, append(b.rows[:0], p.row), append(b.args[:0], data[:p.bytes]...), 0, 0}
	return data[p.bytes:]
}
