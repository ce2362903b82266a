package tree

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// A node is split beyond these bounds, and merged with a neighbour below a quarter of them.
// An element that exceeds leafBytesMax by itself has a leaf of its own.
const (
	childrenMax     = 32
	leafBytesMax    = 2 << 10
	leafElementsMax = 128
)

// nodeBytes is the size of a node in its parent's list.
const nodeBytes = 104

// A node has either children or a leaf. Nodes lie in their parent's list and not behind pointers, so each fork
// that has copied a list has its own mark on every node in it.
type node struct {
	low      string // No name below this node sorts before low. It is empty in a first child.
	head     uint64 // This is headOf(low), which saves a search the cache miss of reading that. The parent's recount sets it.
	count    int    // The number of elements below this node.
	bytes    int    // What they and the nodes below this one take.
	children []node
	leaf     leaf
	marks    marks
	shared   bool // Another tree may be reading children or leaf.
}

func (n *node) isLeaf() bool { return n.children == nil }

// search finds the place of a name in n's leaf.
func (n *node) search(name []byte) place { return n.leaf.search(name, n.marks.before(n.leaf, name)) }

// each yields the elements below n but for so many at first, and reports whether it got to the end.
func (n *node) each(skip int, yield func(name, value []byte) bool) bool {
	for i := range n.children {
		child := &n.children[i]
		if skip < child.count && !child.each(skip, yield) {
			return false
		}
		skip -= child.count
	}
	for start := 0; start < len(n.leaf); skip-- {
		name, value, end := n.leaf.element(start)
		if start = end; skip <= 0 && !yield(name, value) {
			return false
		}
	}
	return true
}

// childFor returns the index of the child whose range holds the name.
func (n *node) childFor(name []byte) int {
	head := headOf(name)
	at := 0
	for left := len(n.children); left > 1; left -= left >> 1 {
		middle := &n.children[at+left>>1]
		_, reached := bits.Sub64(middle.head, head, 0) // The borrow is 1 if the first is less, and there is no branch to mispredict.
		if middle.head == head && middle.low <= string(name) {
			reached = 1
		}
		at += left >> 1 & -int(reached)
	}
	return at
}

// headOf returns a name's first bytes. Names with different heads sort as those do.
func headOf[Name string | []byte](name Name) (head uint64) {
	if len(name) >= 8 {
		return binary.BigEndian.Uint64([]byte(name[:8]))
	}
	for i := range len(name) {
		head |= uint64(name[i]) << (56 - 8*i)
	}
	return head
}

// unshare gives n memory of its own.
func (n *node) unshare() {
	if !n.shared {
		return
	}
	n.leaf, n.children, n.shared = slices.Clone(n.leaf), slices.Clone(n.children), false
	for i := range n.children {
		n.children[i].shared = true
	}
}

// change makes an edit below n. It leaves n's children within bounds, and n itself for its parent to mend.
func (n *node) change(e *edit) {
	if n.isLeaf() {
		n.changeLeaf(e)
		return
	}
	n.unshare()
	i := n.childFor(e.name)
	if !e.removes && n.children[i].leaf.oversized() {
		i = n.leafBeside(i, e.name)
	}
	child := &n.children[i]
	count, size := child.count, child.bytes
	child.change(e)
	n.count += child.count - count
	if n.bytes += child.bytes - size; child.bytes < size {
		child.leaf = refitted(child.leaf)
	}
	if child.overfull() {
		n.split(i)
		n.recount()
	} else if child.underfull() && n.merge(i) {
		n.recount()
	}
}

func (n *node) changeLeaf(e *edit) {
	from, count := n.marks.before(n.leaf, e.name), n.count
	at := n.leaf.search(e.name, from)
	if at.found() {
		n.count--
	} else if e.removes {
		return
	}
	if !e.removes {
		n.count++
	}
	n.leaf = n.leaf.splice(at, e, n.shared)
	n.marks.shift(at.start, len(n.leaf)-n.bytes, n.count-count)
	n.bytes, n.shared = len(n.leaf), false
	if n.leaf.oversized() || n.bytes > markedBytesMin && at.rank-from.rank > n.count/3+1 {
		n.marks = marksOf(n.leaf, n.count)
	} else if at.rank >= n.count-1 && at.rank >= n.marks.at(marksMax-1).rank { // Lists and streams grow at the end, so the last mark follows.
		n.marks.set(marksMax-1, mark{at.start, at.rank})
	}
}

// refitted is for a leaf or a list of children that has shrunk. A tree's Size leaves out their spare room, so that must stay small.
func refitted[S ~[]E, E any](s S) S {
	if cap(s) > len(s)+len(s)/4 {
		return slices.Clone(s)
	}
	return s
}

// leafBeside returns the child in which to put a name that falls in the range of an oversized leaf.
// Unless it is that leaf's own name, this is a new leaf, so that a short edit never copies a long element.
func (n *node) leafBeside(i int, name []byte) int {
	long := &n.children[i]
	other := long.leaf.nameAt(0)
	var added node
	switch bytes.Compare(name, other) {
	case 0:
		return i
	case -1:
		added.low, long.low = long.low, separator(name, other)
	default:
		added.low = separator(other, name)
		i++
	}
	n.children = slices.Insert(n.children, i, added)
	n.recount()
	return i
}

// separator returns the shortest string that sorts after one name, and not after the next.
func separator(name, next []byte) string {
	common := 0
	for common < len(name) && name[common] == next[common] {
		common++
	}
	return string(next[:common+1])
}

// fits reports whether one node could hold so many times the contents of both.
func fits(times int, a, b *node) bool {
	if a.isLeaf() {
		return times*(a.bytes+b.bytes) <= leafBytesMax && times*(a.count+b.count) <= leafElementsMax
	}
	return times*(len(a.children)+len(b.children)) <= childrenMax
}

func (n *node) overfull() bool  { return n.count > 1 && !fits(1, n, &node{}) }
func (n *node) underfull() bool { return fits(4, n, &node{}) }

// pushDown makes a root the only child of a new one.
func (n *node) pushDown() {
	*n = node{children: []node{*n}}
	n.recount()
}

// split halves the i'th child until its parts are within bounds. Each part gets only the memory that it needs,
// so elements that arrive in order leave no half-empty leaves behind them.
func (n *node) split(i int) {
	whole := n.children[i]
	if !whole.overfull() {
		return
	}
	left, right := node{low: whole.low}, node{}
	if whole.isLeaf() {
		var cut int
		cut, left.count, right.low = whole.leaf.middle()
		left.leaf, right.leaf = slices.Clone(whole.leaf[:cut]), slices.Clone(whole.leaf[cut:])
		left.bytes, right.bytes, right.count = len(left.leaf), len(right.leaf), whole.count-left.count
		left.marks, right.marks = marksOf(left.leaf, left.count), marksOf(right.leaf, right.count)
	} else {
		half := len(whole.children) / 2
		left.children, right.children = slices.Clone(whole.children[:half]), slices.Clone(whole.children[half:])
		right.low, right.children[0].low = right.children[0].low, ""
		left.recount()
		right.recount()
	}
	n.children = slices.Replace(n.children, i, i+1, left, right)
	n.split(i + 1)
	n.split(i)
}

// merge drops the i'th child if it is empty, or joins it to a neighbour that has room. It reports whether it did either.
func (n *node) merge(i int) bool {
	if n.children[i].count == 0 && len(n.children) > 1 {
		n.children = refitted(slices.Delete(n.children, i, i+1))
		n.children[0].low = ""
		return true
	}
	for at := max(i, 1); at <= min(i+1, len(n.children)-1); at++ {
		if left, right := &n.children[at-1], &n.children[at]; fits(1, left, right) {
			left.absorb(right)
			n.children = refitted(slices.Delete(n.children, at, at+1))
			return true
		}
	}
	return false
}

// absorb takes in the contents of n's right neighbour.
func (n *node) absorb(right *node) {
	n.unshare()
	if n.isLeaf() {
		n.leaf = slices.Concat(n.leaf, right.leaf)
		n.count, n.bytes = n.count+right.count, len(n.leaf)
		return
	}
	right.unshare()
	right.children[0].low = right.low
	n.children = slices.Concat(n.children, right.children)
	n.recount()
}

// recount follows any change to an inner node's list of children. It derives the node's totals from theirs.
func (n *node) recount() {
	n.count, n.bytes = 0, 0
	for i := range n.children {
		child := &n.children[i]
		child.head = headOf(child.low)
		n.count += child.count
		n.bytes += nodeBytes + len(child.low) + child.bytes
	}
}
