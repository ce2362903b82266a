package salvage

import (
	"slices"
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

// B2293, B3052 and B3065.
func TestEveryReplicaThatTheLogsReachIsBroughtToOnePosition(t *testing.T) {
	type stages = []consensus.Position
	at := func(term, index uint64) consensus.Position { return consensus.Position{Term: term, Index: index} }
	newest, second := stages{at(1, 50), at(1, 60), at(3, 90)}, stages{at(1, 30), at(1, 60), at(3, 80)}
	var none consensus.Position
	for name, c := range map[string]struct {
		third stages
		joins consensus.Position
	}{
		"it is level":                                {stages{at(3, 85), at(3, 90)}, at(3, 90)},
		"it is a little behind":                      {stages{at(3, 65), at(3, 70)}, at(3, 70)},
		"it ends in an earlier term":                 {stages{at(1, 10), at(1, 55)}, at(1, 55)},
		"it ends where the newest's snapshot does":   {stages{at(1, 10), at(1, 50)}, at(1, 50)},
		"only the second's log reaches it":           {stages{at(1, 10), at(1, 40)}, at(1, 40)},
		"no log reaches it":                          {stages{at(1, 10), at(1, 29)}, none},
		"it ends with a term that was overwritten":   {stages{at(1, 10), at(1, 58), at(2, 65)}, at(1, 58)},
		"it ends with entries that were overwritten": {stages{at(1, 10), at(1, 65)}, at(1, 50)},
	} {
		g := &group{}
		for _, s := range []stages{c.third, newest, second} {
			g.replicas = append(g.replicas, &replica{Remains: consensus.Remains{End: s[len(s)-1], Stages: s}})
		}
		r := g.routeTo(g.replicas[1])
		if got, _ := r.junction(g.replicas[0]); got != c.joins {
			t.Errorf("%s: it joins at %v", name, got)
		}
		for _, l := range r {
			for index := max(l.after, l.donor.Stages[0].Index) + 1; index <= l.end.Index; index++ {
				l.entries = append(l.entries, entry{index, []byte{byte(index)}})
			}
		}
		for i, traveller := range g.replicas {
			at, joins := r.junction(traveller)
			var want []byte
			for index := at.Index + 1; index <= 90; index++ {
				want = append(want, byte(index))
			}
			if got := slices.Concat(r.from(at)...); joins && !slices.Equal(got, want) || !joins && i > 0 {
				t.Errorf("%s: replica %d goes from %v by the entries %v", name, i, at, got)
			}
		}
	}
}

// B2293. The newest is damaged, and no log reaches its snapshot.
func TestAGroupIsComparedAgainIfAnotherReplicaWouldBeSaved(t *testing.T) {
	at := func(index uint64) consensus.Position { return consensus.Position{Term: 1, Index: index} }
	dir, g := new(directory), &group{id: 1}
	for _, stages := range [][]consensus.Position{{at(85), at(90)}, {at(50), at(80)}, {at(50), at(70)}} {
		g.replicas = append(g.replicas, &replica{Remains: consensus.Remains{End: stages[1], Stages: stages}, dir: dir})
	}
	s := &survey{groups: []*group{g}}
	if first := s.routesIn(dir)[g]; first[0].end != at(90) || len(s.routesIn(dir)) > 0 {
		t.Fatalf("it is compared at %v, or twice", first[0].end)
	}
	g.replicas[0].unloadable = true
	if again := s.routesIn(dir)[g]; len(again) == 0 || again[0].end != at(80) {
		t.Errorf("the other two are compared by %v", again)
	}
}
