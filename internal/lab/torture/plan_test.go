package torture

import (
	"strings"
	"testing"
)

// B840.
func TestLeasesAreNoticedHoweverTheyAreSpelt(t *testing.T) {
	for _, c := range []struct {
		inherited, flags string
		want             bool
	}{{"", "--memory-bytes 5 --leases", true}, {"", "--leases=true", true}, {"true", "", true}, {"1", "--leases=false", false}, {"", "", false}} {
		t.Setenv("TAPPET_LEASES", c.inherited)
		var p Plan
		if p.Cluster.Flags = strings.Fields(c.flags); p.hasLeases() != c.want {
			t.Errorf("%+v", c)
		}
	}
}
