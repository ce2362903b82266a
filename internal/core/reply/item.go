// Package reply holds a command's result as typed values, which can be shown in either version of the Redis protocol.
//
// A result is a flat list of items in the order in which they are sent, so an array is an item that says how many
// values follow it. Building one and reading it back allocates nothing once its memory has been used before.
package reply

// An Item is one value, or the start of an array, a set or a map.
type Item struct {
	Kind  Kind
	Int   int64  // This is the value of an Int or a Bool, the length of an Array or a Set, or the pairs of a Map.
	Bytes []byte // This is the text of every other kind but the nulls.
}

// A Kind is the type of an item. Kinds are stored in retry records, so they are never renumbered.
type Kind uint8

const (
	Null      Kind = iota + 1
	NullArray      // RESP2 has a second null, for commands that otherwise reply with an array.
	Int
	Bool
	Array
	Set
	Map
	Status
	Error // Its first word is its code.
	Bulk
	Double    // The number is in Bytes, as Redis would write it.
	BigNumber // So is this one.
	Verbatim  // The text follows three letters that name its format, and a colon.

	shared // This is how a Bulk is stored if its bytes lie elsewhere.

	// Pending ends one try of a command that blocks, and has a NextTry. Only package client ever gets it.
	Pending
)

func (k Kind) hasInt() bool   { return Int <= k && k <= Map }
func (k Kind) hasBytes() bool { return Status <= k && k <= Verbatim || k == Pending }

// Children returns how many values follow the item as its parts.
func (it Item) Children() int64 {
	switch it.Kind {
	case Array, Set:
		return it.Int
	case Map:
		return 2 * it.Int
	}
	return 0
}

// InRESP2 returns the item that stands for this one where the kinds of RESP3 are unknown.
func (it Item) InRESP2() Item {
	kind, n, text := InRESP2(it.Kind, it.Int, it.Bytes)
	return Item{kind, n, text}
}

// InRESP2 is the same for an item in parts.
func InRESP2(kind Kind, n int64, text []byte) (Kind, int64, []byte) {
	switch kind {
	case Bool:
		kind = Int
	case Set:
		kind = Array
	case Map:
		kind, n = Array, 2*n
	case Double, BigNumber:
		kind = Bulk
	case Verbatim:
		kind, text = Bulk, text[min(len("txt:"), len(text)):]
	}
	return kind, n, text
}
