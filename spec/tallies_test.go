package spec_test

import "testing"

var tallies = model{"tallies"}

func TestTallies(t *testing.T) { tallies.passes(t, "") }

// A copy that is put off has its own tally logged, which then stands in for the one that it uses up.
func TestTalliesHoldEvenIfAnAbandonedCopySpends(t *testing.T) {
	tallies.passes(t, "SpendsOnlyForClient=false")
}

func TestTalliesNeedEachRule(t *testing.T) {
	for _, rule := range []string{
		"AsksRivals", "AsksItself", "RunsOnlyForClient", "RemembersSettled", "LogsWhenPutOff", "SettlesOnDelivery", "IgnoresOlder", "SpendsOne",
		"LogsWhenUnchanged",
	} {
		t.Run(rule, func(t *testing.T) { tallies.fails(t, rule+"=false", "runs never outnumber calls") })
	}
}

func TestTalliesOfPieces(t *testing.T) { tallies.passes(t, "InPieces=true Writes=3") }

func TestTalliesNeedPieces(t *testing.T) {
	tallies.fails(t, "InPieces=true Writes=3 KeepsPieces=false", "runs never outnumber calls")
}

// The last two rules matter only once two calls have both been resent.
func TestLargeTalliesOfPieces(t *testing.T) {
	if !*large {
		t.Skip("it needs -large")
	}
	const size = "InPieces=true Addresses=2"
	tallies.passes(t, size)
	for _, rule := range []string{"SpendsPiecesFirst", "PinsRivals"} {
		tallies.fails(t, size+" "+rule+"=false", "runs never outnumber calls")
	}
}
