package spec_test

import "testing"

var blocking = model{"blocking"}

func TestBlocking(t *testing.T) { blocking.passes(t, "") }

func TestBlockingNeedsEachRule(t *testing.T) {
	for _, rule := range []string{"RenewsOnlyAfterPending", "RecordsPending", "RecordsNull", "RecallsWhenWoken"} {
		t.Run(rule, func(t *testing.T) { blocking.fails(t, rule+"=false", "a pop") })
	}
}
