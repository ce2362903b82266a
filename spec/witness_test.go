package spec_test

import (
	"regexp"
	"testing"
)

var witness = model{"witness"}

const (
	fiveFrames = "FrameMax=5 Choices=32 "

	remembers = "a sound replica has forgotten nothing"
	exposed   = "what a witness saw is never lost quietly"
)

func TestTheWitnessPasses(t *testing.T) { witness.passes(t, "") }

func TestEachRuleOfTheWitnessIsNeeded(t *testing.T) {
	t.Parallel()
	switches := []struct{ name, settings, property string }{
		{"DoubtsEveryReplica", "", exposed},
		{"RunsAreUnique", "", remembers},
		{"LastFollowsTheNote", "", exposed},
		{"LastIsOfTheSameRun", "", remembers},
		{"StartsNameTheirRun", "", exposed},
		{"SummarisesOneFrame", "", exposed},
		{"SummaryHasTheDoubt", "", exposed},
		{"BridgeNamesItsAnchor", "", exposed},
		{"BridgeHasTheGroups", "", exposed},
		{"VouchesOnlyFromMemory", "", remembers},
		{"PeersExposeOtherRuns", "", remembers},
	}
	for _, s := range switches {
		t.Run(s.name, func(t *testing.T) { witness.fails(t, s.settings+s.name+"=false", s.property) })
	}
	if all := regexp.MustCompile(`(?m)^  \w+: true;`).FindAllString(read(t, "witness.murphi"), -1); len(all) != len(switches) {
		t.Errorf("the model has %d switches, and %d are tried", len(all), len(switches))
	}
}

func TestLargeWitness(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	witness.passes(t, fiveFrames)
}
