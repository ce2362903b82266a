package spec_test

import "testing"

var functions = model{"functions"}

func TestFunctions(t *testing.T) { functions.passes(t, "") }

func TestFunctionsNeedEachRule(t *testing.T) {
	for _, rule := range []string{"CallsWait", "ReleasesLast", "OnlyNewer", "MoverEquips", "RecoveryDoubts", "PauseWaits"} {
		t.Run(rule, func(t *testing.T) { functions.fails(t, rule+"=false", "no old code runs") })
	}
}
