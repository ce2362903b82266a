package recovery

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/membership"
)

type given struct {
	from   membership.ID
	weight Standing
	value  uint64
}

// isQuorum is R4 in the rule's own words.
func isQuorum(answers []given, voters []membership.ID, value uint64) bool {
	sound, counted, n := 0, 0, len(voters)
	for _, id := range voters {
		best := Amnesiac
		for _, a := range answers {
			if a.from == id && a.value >= value {
				best = min(best, a.weight)
			}
		}
		if best == Sound {
			sound++
		}
		if best != Amnesiac {
			counted++
		}
	}
	return 2*sound > n || 2*(counted-1) > n
}

// Raft must hear of each member all that is harmless, and nothing that is not.
func TestTallyFollowsTheRule(t *testing.T) {
	const valueMax = 4
	ids := rapid.Map(rapid.IntRange(1, 6), func(n int) membership.ID { return membership.ID(n) })
	rapid.Check(t, func(t *rapid.T) {
		c := &membership.Config{
			Voters:   rapid.SliceOfNDistinct(ids, 1, 6, rapid.ID).Draw(t, "voters"),
			Outgoing: rapid.SliceOfNDistinct(ids, 0, 3, rapid.ID).Draw(t, "outgoing"),
		}
		if slices.Equal(c.Voters, c.Outgoing) {
			t.Skip("a change changes something")
		}
		var (
			tally   Tally
			answers []given
			reached uint64
		)
		decided, said, shown := rapid.Uint64Range(0, 1).Draw(t, "decided"), map[membership.ID]uint64{}, map[membership.ID]uint64{}
		for range 30 {
			a := given{ids.Draw(t, "from"), Standing(rapid.IntRange(0, 2).Draw(t, "weight")), rapid.Uint64Range(1, valueMax).Draw(t, "value")}
			answers, said[a.from] = append(answers, a), max(said[a.from], a.value)
			if a.weight == Sound {
				shown[a.from] = max(shown[a.from], a.value)
			}
			for isQuorum(answers, c.Voters, reached+1) && (!c.Joint() || isQuorum(answers, c.Outgoing, reached+1)) {
				reached++
			}

			tally.Add(a.from, a.weight, a.value)
			if got := tally.Reached(c); got != reached {
				t.Fatalf("%v reach %d, not %d", answers, got, reached)
			}
			harmless := max(decided, reached)
			tally.Release(c, decided, func(from membership.ID, value uint64) {
				if value <= shown[from] || value > min(said[from], harmless) {
					t.Fatalf("%d released for %v, after %d; it said %d, and %d is harmless", value, from, shown[from], said[from], harmless)
				}
				shown[from] = value
			})
			for id := range said {
				if shown[id] < min(said[id], harmless) {
					t.Fatalf("only %d released for %v; it said %d, and %d is harmless", shown[id], id, said[id], harmless)
				}
			}
		}
	})
}
