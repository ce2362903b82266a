package reply

import (
	"encoding/binary"
	"slices"

	"github.com/harrowgate/tappet/internal/base/prefetch"
)

const (
	// BytesMax bounds the strings of one reply, all together.
	BytesMax = 16 << 20
	// FreeBytes is the size up to which a reply does not ask its Budget.
	FreeBytes = 1 << 10
	// itemBytes is what an item costs besides its string. It is about what the protocol adds.
	itemBytes = 16
	// A long reply is written a piece at a time. So beyond this many items, each costs only the head with which it is stored.
	dearItemsMax = 1 << 16
	// headBytesMin is an item's kind, and a short length.
	headBytesMin = 2
)

// A Budget keeps a few bytes of requests from costing gigabytes of replies.
type Budget interface{ Spend(bytes int) bool }

// A Refunder is a Budget that can give back all that it has spent.
type Refunder interface{ Refund() }

// Values is a reply that is being built or read. The zero value is empty.
type Values struct {
	// Budget, if set, must agree before a large reply takes in an item. If it does not, that item and all later
	// ones are Withheld. That does not stop a command, but its leader then undoes it.
	Budget   Budget
	Withheld bool

	data    []byte   // The encoded items.
	shared  [][]byte // The strings that were not copied.
	items   int
	credit  int // So much has been spent ahead.
	strings int // The bytes of all strings, even of those that were left out.
}

// Buffers are for a reply that has been Reset, and will not be used again.
func (v *Values) Buffers() (data []byte, shared [][]byte) { return v.data, v.shared }

// Reuse gives an empty reply some empty buffers, in which it is built for as long as it fits.
func (v *Values) Reuse(data []byte, shared [][]byte) { v.data, v.shared = data, shared }

// Add appends an item, and copies its bytes.
func (v *Values) Add(it Item) { v.add(it.Kind, it.Int, it.Bytes) }

// add takes the item in parts, since Go copies a struct of over four words through memory at each call.
func (v *Values) add(kind Kind, n int64, text []byte) {
	if v.admit(len(text)) {
		if len(text)+headBytesMin > cap(v.data)-len(v.data) {
			v.data = slices.Grow(v.data, len(v.data)+len(text)+itemBytes) // Appending would grow it by too little.
		}
		v.data = appendItem(v.data, kind, n, text)
	}
}

// Share appends a string without copying it. Its bytes must never change.
func (v *Values) Share(b []byte) {
	if v.admit(len(b)) {
		v.data = appendShared(v.data, len(v.shared))
		v.shared = append(v.shared, b)
	}
}

// BlankBulk appends a string of so many bytes, and returns them for the caller to fill. It returns none if the string is left out.
func (v *Values) BlankBulk(bytes int) []byte {
	if !v.admit(bytes) {
		return nil
	}
	head := binary.AppendUvarint(append(v.data, byte(Bulk)), uint64(bytes))
	v.data = slices.Grow(head, bytes)[:len(head)+bytes]
	return v.data[len(head):]
}

// Outgrows returns how large a buffer the reply needs for one more item, with a string of so many bytes. It returns 0 if its own will do.
func (v *Values) Outgrows(bytes int) int {
	if need := len(v.data) + bytes + itemBytes; need > cap(v.data) && v.strings+bytes <= BytesMax {
		return need
	}
	return 0
}

// MoveTo copies the reply into another buffer, and returns the one that it had.
func (v *Values) MoveTo(buffer []byte) (old []byte) {
	old, v.data = v.data, append(buffer[:0], v.data...)
	return old
}

// admit counts an item with a string of so many bytes, and reports whether there is room for it.
func (v *Values) admit(bytes int) bool {
	v.strings += bytes
	if v.Withheld || v.TooLarge() {
		return false
	}
	free := v.Budget == nil || v.Cost()+itemBytes <= FreeBytes
	if !free && !v.pay(costOfItems(v.items+1)-costOfItems(v.items)+bytes) {
		v.Withheld = true
		return false
	}
	v.items++
	return true
}

// pay spends for many small items at once, because threads share the Budget.
func (v *Values) pay(bytes int) bool {
	switch ahead := v.Cost() / 8; {
	case bytes <= v.credit:
		v.credit -= bytes
	case ahead > bytes && v.Budget.Spend(ahead):
		v.credit += ahead - bytes
	default:
		return v.Budget.Spend(bytes)
	}
	return true
}

// Cost returns about what a Budget is charged for the reply.
func (v *Values) Cost() int { return v.strings + costOfItems(v.items) }

func costOfItems(n int) int { return n*headBytesMin + min(n, dearItemsMax)*(itemBytes-headBytesMin) }

// Prepay asks the Budget at once for all the items of another reply. If it agrees, it is not asked again.
func (v *Values) Prepay(other *Values) bool {
	if v.Budget != nil && other.Cost() > FreeBytes && !v.Budget.Spend(other.Cost()) {
		return false
	}
	v.Budget = nil
	return true
}

var ok = []byte("OK")

// These append the commonest items. An Array must be followed by its n values.

func (v *Values) OK()                { v.add(Status, 0, ok) }
func (v *Values) Status(text string) { v.add(Status, 0, []byte(text)) }
func (v *Values) Fail(text string)   { v.add(Error, 0, []byte(text)) }
func (v *Values) Int(n int64)        { v.add(Int, n, nil) }
func (v *Values) Bulk(b []byte)      { v.add(Bulk, 0, b) }
func (v *Values) Null()              { v.add(Null, 0, nil) }
func (v *Values) Array(n int)        { v.add(Array, int64(n), nil) }
func (v *Values) NullArray()         { v.add(NullArray, 0, nil) }
func (v *Values) Set(n int)          { v.add(Set, int64(n), nil) }
func (v *Values) Map(pairs int)      { v.add(Map, int64(pairs), nil) }

// TooLarge reports whether items were left out because the strings exceed BytesMax.
func (v *Values) TooLarge() bool { return v.strings > BytesMax }

// StringBytes returns the size of all the strings, even of those that were left out.
func (v *Values) StringBytes() int { return v.strings }

// Len returns the number of items.
func (v *Values) Len() int { return v.items }

// HeldBytes returns the size of the reply's own buffers.
func (v *Values) HeldBytes() int {
	const sliceBytes = 24
	return cap(v.data) + cap(v.shared)*sliceBytes
}

// Trim gives up the room that the reply has left to grow in, if that is much. It has to copy the reply.
func (v *Values) Trim() {
	if cap(v.data) > len(v.data)+len(v.data)/8+FreeBytes {
		v.data = slices.Clone(v.data)
	}
}

// Warm asks for the reply's buffer to be brought into the processor's cache.
func (v *Values) Warm() { prefetch.Start(v.data) }

// A Mark is a point to which a reply can be cut back. With four fields in four words, it stays in registers.
type Mark struct {
	lengths        struct{ data, shared uint32 }
	items, strings int
	withheld       bool
}

// Mark returns the present end of the reply.
func (v *Values) Mark() Mark {
	m := Mark{items: v.items, strings: v.strings, withheld: v.Withheld}
	m.lengths.data, m.lengths.shared = uint32(len(v.data)), uint32(len(v.shared))
	return m
}

// Cut removes what was added after a mark. The Budget gets nothing back.
func (v *Values) Cut(to Mark) {
	clear(v.shared[to.lengths.shared:])
	v.data, v.shared, v.items, v.strings, v.Withheld = v.data[:to.lengths.data], v.shared[:to.lengths.shared], to.items, to.strings, to.withheld
}

// Reset empties the reply. It keeps its Budget, and only as much memory as a reply may take without asking that.
func (v *Values) Reset() {
	swollen := v.Cost() > FreeBytes || v.HeldBytes() > 2*FreeBytes
	v.Cut(Mark{})
	if v.credit = 0; swollen {
		v.data, v.shared = nil, nil
	}
}
