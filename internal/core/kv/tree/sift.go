package tree

import "slices"

// RemoveRange takes out the elements whose rank is at least from, and less than to. It takes logarithmic time.
func (t *Tree) RemoveRange(from, to int) { t.Sift(from, to, nil) }

// Sift reads those elements, and takes out each for which goes reports true.
func (t *Tree) Sift(from, to int, goes func(name, value []byte) bool) {
	if t.root.sift(from, to, goes); t.root.count == 0 {
		t.root = node{}
	}
	t.lower()
}

// sift takes a nil function for one that is always true. Like change, it leaves n itself for its parent to mend.
func (n *node) sift(from, to int, goes func(name, value []byte) bool) {
	switch {
	case to <= 0 || from >= n.count:
	case goes == nil && from <= 0 && to >= n.count:
		*n = node{}
	case n.isLeaf():
		n.siftLeaf(from, to, goes)
	default:
		n.unshare()
		for i := range n.children {
			count := n.children[i].count
			n.children[i].sift(from, to, goes)
			from, to = from-count, to-count
		}
		n.mendChildren()
	}
}

func (n *node) siftLeaf(from, to int, goes func(name, value []byte) bool) {
	kept, count := make(leaf, 0, leafBytesMax), n.count
	run := 0 // The elements from this offset on stay, and have yet to be copied.
	for rank, start := 0, 0; rank < count; rank++ {
		name, value, end := n.leaf.element(start)
		if from <= rank && rank < to && (goes == nil || goes(name, value)) {
			kept, run = append(kept, n.leaf[run:start]...), end
			n.count--
		}
		start = end
	}
	if n.count < count {
		n.leaf = slices.Concat(kept, n.leaf[run:])
		n.bytes, n.shared, n.marks = len(n.leaf), false, marks{}
	}
}

// mendChildren is for a node of which any child may have shrunk.
func (n *node) mendChildren() {
	n.children = refitted(slices.DeleteFunc(n.children, func(child node) bool { return child.count == 0 }))
	if len(n.children) > 0 {
		n.children[0].low = ""
	}
	for i := 0; i < len(n.children); {
		if !n.children[i].underfull() || !n.merge(i) {
			i++
		}
	}
	n.recount()
}
