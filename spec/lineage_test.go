package spec_test

import (
	"regexp"
	"testing"
)

var lineage = model{"lineage"}

const (
	oneLog   = "two histories never pass for one log"
	keptAll  = "a log is given up only if the other history has it all"
	noPast   = "an old disk does not serve"
	holdsOff = "a directory that comes back against an operator's promise does not serve if it is reached"
	exposes  = "a map exposes the disks that never made it, and no other"
)

func TestLineagesPass(t *testing.T) { lineage.passes(t, "") }

func TestEachRuleOfLineagesIsNeeded(t *testing.T) {
	t.Parallel()
	switches := []struct{ name, property string }{
		{"DoubtsItself", noPast},
		{"WaitsForAnOperator", noPast},
		{"AsksFirst", holdsOff},
		{"AwaitsAnswers", holdsOff},
		{"ChecksMap", exposes},
		{"ChecksMapOnHearing", exposes},
		{"AVouchBeginsLineage", oneLog},
		{"LineagesDiffer", oneLog},
		{"IgnoresOtherLineages", oneLog},
		{"GivesWayByAncestry", keptAll},
		{"OnlyASoleVoterGivesWay", keptAll},
	}
	for _, s := range switches {
		t.Run(s.name, func(t *testing.T) { lineage.fails(t, s.name+"=false", s.property) })
	}
	if all := regexp.MustCompile(`(?m)^  \w+: true;`).FindAllString(read(t, "lineage.murphi"), -1); len(all) != len(switches) {
		t.Errorf("the model has %d switches, and %d are tried", len(all), len(switches))
	}
}
