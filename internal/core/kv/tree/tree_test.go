package tree

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

// checkContents compares everything that a tree can tell with a map.
func checkContents(t *testing.T, tree *Tree, want map[string]string) {
	t.Helper()
	names := slices.Sorted(maps.Keys(want))
	if tree.Len() != len(names) {
		t.Fatalf("it has %d elements, not %d", tree.Len(), len(names))
	}
	up, down := tree.Cursor(), tree.Cursor()
	for rank, name := range names {
		value, found := tree.Get([]byte(name))
		atName, atValue, _ := up.At(rank)
		if !found || string(value) != want[name] || string(atName) != name || string(atValue) != want[name] {
			t.Fatalf("element %d, %.20q, is wrong", rank, name)
		}
		if tree.Rank([]byte(name)) != rank || tree.Rank([]byte(name+"\x00")) != rank+1 {
			t.Fatalf("element %d, %.20q, has the rank %d", rank, name, tree.Rank([]byte(name)))
		}
		if last, _, _ := down.At(len(names) - 1 - rank); string(last) != names[len(names)-1-rank] {
			t.Fatalf("element %d from the end is %.20q", rank, last)
		}
	}
	for _, rank := range []int{-1, len(names)} {
		if _, _, ok := up.At(rank); ok {
			t.Fatalf("it has an element %d", rank)
		}
	}
	checkShape(t, &tree.root)
}

// checkShape returns a node's height.
func checkShape(t *testing.T, n *node) (height int) {
	t.Helper()
	if len(n.children) > childrenMax || n.isLeaf() && n.count > 1 && (n.count > leafElementsMax || n.bytes > leafBytesMax) {
		t.Fatalf("a node has %d children, %d elements and %d bytes", len(n.children), n.count, n.bytes)
	}
	if n.isLeaf() {
		if n.bytes != len(n.leaf) || cap(n.leaf) > 2*len(n.leaf)+leafBytesMax {
			t.Fatalf("a leaf counts %d bytes, has %d and takes %d", n.bytes, len(n.leaf), cap(n.leaf))
		}
		checkMarks(t, n)
		return 0
	}
	exact := *n
	exact.recount()
	if exact.count != n.count || exact.bytes != n.bytes || n.children[0].low != "" {
		t.Fatalf("a node counts %d elements of %d, and %d bytes of %d", n.count, exact.count, n.bytes, exact.bytes)
	}
	for i := range n.children {
		below := checkShape(t, &n.children[i])
		if n.children[i].count == 0 || i > 0 && below+1 != height {
			t.Fatalf("child %d is empty, or has another height", i)
		}
		height = below + 1
	}
	return height
}

func checkMarks(t *testing.T, n *node) {
	t.Helper()
	var want mark
	for i := range marksMax {
		for ; want.rank < n.marks.at(i).rank; want.rank++ {
			_, _, want.offset = n.leaf.element(want.offset)
		}
		if n.marks.at(i) != want {
			t.Fatalf("mark %d is %v, not %v", i, n.marks.at(i), want)
		}
	}
}

func TestAgreesWithAMapAndLeavesForksAlone(t *testing.T) {
	shapes := map[string]struct {
		name       func(id int) string
		valueBytes func(*rand.Rand) int
	}{
		"tiny":        {func(id int) string { return fmt.Sprint(id)[1:] }, func(*rand.Rand) int { return 0 }},
		"ordinary":    {func(id int) string { return fmt.Sprint("seat:", id) }, func(r *rand.Rand) int { return r.IntN(400) }},
		"long values": {func(id int) string { return fmt.Sprint(id) }, func(r *rand.Rand) int { return r.IntN(3*leafBytesMax) >> (4 * r.IntN(3)) }},
		"long names":  {func(id int) string { return strings.Repeat("n", id%5*700) + fmt.Sprint(id) }, func(r *rand.Rand) int { return r.IntN(9) }},
	}
	for title, shape := range shapes {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			var tree, frozen Tree
			want, wantFrozen := map[string]string{}, map[string]string{}
			for step := range 80_000 {
				name := shape.name(random.IntN(8000))
				if filling := step%40_000 < 12_000; random.IntN(100) > 0 == filling {
					want[name] = strings.Repeat(string(rune('a'+step%26)), shape.valueBytes(random))
					tree.Put([]byte(name), []byte(want[name]))
				} else {
					delete(want, name)
					tree.Remove([]byte(name))
				}
				if step%2000 == 0 {
					checkContents(t, &tree, want)
					checkContents(t, &frozen, wantFrozen)
					frozen, wantFrozen = tree, maps.Clone(want)
					tree = frozen.Fork()
				}
			}
			for name := range want {
				tree.Remove([]byte(name))
			}
			if tree.Len() != 0 || tree.Size() != 0 {
				t.Errorf("%d elements and %d bytes are left", tree.Len(), tree.Size())
			}
			checkContents(t, &frozen, wantFrozen)
		})
	}
}

func numbered(i int) []byte { return fmt.Appendf(nil, "%08d", i) }

func TestNodesThatEmptyAreMerged(t *testing.T) {
	const elements, kept = 200_000, 400
	var tree Tree
	for i := range elements {
		tree.Put(numbered(i), nil)
	}
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(elements) {
		if i%(elements/kept) > 0 {
			tree.Remove(numbered(i))
		}
	}
	if height := checkShape(t, &tree.root); height != 1 || len(tree.root.children) > kept/(leafElementsMax/4) {
		t.Errorf("%d elements have a height of %d, and %d children at the root", tree.Len(), height, len(tree.root.children))
	}
}

func TestAShortEditCopiesNoLongElement(t *testing.T) {
	const long = 1 << 20
	var tree Tree
	tree.Put([]byte("m"), make([]byte, long))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, name := range []string{"", "a", "m1", "z"} {
		tree = tree.Fork()
		tree.Put([]byte(name), nil)
		tree.Remove([]byte(name))
		tree.Remove([]byte(name))
	}
	runtime.ReadMemStats(&after)
	if copied := after.TotalAlloc - before.TotalAlloc; copied >= long {
		t.Errorf("it allocated %d bytes", copied)
	}
}

func TestOnlyTheFirstEditAfterAForkCopies(t *testing.T) {
	var tree Tree
	for i := range 10_000 {
		tree.Put(numbered(i), []byte("free"))
	}
	fork, name, value := tree.Fork(), numbered(5000), []byte("sold")
	if n := testing.AllocsPerRun(10, func() { fork.Put(name, value) }); n > 0 {
		t.Errorf("each later one allocates %v times", n)
	}
}

func TestASmallTreeIsPackedWhole(t *testing.T) {
	const bytesMax = 100
	want, packed := map[string]string{}, []byte(nil)
	for i, small := 0, true; small; i++ {
		tree := Unpack(bytes.Clone(packed))
		checkContents(t, &tree, want)
		want[string(numbered(i))] = "v"
		tree.Put(numbered(i), []byte("v"))
		packed, small = tree.Pack(nil, bytesMax)
		if len(packed) > bytesMax || !small && tree.Size() < bytesMax-10 {
			t.Fatalf("%d bytes were packed into %d", tree.Size(), len(packed))
		}
	}
}

func TestSizeCountsWhatANodeTakes(t *testing.T) {
	if size := unsafe.Sizeof(node{}); size != nodeBytes {
		t.Errorf("a node takes %d bytes", size)
	}
}

func TestBuildAgreesWithAMap(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, builtElementsMax + 1, builtElementsMax*childrenMax + 1, 20_000} {
		want := map[string]string{}
		for id := range count {
			want[fmt.Sprint(id)] = strings.Repeat("v", []int{0, 3, 3, 3, 200, 3000}[dice.IntN(6)])
		}
		built := Build(func(yield func(name, value []byte) bool) {
			for _, name := range slices.Sorted(maps.Keys(want)) {
				yield([]byte(name), []byte(want[name]))
			}
		})
		checkContents(t, &built, want)
		for range count {
			name := fmt.Sprint(dice.IntN(2 * count))
			if delete(want, name); dice.IntN(4) > 0 {
				built.Remove([]byte(name))
			} else {
				built.Put([]byte(name), []byte(name))
				want[name] = name
			}
		}
		checkContents(t, &built, want)
	}
}

// BenchmarkChurn keeps a tree's size steady, as a queue does and as a hash of held seats does.
func BenchmarkChurn(b *testing.B) {
	const kept = 1000
	for name, stride := range map[string]int{"queue": 1, "scattered": 7919} {
		b.Run(name, func(b *testing.B) {
			var tree Tree
			names, value := make([][]byte, 100*kept), make([]byte, 100)
			for i := range names {
				names[i] = numbered(i * stride % len(names))
			}
			for i := 0; b.Loop(); i++ {
				tree.Put(names[(i+kept)%len(names)], value)
				tree.Remove(names[i%len(names)])
			}
		})
	}
}
