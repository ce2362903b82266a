package tree

import (
	"encoding/binary"
	"iter"
	"slices"
)

// builtElementsMax keeps the leaves of Build so short that they need no marks.
const builtElementsMax = 16

// Build returns a tree with copies of the elements, which must come in order of name. That takes no searching.
func Build(elements iter.Seq2[[]byte, []byte]) Tree {
	var level []node
	var last []byte
	for name, value := range elements {
		size := 2*binary.MaxVarintLen32 + len(name) + len(value)
		if len(level) == 0 {
			level = append(level, node{})
		} else if full := &level[len(level)-1]; full.count == builtElementsMax || full.bytes+size > leafBytesMax {
			level = append(level, node{low: separator(last, name), leaf: make(leaf, 0, min(full.bytes, leafBytesMax))})
		}
		n := &level[len(level)-1]
		n.leaf = binary.AppendUvarint(binary.AppendUvarint(n.leaf, uint64(len(name))), uint64(len(value)))
		n.leaf = append(append(n.leaf, name...), value...)
		n.count, n.bytes, last = n.count+1, len(n.leaf), n.leaf[len(n.leaf)-len(value)-len(name):][:len(name)]
	}
	for len(level) > 1 {
		var above []node
		for children := range slices.Chunk(level, childrenMax) {
			parent := node{low: children[0].low, children: children}
			children[0].low = ""
			parent.recount()
			above = append(above, parent)
		}
		level = above
	}
	if len(level) == 0 {
		return Tree{}
	}
	return Tree{level[0]}
}
