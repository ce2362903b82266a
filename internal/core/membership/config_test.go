package membership

import (
	"reflect"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

type nodes = []placement.NodeID

func TestANewIDIsOnItsNodeAndIsNoFounders(t *testing.T) {
	for _, random := range []uint64{0, 1, 1 << 47, 1<<64 - 1} {
		if id := NewID(3, random); id.Node() != 3 || id == Founder(3) || id>>63 != 0 { // the library keeps the highest for itself
			t.Errorf("%d gives %v", random, id)
		}
	}
	if a, b := NewID(3, 2), NewID(3, 4); a == b {
		t.Errorf("two draws give %v", a)
	}
}

func TestWhoBelongs(t *testing.T) {
	c := Config{Voters: []ID{5, 1}, Outgoing: []ID{2, 1}, Learners: []ID{3}, Former: []ID{4}}
	for id, want := range map[ID][3]bool{5: {true, true, true}, 2: {true, true, true}, 3: {false, true, true}, 4: {false, false, true}, 6: {}} {
		if got := [3]bool{c.Votes(id), c.Has(id), c.Needs(id)}; got != want {
			t.Errorf("%v votes, is a member and is needed: %v, not %v", id, got, want)
		}
	}
	if got := c.Members(); !slices.Equal(got, []ID{1, 2, 3, 5}) {
		t.Errorf("the members are %v", got)
	}
	if got := Nodes([]ID{2, 1, NewID(2, 9)}); !slices.Equal(got, nodes{1, 2}) {
		t.Errorf("the nodes are %v", got)
	}
}

func TestAGroupHasArrivedOnceItNeedsNobodyElse(t *testing.T) {
	for _, tc := range []struct {
		Config
		arrived bool
	}{
		{Config{Voters: []ID{1, NewID(2, 9)}}, true},
		{Config{Voters: []ID{1, 3}}, false},
		{Config{Voters: []ID{1, 2}, Outgoing: []ID{1}}, false},
		{Config{Voters: []ID{1, 2}, Former: []ID{1}}, false},
	} {
		tc.Target.Nodes = nodes{1, 2}
		if tc.Arrived() != tc.arrived {
			t.Errorf("%+v", tc)
		}
	}
}

func TestReachedNeedsAMajorityOfEachSet(t *testing.T) {
	for _, tc := range []struct {
		Config
		want uint64
	}{
		{Config{}, 0},
		{Config{Voters: []ID{4}}, 4},
		{Config{Voters: []ID{4, 2}}, 2},
		{Config{Voters: []ID{3, 5, 1, 4, 2}, Learners: []ID{8, 9}}, 3},
		{Config{Voters: []ID{1, 2, 3}, Outgoing: []ID{3, 4, 5}}, 2},
		{Config{Voters: []ID{3, 4, 5}, Outgoing: []ID{1, 2, 3}}, 2},
		{Config{Voters: []ID{1, 2}, Outgoing: []ID{2}}, 1},
		{Config{Voters: []ID{2, 3, 4}, Outgoing: []ID{1, 2, 3, 4}}, 2},
	} {
		if got := tc.Reached(func(id ID) uint64 { return uint64(id) }); got != tc.want {
			t.Errorf("%+v: got %d", tc, got)
		}
	}
}

func TestAConfigSurvivesEncoding(t *testing.T) {
	c := Config{1, 2, []ID{3, NewID(4, 5)}, []ID{6}, []ID{7}, []ID{8}, Target{9, nodes{10, 11}}, Generations{{12, 13}}}
	d := wire.NewDecoder(c.Append(nil))
	if got := DecodeConfig(&d); !reflect.DeepEqual(got, c) || d.More() {
		t.Errorf("got %+v", got)
	}
}

func TestGenerationsOnlyRise(t *testing.T) {
	first := Generation(0).Next(1 << 40)
	rival, second := Generation(0).Next(1<<50), first.Next(0)
	known := Generations{}.With(1, first).With(2, first)
	merged := known.With(1, rival).With(2, second).With(3, rival)
	if !reflect.DeepEqual(merged, Generations{{1, first}, {2, second}, {3, rival}}) || rival == first || known.Of(2) != first {
		t.Errorf("%v became %v", known, merged)
	}
}
