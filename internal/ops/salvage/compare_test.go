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
