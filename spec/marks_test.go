package spec_test

import (
	"maps"
	"testing"
)

var marks = model{"marks"}

func TestMarks(t *testing.T) {
	size := ""
	if *large {
		size = "Marks=3"
	}
	marks.passes(t, size)
}

// Each case costs a run of the C compiler, so without -large only a few rules are turned off.
func TestMarksNeedEachRule(t *testing.T) {
	const half, owner, sealed = "no write is there in half", "each slot has one owner", "every cut can be sealed"
	const order = "a client's writes keep their order"
	cases := map[string]string{"OnReturned": half, "MarkedBeforeTaking": owner, "RetiresAfterCut": half}
	if *large {
		maps.Copy(cases, map[string]string{
			"IdleGroupsLog":   sealed,
			"OnGranted":       half,
			"OnReturn":        half,
			"OnTake":          owner,
			"OnTaken":         owner,
			"MarkComesFirst":  order,
			"OrMore":          sealed,
			"SettlesLoans":    half,
			"GivenCopyCounts": owner,
			"ClientCarries":   order,
			"OnlyIssuedMarks": "what was acknowledged before is there",
		})
	}
	for rule, property := range cases {
		t.Run(rule, func(t *testing.T) { marks.fails(t, rule+"=false", property) })
	}
}

var order = model{"order"}

func TestMarksKeepTheOrderOfAllWrites(t *testing.T) {
	order.passes(t, "")
	for _, rule := range []string{"DueComesFirst", "RepliesWait", "OnlyKeptCounts"} {
		t.Run(rule, func(t *testing.T) {
			order.fails(t, rule+"=false", "an ordered cut has no write without an earlier one")
		})
	}
}
