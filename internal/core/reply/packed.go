package reply

const packedBytesMax = 256

// A Packed describes a short reply whose items lie elsewhere.
type Packed struct{ bytes, items, strings uint16 }

// Pack appends the reply's items to data. It returns the zero Packed instead if the reply is long, shares a string, or lacks any part.
func (v *Values) Pack(data []byte) (Packed, []byte) {
	if v.Withheld || len(v.shared) > 0 || max(len(v.data), v.strings) > packedBytesMax {
		return Packed{}, data
	}
	return Packed{uint16(len(v.data)), uint16(v.items), uint16(v.strings)}, append(data, v.data...)
}

// IsZero reports whether Pack has declined, or the reply was empty.
func (p Packed) IsZero() bool { return p.bytes == 0 }

// Unpack makes v a copy of the reply that was packed, and returns the rest of data.
func (v *Values) Unpack(p Packed, data []byte) []byte {
	v.Cut(Mark{})
	v.data, v.items, v.strings = append(v.data, data[:p.bytes]...), int(p.items), int(p.strings)
	return data[p.bytes:]
}
