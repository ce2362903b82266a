package tree

import (
	"slices"
	"testing"
)

// These tests are about what a tree costs. The mistakes that they catch would change no answer.

func treeOf(elements int) (tree Tree) {
	for i := range elements {
		tree.Put(numbered(i), nil)
	}
	return tree
}

func TestACursorReadsALeafOnlyOnce(t *testing.T) {
	tree := treeOf(10)
	cursor := tree.Cursor()
	cursor.At(5)
	cursor.At(0)
	if cursor.known != 5 {
		t.Errorf("it knows where %d elements start", cursor.known)
	}
}

func TestLaterEditsOfAForkStayInItsMemory(t *testing.T) {
	tree := treeOf(1000)
	fork := tree.Fork()
	fork.Put(numbered(0), nil)
	child, first := &fork.root.children[0], &fork.root.children[0].leaf[0]
	child.leaf = slices.Clip(child.leaf)
	fork.Put(numbered(1), nil)
	if child != &fork.root.children[0] || first != &child.leaf[0] {
		t.Error("it copied a node again")
	}
}

func TestALeafsRoomToGrowIsSmallBesideItAndBounded(t *testing.T) {
	for valueBytes, capacityMax := range map[int]int{10: 16, 1 << 20: 1<<20 + 8<<10} {
		var tree Tree
		tree.Put(nil, make([]byte, valueBytes))
		if got := cap(tree.root.leaf); got > capacityMax {
			t.Errorf("%d bytes take %d", valueBytes, got)
		}
	}
}

func TestANodeMayBeExactlyFull(t *testing.T) {
	for over := range 2 {
		for _, n := range []node{
			{count: 2, bytes: leafBytesMax + over},
			{count: leafElementsMax + over},
			{count: 2, children: make([]node, childrenMax+over)},
		} {
			if n.overfull() != (over > 0) {
				t.Errorf("with %d elements, %d bytes and %d children, overfull is %v", n.count, n.bytes, len(n.children), n.overfull())
			}
		}
	}
}

func TestALeafIsMergedOnlyWithANeighbourThatHasRoom(t *testing.T) {
	const full = leafElementsMax
	for _, c := range []struct{ counts, want []int }{
		{[]int{1, 2, 3, 4, 5, 6}, []int{1, 2, 7, 5, 6}},
		{[]int{1, 2, full, 4, 5, 6}, []int{1, 2, full, 9, 6}},
		{[]int{1, 2, full, 4, full, 6, 7}, []int{1, 2, full, 4, full, 6, 7}},
	} {
		var parent node
		for _, count := range c.counts {
			parent.children = append(parent.children, node{count: count})
		}
		merged := parent.merge(3)
		sameCount := func(child node, count int) bool { return child.count == count }
		if merged != (len(c.want) < len(c.counts)) || !slices.EqualFunc(parent.children, c.want, sameCount) {
			t.Errorf("%v became %v, and it reported %v", c.counts, parent.children, merged)
		}
	}
}

// held is what a node and all below it have allocated.
func held(n *node) int {
	bytes := cap(n.leaf) + cap(n.children)*nodeBytes
	for i := range n.children {
		bytes += len(n.children[i].low) + held(&n.children[i])
	}
	return bytes
}

// B3005.
func TestATreeThatHasShrunkTakesAtMostAQuarterMoreThanItsSize(t *testing.T) {
	for _, c := range []struct{ elements, valueBytes, keptOfTen int }{{400, 250, 4}, {400, 250, 1}, {400, 250, 7}, {5000, 10, 7}, {5000, 10, 3}, {100, 10, 4}, {30, 60, 3}} {
		var tree Tree
		for i := range c.elements {
			tree.Put(numbered(i), make([]byte, c.valueBytes))
		}
		for i := range c.elements {
			if i%10 >= c.keptOfTen {
				tree.Remove(numbered(i))
			}
		}
		tree.Refit()
		if got := held(&tree.root); got > tree.Size()+tree.Size()/4 {
			t.Errorf("with %+v, it counts for %d bytes, and takes %d", c, tree.Size(), got)
		}
	}
}

func TestAnUnpackedTreeStaysInItsBufferAsItShrinks(t *testing.T) {
	whole := treeOf(50)
	packed, _ := whole.Pack(make([]byte, 0, 1<<10), 1<<10)
	tree := Unpack(packed)
	for i := range 49 {
		tree.Remove(numbered(i))
	}
	if &tree.root.leaf[0] != &packed[1] {
		t.Error("it has left garbage")
	}
}
