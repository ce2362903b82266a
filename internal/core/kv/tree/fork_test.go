package tree

import "testing"

// These shapes arise only after many removals, and random edits do not reach them.

func leafOf(name string) node {
	var t Tree
	t.Put([]byte(name), []byte("old"))
	return t.root
}

// parentOf takes one child, or one whose names sort before "m" and one with the rest.
func parentOf(children ...node) node {
	if len(children) == 2 {
		children[1].low = "m"
	}
	n := node{children: children}
	n.recount()
	return n
}

func TestANodeThatMovesWithinAForkIsStillShared(t *testing.T) {
	for move, root := range map[string]node{
		"it absorbs its neighbour": parentOf(parentOf(leafOf("a")), parentOf(leafOf("y"))),
		"it becomes the root":      parentOf(parentOf(leafOf("a")), parentOf(leafOf("z"))),
	} {
		original := Tree{root: root}
		fork := original.Fork()
		fork.Remove([]byte("z"))
		fork.Put([]byte("a"), []byte("new"))
		if value, _ := original.Get([]byte("a")); string(value) != "old" {
			t.Errorf("%s: the original has %q", move, value)
		}
	}
}
