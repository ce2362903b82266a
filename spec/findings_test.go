package spec_test

import "testing"

var findings = model{"findings"}

func TestFindings(t *testing.T) { findings.passes(t, "") }

func TestFindingsNeedEachRule(t *testing.T) {
	const notServed, electable = "a state that is known to be wrong is not served", "a healed replica can be elected"
	for rule, property := range map[string]string{
		"SnapshotsKeepFindings":  notServed,
		"StartReadsWholeLog":     electable,
		"AppliedFindingsCount":   notServed,
		"OddLeaderServesNothing": notServed,
		"RepeatChecksSum":        notServed,
		"StartRepeatsRound":      electable,
		"RequestNamesFinding":    electable,
	} {
		t.Run(rule, func(t *testing.T) { findings.fails(t, rule+"=false", property) })
	}
}
