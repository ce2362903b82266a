package monitor

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
)

func withStandby(s Sample, behind time.Duration) Sample {
	s.Cluster.Standby = &standby.Status{Site: placement.Site{Role: placement.Primary, Other: "far"}, Heard: true, Progress: standby.Progress{Whole: true, Behind: behind}}
	return s
}

func TestThePageNamesAStandbyThatLags(t *testing.T) {
	for behind, lags := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		if _, page := get(withStandby(withArchive(time.Second), behind), "/"); strings.Contains(page, "Its standby is far") != lags {
			t.Errorf("with the standby %v behind, the page is:\n%s", behind, page)
		}
	}
}
