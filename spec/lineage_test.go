package spec_test

import (
	"regexp"
	"testing"
)

var lineage = model{"lineage"}

const (
	oneLog   = "two histories never pass for one log"
	keptAll  = "a log is given up only if the other history has it all"
	holdsOff = "an old disk that is reached does not serve"
	exposes  = "a map exposes the disks that never made it, and no other"
)

func TestLineagesPass(t *testing.T) { lineage.passes(t, "") }

func TestEachRuleOfLineagesIsNeeded(t *testing.T) {
	t.Parallel()
	switches := []struct{ name, property string }{
		{"DoubtsItself", holdsOff},
		{"AsksFirst", holdsOff},
		{"AsksWithAWitness", holdsOff},
		{"AwaitsAnswers", holdsOff},
		{"ChecksMap", exposes},
		{"ChecksMapOnHearing", exposes},
		{"OwnWordBeginsLineage", oneLog},
		{"LineagesDiffer", oneLog},
		{"IgnoresOtherLineages", oneLog},
		{"GivesWayByAncestry", keptAll},
		{"OnlyASoleVoterGivesWay", keptAll},
		{"OnlyIfReached", holdsOff},
	}
	for _, s := range switches {
		t.Run(s.name, func(t *testing.T) { lineage.fails(t, s.name+"=false", s.property) })
	}
	if all := regexp.MustCompile(`(?m)^  \w+: true;`).FindAllString(read(t, "lineage.murphi"), -1); len(all) != len(switches) {
		t.Errorf("the model has %d switches, and %d are tried", len(all), len(switches))
	}
}
