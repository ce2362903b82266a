package forward

import (
	"fmt"
	"testing"
)

func TestAFloodOfScriptsLeavesAnIdleRouteForAnotherClient(t *testing.T) {
	const other = 1 << 20
	for name, c := range map[string]struct {
		flood func(n int) scriptUse
		quick string
	}{
		"eight connections send the same script":  {func(n int) scriptUse { return scriptUse{"a", uint64(n % 8)} }, "a"},
		"eight connections send ever new scripts": {func(n int) scriptUse { return scriptUse{fmt.Sprint(n), uint64(n % 8)} }, "a"},
		"any number send another script":          {func(n int) scriptUse { return scriptUse{"b", uint64(n)} }, "a"},
	} {
		var routes scriptRoutes
		for n := range 1000 {
			routes.take(c.flood(n))
			route := routes.take(scriptUse{c.quick, other})
			if routes.giveBack(route); routes[route].batches > 0 {
				t.Fatalf("when %s, a quick script waits behind %d others", name, routes[route].batches)
			}
		}
	}
}
