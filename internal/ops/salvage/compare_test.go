package salvage

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
)

// B1564. Each letter is a replica's digest, and a dash is one that could not be hashed. The first has the newest log.
func TestWhichStateIsTakenWhenSomeDiffer(t *testing.T) {
	odd := func(id membership.ID) consensus.Finding { return consensus.Finding{ID: id, Round: 5, Odd: true} }
	tie := consensus.Findings{{ID: 1, Tie: 5}, {ID: 2, Tie: 5}}
	const refused = 0
	for name, c := range map[string]struct {
		digests  string
		findings consensus.Findings
		taken    membership.ID
		differs  bool
	}{
		"all agree":                            {"aaa", nil, 1, false},
		"one is outvoted":                      {"baa", nil, 2, false},
		"two differ":                           {"ab", nil, refused, false},
		"two against two":                      {"aabb", nil, refused, false},
		"two differ, and one was named":        {"ba", consensus.Findings{odd(1)}, 2, false},
		"two that were named outvote nobody":   {"bba", consensus.Findings{odd(1), odd(2)}, 3, false},
		"one was named, and cannot be hashed":  {"-a", consensus.Findings{odd(1)}, 2, false},
		"one was named, and now agrees":        {"aa", consensus.Findings{odd(1)}, 1, false},
		"the only one was named":               {"b", consensus.Findings{odd(1)}, 1, true},
		"a tie that cannot be looked at again": {"-a", tie, refused, false},
		"a tie that has ended":                 {"aa", tie, 1, false},
		"one side of a tie":                    {"a", tie, 1, false},
	} {
		g := &group{id: 1, findings: c.findings}
		for i, letter := range c.digests {
			r := &replica{dir: &directory{}, Remains: consensus.Remains{ID: membership.ID(i + 1), End: consensus.Position{Term: 1, Index: 9}}}
			if letter != '-' {
				r.digest = new(uint64(letter))
			}
			g.replicas = append(g.replicas, r)
		}
		switch err := g.compare(); {
		case c.taken == refused:
			if err == nil || !strings.Contains(err.Error(), "nothing shows which is right") {
				t.Errorf("%s: it is not refused as a tie: %v", name, err)
			}
		case err != nil || g.newest().ID != c.taken || g.newest().differs != c.differs:
			t.Errorf("%s: it takes %+v, %v", name, g.newest(), err)
		}
	}
}

// B2293.
func TestReplicasAreComparedWhereTheNewestCanBe(t *testing.T) {
	at := func(term, index uint64) consensus.Position { return consensus.Position{Term: term, Index: index} }
	newest := consensus.Remains{End: at(3, 90), Stages: []consensus.Position{at(1, 50), at(1, 60), at(3, 90)}}
	for name, c := range map[string]struct{ third, want consensus.Position }{
		"the third is a little behind":               {at(3, 70), at(3, 70)},
		"it ends in an earlier term":                 {at(1, 55), at(1, 55)},
		"it ends where the newest's snapshot does":   {at(1, 50), at(1, 50)},
		"it ends before that":                        {at(1, 49), at(3, 80)},
		"it ends with entries that were overwritten": {at(2, 65), at(3, 80)},
	} {
		g := &group{replicas: []*replica{{Remains: consensus.Remains{End: c.third}}, {Remains: newest}, {Remains: consensus.Remains{End: at(3, 80)}}}}
		if got := g.commonPosition(outvotingMin); got != c.want {
			t.Errorf("%s: they are compared at %v", name, got)
		}
	}
}

// B2293. Three logs end at 90, 80 and 70. Each letter is a replica's digest at 70, a dash is none, and an x is a damaged snapshot.
func TestAnUncheckedReplicaIsComparedAgainWithTheNext(t *testing.T) {
	at := func(index uint64) consensus.Position { return consensus.Position{Term: 1, Index: index} }
	const notAgain = 0
	for digests, want := range map[string]uint64{"aaa": notAgain, "a-a": notAgain, "xaa": notAgain, "a-x": 80, "axx": 90} {
		g := &group{id: 1, comparedAt: at(70)}
		for i, letter := range digests {
			end := at(uint64(90 - 10*i))
			r := &replica{Remains: consensus.Remains{End: end, Stages: []consensus.Position{at(50), end}}, unloadable: letter == 'x'}
			if letter == 'a' {
				r.digest = new(uint64(letter))
			}
			g.replicas = append(g.replicas, r)
		}
		if got := (&survey{groups: []*group{g}}).positionsToCompare(2)[1]; got.Index != want {
			t.Errorf("%s: they are compared again at %v", digests, got)
		}
	}

	// The newest is damaged, and its snapshot was beyond the third's end.
	g := &group{id: 1, comparedAt: at(80), replicas: []*replica{
		{Remains: consensus.Remains{End: at(90), Stages: []consensus.Position{at(75), at(90)}}, unloadable: true},
		{Remains: consensus.Remains{End: at(80), Stages: []consensus.Position{at(50), at(80)}}, digest: new(uint64(1))},
		{Remains: consensus.Remains{End: at(70), Stages: []consensus.Position{at(50), at(70)}}},
	}}
	if got := (&survey{groups: []*group{g}}).positionsToCompare(2)[1]; got != at(70) {
		t.Errorf("the other two are compared at %v", got)
	}
}
