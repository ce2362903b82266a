package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFindingsDoNotDependOnTheOrderOfTheNews(t *testing.T) {
	news := []Finding{
		{ID: 1, Round: 5, Odd: true, Sum: 7}, {ID: 1, Round: 5, Sum: 7}, {ID: 1, Round: 3, Sum: 2}, {ID: 1, Tie: 8},
		{ID: 2, Round: 5, Odd: true, Sum: 7}, SoundAfter(2, 5), {ID: 2, Tie: 4},
		{ID: 3, Tie: 9}, {ID: 3, Round: 9, Sum: 1},
	}
	want := Findings{{ID: 1, Round: 5, Odd: true, Sum: 7, Tie: 8}, {ID: 2, Round: 6, Tie: 4}, {ID: 3, Round: 9, Sum: 1, Tie: 9}}
	dice := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		dice.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
		if got := DecodeFindings(Findings{}.With(news...).Append(nil)); !slices.Equal(got, want) {
			t.Fatalf("%+v add up to %+v", news, got)
		}
	}
	if !want[0].InDoubt() || want[1].InDoubt() || want[2].InDoubt() {
		t.Error("only the first should be in doubt")
	}
}

func TestOnlyAChangeOfDoubtIsWorthLogging(t *testing.T) {
	sound, odd := Findings{{ID: 1, Round: 3}}, Findings{{ID: 1, Round: 5, Odd: true}}
	for name, c := range map[string]struct {
		logged, known Findings
		same          bool
	}{
		"a first round that agrees":   {nil, sound, true},
		"a further round that agrees": {sound, Findings{{ID: 1, Round: 9}}, true},
		"a difference":                {sound, odd, false},
		"a tie":                       {sound, sound.With(Finding{ID: 1, Tie: 5}), false},
		"the same difference":         {odd, odd.With(Finding{ID: 2, Round: 5}), true},
		"a further round of it":       {odd, Findings{{ID: 1, Round: 9, Odd: true}}, false},
		"its end":                     {odd, Findings{{ID: 1, Round: 9}}, false},
		"a replica that has left":     {odd, nil, false},
	} {
		if c.known.SameDoubts(c.logged) != c.same {
			t.Errorf("after %s, the doubts being the same should be %v", name, c.same)
		}
	}
}
