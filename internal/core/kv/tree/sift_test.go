package tree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSiftingAgreesWithAMapAndLeavesForksAlone(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var tree, frozen Tree
	want, wantFrozen := map[string]string{}, map[string]string{}
	for range 300 {
		valueBytesMax := []int{1, 100, 3 * leafBytesMax}[random.IntN(3)]
		for range random.IntN(3000) {
			name := fmt.Sprint(random.IntN(100_000))
			want[name] = strings.Repeat("v", random.IntN(valueBytesMax))
			tree.Put([]byte(name), []byte(want[name]))
		}
		if random.IntN(2) == 0 {
			frozen, wantFrozen = tree, maps.Clone(want)
			tree = frozen.Fork()
		}
		names := slices.Sorted(maps.Keys(want))
		from := random.IntN(2) * random.IntN(len(names)+1)
		to := len(names) - random.IntN(2)*random.IntN(len(names)-from+1)
		if percent := []int{1, 50, 99, 100}[random.IntN(4)]; percent < 100 {
			var seen []string
			tree.Sift(from, to, func(name, _ []byte) (goes bool) {
				if seen, goes = append(seen, string(name)), random.IntN(100) < percent; goes {
					delete(want, string(name))
				}
				return goes
			})
			if !slices.Equal(seen, names[from:to]) {
				t.Fatalf("from %d to %d, it read %d elements", from, to, len(seen))
			}
		} else {
			tree.RemoveRange(from, to)
			for _, name := range names[from:to] {
				delete(want, name)
			}
		}
		checkContents(t, &tree, want)
		checkContents(t, &frozen, wantFrozen)
	}
}
