package monitor

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/archiving"
)

func withArchive(behind time.Duration) Sample {
	s, now := sampleOf(5, 60), time.Now()
	s.Cluster.Archive = &archiving.Overview{Place: "s3://vault/tickets", Behind: behind, Status: archiving.Status{Through: now.Add(-behind), Since: now.Add(-time.Hour), Slowest: 17}}
	return s
}

func TestThePageSaysHowFarTheArchiveIsBehind(t *testing.T) {
	for behind, want := range map[time.Duration][]string{time.Second: {"All is well", "1.0 s", "group 17"}, time.Minute: {"is 1m0s behind", "waits for group 17"}} {
		_, page := get(withArchive(behind), "/")
		for _, text := range want {
			if !strings.Contains(page, text) {
				t.Errorf("%v behind, the page lacks %q", behind, text)
			}
		}
	}
}
