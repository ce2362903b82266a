// Package tree is an ordered map from names to values, both of bytes, in which every element also has a rank.
// It holds the elements of a hash, a set, a sorted set, a list or a stream.
//
// It is a B+tree. Leaves are packed bytes, which the garbage collector does not scan. Each node counts the elements
// below it, so a rank costs as little as a lookup. A tree can be forked at no cost, and copies a node when it first changes it.
package tree

import (
	"encoding/binary"
	"iter"

	"github.com/harrowgate/tappet/internal/base/prefetch"
)

// A Tree is empty at first. Any number of goroutines may read one, if none changes it.
// The bytes that it returns are valid until it changes.
type Tree struct{ root node }

// Len returns the number of elements.
func (t *Tree) Len() int { return t.root.count }

// Size returns the bytes that the elements and their index take, without room to grow.
func (t *Tree) Size() int { return t.root.bytes }

// Get returns an element's value.
func (t *Tree) Get(name []byte) (value []byte, found bool) {
	n := &t.root
	for !n.isLeaf() {
		n = &n.children[n.childFor(name)]
	}
	return n.leaf.get(name, n.marks.before(n.leaf, name))
}

// GetPacked is Get for a tree that Pack has written.
func GetPacked(b, name []byte) (value []byte, found bool) {
	_, n := binary.Uvarint(b)
	return leaf(b[n:]).get(name, mark{})
}

// Prefetch fetches the top of the tree into the cache.
func (t *Tree) Prefetch() {
	prefetch.All(t.root.leaf)
	prefetch.All(t.root.children[:min(len(t.root.children), childrenPrefetched)])
}

const childrenPrefetched = 8

// Rank returns the number of elements whose names sort before the given one, which need not be present.
func (t *Tree) Rank(name []byte) (rank int) {
	n := &t.root
	for !n.isLeaf() {
		i := n.childFor(name)
		for before := range i {
			rank += n.children[before].count
		}
		n = &n.children[i]
	}
	return rank + n.search(name).rank
}

// All yields the elements in order.
func (t *Tree) All() iter.Seq2[[]byte, []byte] { return t.From(0) }

// From yields the elements that have at least so many before them.
func (t *Tree) From(rank int) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) { t.root.each(rank, yield) }
}

// SharedOnTheWayTo returns how many bytes a change to an element would copy, because the tree is a fork.
func (t *Tree) SharedOnTheWayTo(name []byte) (bytes int) {
	for n, shared := &t.root, false; ; n = &n.children[n.childFor(name)] {
		if shared = shared || n.shared; shared {
			bytes += len(n.leaf) + nodeBytes*len(n.children)
		}
		if n.isLeaf() {
			return bytes
		}
	}
}

// Put adds or replaces an element. It copies its arguments, which must not point into the tree.
func (t *Tree) Put(name, value []byte) { t.change(&edit{name: name, value: value}) }

// Remove takes out an element, if it is there.
func (t *Tree) Remove(name []byte) { t.change(&edit{name: name, removes: true}) }

// An edit is one Put or Remove, on its way down to a leaf.
type edit struct {
	name, value []byte
	removes     bool
}

func (t *Tree) change(e *edit) {
	root := &t.root
	if root.leaf.oversized() {
		root.pushDown()
	}
	root.change(e)
	if root.overfull() {
		root.pushDown()
		root.split(0)
		root.recount()
	}
	t.lower()
}

// lower replaces a root that has only one child.
func (t *Tree) lower() {
	for root := &t.root; len(root.children) == 1; {
		root.unshare()
		*root = root.children[0]
	}
}

// Refit gives up the spare room of a tree that has shrunk and is one leaf. Edits do not, since an unpacked tree is to stay in its buffer.
func (t *Tree) Refit() { t.root.leaf = refitted(t.root.leaf) }

// Clear takes out all elements. A short tree keeps its memory, unless a fork shares that.
func (t *Tree) Clear() {
	kept := t.root.leaf[:0]
	if t.root.shared || cap(kept) > leafBytesMax {
		kept = nil
	}
	t.root = node{leaf: kept}
}

// Fork returns a tree with the same elements that can be changed without disturbing t's readers.
// After that, t itself must not be changed.
func (t *Tree) Fork() Tree {
	fork := *t
	fork.root.shared = true
	return fork
}

// Packs reports whether the tree is one leaf, and takes at most so many bytes.
func (t *Tree) Packs(bytesMax int) bool {
	return t.root.isLeaf() && binary.MaxVarintLen16+len(t.root.leaf) <= bytesMax
}

// Pack appends the whole tree to b, if it Packs.
func (t *Tree) Pack(b []byte, bytesMax int) (_ []byte, ok bool) {
	if !t.Packs(bytesMax) {
		return b, false
	}
	return append(binary.AppendUvarint(b, uint64(t.Len())), t.root.leaf...), true
}

// Unpack returns the tree that Pack wrote, or an empty one for no bytes. It copies nothing,
// so changing the tree overwrites b, up to its capacity.
func Unpack(b []byte) Tree {
	count, n := binary.Uvarint(b)
	return Tree{node{leaf: b[n:], count: int(count), bytes: len(b) - n}}
}
