package fifo

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestItHoldsWhatAPlainSliceWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var m Memory[int]
		var items, want []int
		next := 1
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 200).Draw(t, "count") {
					items, want, next = m.Append(items, next), append(want, next), next+1
				}
			},
			"cut": func(t *rapid.T) {
				n := rapid.IntRange(0, len(want)).Draw(t, "count")
				items, want = items[n:], want[n:]
			},
			"fit": func(*rapid.T) { items = m.Fit(items) },
			"": func(t *rapid.T) {
				if !slices.Equal(items, want) {
					t.Fatalf("it holds %v, want %v", items, want)
				}
			},
		})
	})
}

func TestASteadyQueueMakesNoGarbage(t *testing.T) {
	var m Memory[int]
	items := make([]int, 1000)
	pass := func() {
		for i := range 10_000 {
			items = m.Append(items[1:], i)
		}
	}
	if allocs := testing.AllocsPerRun(3, pass); allocs != 0 {
		t.Errorf("it allocates %v times", allocs)
	}
}

func TestAQueueThatFillsAndEmptiesMakesNoGarbage(t *testing.T) {
	var m Memory[int]
	var items []int
	pass := func() {
		for burst := range 300 {
			for i := range burst {
				items = m.Append(items, i)
			}
			items = items[len(items):]
		}
	}
	if allocs := testing.AllocsPerRun(3, pass); allocs != 0 {
		t.Errorf("it allocates %v times", allocs)
	}
}
