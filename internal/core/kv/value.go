package kv

import (
	"bytes"

	"github.com/harrowgate/tappet/internal/core/kv/tree"
)

// A Type says how commands read a key. This package only tells strings from the rest, which are collections of elements.
// Types are stored in logs and snapshots: never renumber them.
type Type uint8

const (
	String Type = iota
	Hash
	Set
	SortedSet
	List
	Stream
	TimedHash // A hash some of whose fields may expire. Tx.Get and scans show it as a Hash. It needs format.Fourth.

	typesEnd
)

// IsCollection reports whether t is a known type, other than String.
func (t Type) IsCollection() bool { return String < t && t < typesEnd }

// String returns the name that Redis gives the type.
func (t Type) String() string {
	return [typesEnd]string{"string", "hash", "set", "zset", "list", "stream", "hash"}[t]
}

// shown returns the type that commands go by.
func (t Type) shown() Type {
	if t == TimedHash {
		return Hash
	}
	return t
}

// smallBytesMax is the longest value that is ever copied once it has been stored.
const smallBytesMax = 1 << 10

// A Value is what a key or a retry record holds: a few bytes in place, a reference to a large value, or for a record both.
// Of a collection only the Type is of use to callers, who read the rest through Tx.Elements.
type Value struct {
	Small []byte
	Large *Large
	Type  Type
	Timed bool // Tx.Get sets this for a TimedHash.
}

// ValueOf returns a string value. It copies b only if that is large.
func ValueOf(b []byte) Value {
	if len(b) > smallBytesMax {
		return Value{Large: &Large{bytes: bytes.Clone(b)}}
	}
	return Value{Small: b}
}

// Bytes returns a string's contents.
func (v Value) Bytes() []byte {
	if v.Large != nil {
		return v.Large.bytes
	}
	return v.Small
}

// elements returns a committed collection's elements, for reading. A string has none.
func (v Value) elements() tree.Tree {
	switch {
	case v.Type == String:
		return tree.Tree{}
	case v.Large != nil:
		return *v.Large.tree
	}
	return tree.Unpack(v.Small)
}

// element returns one of them.
func (v Value) element(name []byte) (value []byte, found bool) {
	switch {
	case v.Type == String:
		return nil, false
	case v.Large != nil:
		return v.Large.tree.Get(name)
	}
	return tree.GetPacked(v.Small, name)
}

// A Large value is stored apart from its key. A large string is stored once, by the write that brought it, and never
// changes once anything but its key has it. Tables, retry records, replies and Frozens all refer to it, so no short request costs a copy of it.
type Large struct {
	bytes []byte

	tree  *tree.Tree
	epoch uint64 // The tree may be changed in place only while this is the state's epoch.

	shelved uint32    // Its pool had been frozen so many times when it got its place on a shelf.
	records int32     // The number of retry records that refer to it.
	kept    *keptTree // Frozens have these forms of the collection, which may share nodes with it.
	listing *listing  // It is set while a key holds the value, if that is large enough.
}

const largeOverheadBytes = 64

func (l *Large) size() int64 {
	if l.tree != nil {
		return int64(l.tree.Size()) + 2*largeOverheadBytes
	}
	return int64(cap(l.bytes)) + largeOverheadBytes
}
