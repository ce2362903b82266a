package forward

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestAFloodOfScriptsLeavesAnIdleRouteForAnotherClient(t *testing.T) {
	const other = 1 << 20
	for name, c := range map[string]struct {
		flood func(n int) scriptUse
		quick string
	}{
		"eight connections send the same script":   {func(n int) scriptUse { return scriptUse{scriptKind{sha: "a"}, uint64(n % 8)} }, "a"},
		"eight connections send ever new scripts":  {func(n int) scriptUse { return scriptUse{scriptKind{sha: fmt.Sprint(n)}, uint64(n % 8)} }, "a"},
		"eight connections send it in both ways":   {func(n int) scriptUse { return scriptUse{scriptKind{"a", n%16 < 8}, uint64(n % 8)} }, "a"},
		"any number send another script":           {func(n int) scriptUse { return scriptUse{scriptKind{sha: "b"}, uint64(n)} }, "a"},
		"any number send pipelines of that script": {func(n int) scriptUse { return scriptUse{scriptKind{"a", true}, uint64(n)} }, "a"},
	} {
		var routes scriptRoutes
		for n := range 1000 {
			routes.take(c.flood(n))
			route := routes.take(scriptUse{scriptKind{sha: c.quick}, other})
			if routes.giveBack(route); routes[route].batches > 0 {
				t.Fatalf("when %s, a quick script waits behind %d others", name, routes[route].batches)
			}
		}
	}
}

func TestAFloodOfLoneCallsLeavesAnIdleRouteForTheSameScript(t *testing.T) {
	known.Bug(t, 924, "waits behind")
	var routes scriptRoutes
	var route int
	for session := range uint64(200) {
		route = routes.take(scriptUse{scriptKind{sha: "a"}, session})
	}
	if others := routes[route].batches - 1; others > 0 {
		t.Fatalf("a quick call waits behind %d others", others)
	}
}

// B2032.
func TestACallerKeepsToARouteThatNoFloodHasUsed(t *testing.T) {
	var routes scriptRoutes
	use := func(session uint64) int {
		route := routes.take(scriptUse{scriptKind{sha: "a"}, session})
		routes.giveBack(route)
		return route
	}
	if flood, own := use(1), use(2); own == flood || use(1) != flood || use(2) != own {
		t.Errorf("the callers began on routes %d and %d, and did not keep apart", flood, own)
	}
}
