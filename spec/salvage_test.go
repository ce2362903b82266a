package spec_test

import (
	"slices"
	"testing"
)

func (m model) salvaged() model { return slices.Concat(m, model{"salvage"}) }

func TestSalvagePasses(t *testing.T) {
	t.Parallel()
	for _, s := range []size{
		{"every standing", recovery, "Writes=1 Reboots=1 Exposures=1 Deceits=1"},
		{"slow disk", recovery, "SlowDisks=1 Crashes=1 Deceits=1"},
		{"a fork", recovery.forked(), aFork + "IndexMax=3 Writes=2"},
		{"two voters, a fork and a deceiver", recovery.forked(), two + aFork + "IndexMax=3 Writes=2 Deceits=1"},
		{"four voters and a fork", recovery.forked(), four + aFork + "Writes=1"},
		{"a move and a deceiver", members, aMove + "IndexMax=4 Deceits=1"},
		{"a move back", members, "Ids=4 Learners=1 Moves=2 TermMax=1 IndexMax=7 Writes=1"},
		{"three to five", members, twoMore + "IndexMax=4"},
		{"down to one and back", members, resize + two + "Moves=2 IndexMax=6 Writes=1 Deceits=1"},
	} {
		t.Run(s.name, func(t *testing.T) { s.model.salvaged().passes(t, s.settings) })
	}
}

func TestEachRuleOfSalvageIsNeeded(t *testing.T) {
	t.Parallel()
	for _, s := range []size{
		{"SalvageTakesNewestLog", recovery, ""},
		{"SalvageAppliesWholeLog", recovery, ""},
		{"SalvageSkipsAmnesiacs", recovery, "Exposures=2"},
		{"SalvageSkipsOutdated", recovery.forked(), aFork + "IndexMax=3 Writes=2"},
		{"SalvageAsksBothHalves", members, aMove + "IndexMax=3 Writes=1"},
		{"SalvageAsksCommittedVoters", members, aMove + "IndexMax=3"},
		{"SalvageNeedsSpare", recovery, "Deceits=1"},
	} {
		t.Run(s.name, func(t *testing.T) {
			s.model.salvaged().fails(t, s.settings+" "+s.name+"=false", "a proven salvage has every committed entry")
		})
	}
}

func TestLargeSalvage(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	for _, s := range []size{
		{"move, three terms", members, aMove + "TermMax=3 IndexMax=4"},
		{"move back", members, "Ids=4 Learners=1 Moves=2 IndexMax=7 Writes=1"},
		{"any changes", members, "Resizes=true Founders=2 Moves=Any IndexMax=6 Writes=1 Deceits=1"},
		{"three to four and back", members, resize + "Ids=4 Learners=1 Moves=2 IndexMax=6 Writes=1"},
	} {
		t.Run(s.name, func(t *testing.T) { s.model.salvaged().passes(t, s.settings) })
	}
}
