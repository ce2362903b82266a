package tree

// A Cursor reads a tree's elements by rank. It remembers the last leaf that it visited, so a step
// in either direction takes constant time on average. It is valid until the tree changes.
type Cursor struct {
	tree Tree

	leaf         leaf
	marks        marks
	first, count int // The ranks that the leaf holds.

	starts      [leafElementsMax]uint16 // The offsets of its elements, from one index up to another.
	from, known int
}

// Cursor returns a cursor over t.
func (t *Tree) Cursor() Cursor { return Cursor{tree: *t} }

// Len returns the number of elements in the tree.
func (c *Cursor) Len() int { return c.tree.Len() }

// At returns the element that has so many before it, and false if there is none.
func (c *Cursor) At(rank int) (name, value []byte, ok bool) {
	if rank < 0 || rank >= c.tree.Len() {
		return nil, nil, false
	}
	if rank < c.first || rank >= c.first+c.count {
		c.descend(rank)
	}
	i := rank - c.first
	if i < c.from || i > c.known+1 {
		if near := c.marks.upTo(i); i < c.from || near.rank > c.known {
			c.from, c.known, c.starts[near.rank] = near.rank, near.rank, uint16(near.offset)
		}
	}
	for ; c.known < i; c.known++ {
		_, _, end := c.leaf.element(int(c.starts[c.known]))
		c.starts[c.known+1] = uint16(end)
	}
	name, value, _ = c.leaf.element(int(c.starts[i]))
	return name, value, true
}

func (c *Cursor) descend(rank int) {
	n, first := &c.tree.root, 0
	for !n.isLeaf() {
		i := 0
		for ; first+n.children[i].count <= rank; i++ {
			first += n.children[i].count
		}
		n = &n.children[i]
	}
	c.leaf, c.marks, c.first, c.count, c.from, c.known = n.leaf, n.marks, first, n.count, 0, 0
}
