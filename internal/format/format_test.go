package format

import "testing"

func TestOnlyNeighbouringReleasesShareALevel(t *testing.T) {
	first, second, third := Range{10, 10}, Range{10, 11}, Range{11, 12}
	if both, ok := first.Shared(second); !ok || both != first {
		t.Errorf("the first two releases share %v", both)
	}
	if both, ok := third.Shared(second); !ok || both != (Range{11, 11}) {
		t.Errorf("the last two releases share %v", both)
	}
	for _, other := range []Range{third, {}} {
		if both, ok := first.Shared(other); ok {
			t.Errorf("%v and %v share %v", first, other, both)
		}
	}
}
