package reply

import (
	"encoding/binary"
	"iter"

	"github.com/harrowgate/tappet/internal/wire"
)

// An item is stored as its kind, and then its number or its string if it has one.
func appendItem(b []byte, kind Kind, n int64, text []byte) []byte {
	b = append(b, byte(kind))
	switch {
	case kind.hasBytes():
		return wire.AppendBytes(b, text)
	case kind.hasInt():
		return binary.AppendVarint(b, n)
	}
	return b
}

func appendShared(b []byte, index int) []byte {
	return binary.AppendUvarint(append(b, byte(shared)), uint64(index))
}

// A Cursor reads a reply's items in order. They point into the reply, and are valid until that changes.
type Cursor struct {
	data   wire.Decoder
	shared [][]byte
}

// Cursor returns one that is at the first item.
func (v *Values) Cursor() Cursor { return Cursor{wire.NewDecoder(v.data), v.shared} }

// Start puts the cursor at the first item of a reply.
func (c *Cursor) Start(v *Values) { c.data, c.shared = wire.NewDecoder(v.data), v.shared }

// First returns the first item, which for most replies is all.
func (v *Values) First() Item {
	c := v.Cursor()
	return c.Next()
}

// More reports whether there is another item.
func (c *Cursor) More() bool { return c.data.More() }

// Next returns the next item. It has no Kind if there is none, or if it cannot be read.
func (c *Cursor) Next() Item {
	kind, n, text := c.NextParts()
	return Item{kind, n, text}
}

// NextParts is Next for the paths that every request takes. The parts stay in registers, and an Item does not.
func (c *Cursor) NextParts() (kind Kind, n int64, text []byte) {
	if rest := c.data.Rest(); len(rest) >= headBytesMin && Kind(rest[0]) == Bulk && rest[1] < 0x80 { // Long replies are mostly short strings.
		if end := headBytesMin + int(rest[1]); end <= len(rest) {
			return Bulk, 0, c.data.Take(uint64(end))[headBytesMin:]
		}
	}
	switch kind = Kind(c.data.Uint()); {
	case kind.hasBytes():
		text = c.data.Bytes()
	case kind.hasInt():
		n = c.data.Int()
	case kind == shared:
		index := c.data.Uint()
		if index >= uint64(len(c.shared)) {
			return 0, 0, nil
		}
		kind, text = Bulk, c.shared[index]
	case kind > Pending:
		return 0, 0, nil
	}
	if c.data.Err() != nil {
		return 0, 0, nil
	}
	return kind, n, text
}

// Store appends the reply to b in a form that outlasts the process, and reports whether all of it fits in bytesMax.
// One shared string, apart, is left for the caller to keep; uses reports whether the reply has it.
func (v *Values) Store(b, apart []byte, bytesMax int) (_ []byte, uses, fits bool) {
	for c := v.Cursor(); c.More() && len(b) <= bytesMax; {
		switch it := c.Next(); {
		case len(apart) > 0 && len(it.Bytes) == len(apart) && &it.Bytes[0] == &apart[0]:
			b, uses = appendShared(b, 0), true
		case len(it.Bytes) > bytesMax:
			return b, false, false
		default:
			b = appendItem(b, it.Kind, it.Int, it.Bytes)
		}
	}
	return b, uses, len(b) <= bytesMax
}

// Load appends what Store wrote, and reports whether that was exactly one whole value.
func (v *Values) Load(stored, apart []byte) bool {
	c := Cursor{data: wire.NewDecoder(stored)}
	if apart != nil {
		c.shared = [][]byte{apart}
	}
	return v.copyValue(c)
}

// Append appends another reply, as far as the Budget allows. The two then share what that one shares.
func (v *Values) Append(other *Values) { v.copyValue(other.Cursor()) }

// Value yields the next value, and all that it contains.
func (c *Cursor) Value() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for due := int64(1); due > 0; due-- {
			item := c.Next()
			if due += item.Children(); !yield(item) {
				return
			}
		}
	}
}

// AddValue adds those.
func (v *Values) AddValue(items *Cursor) {
	for item := range items.Value() {
		v.Add(item)
	}
}

func (v *Values) copyValue(c Cursor) (whole bool) {
	due := int64(1)
	for due > 0 && c.More() {
		isShared := Kind(c.data.Rest()[0]) == shared
		it := c.Next()
		children := it.Children()
		if it.Kind == 0 || uint64(children) > uint64(len(c.data.Rest())) || it.Kind == Map && it.Int < 0 {
			return false
		}
		if isShared {
			v.Share(it.Bytes)
		} else {
			v.Add(it)
		}
		due += children - 1
	}
	return due == 0 && !c.More()
}
