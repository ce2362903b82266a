package spec_test

import (
	"maps"
	"testing"
)

var standby = model{"standby"}

func TestStandby(t *testing.T) {
	size := ""
	if *large {
		size = "Writes=3"
	}
	standby.passes(t, size)
}

// Each case costs a run of the C compiler, so without -large only a few rules are turned off.
func TestTheStandbyNeedsEachRule(t *testing.T) {
	const both, whole = "both sites never serve", "a site opens at a whole cut"
	cases := map[string]string{"YieldNamesItsTurn": both, "OpensAfterYield": both}
	if *large {
		maps.Copy(cases, map[string]string{
			"AppliesOnlyCuts":     whole,
			"CutNeedsEveryInbox":  whole,
			"FinalAfterFences":    both,
			"NoCallOffAfterYield": both,
			"FencesAtContact":     both,
			"PromotionPassesDrop": both,
		})
	}
	for rule, property := range cases {
		t.Run(rule, func(t *testing.T) { standby.fails(t, rule+"=false", property) })
	}
}
