package monitor

import (
	"fmt"
	"strings"
	"testing"
)

func TestMetricsCountTheGroupsThatAZoneWouldStop(t *testing.T) {
	for zones, want := range map[string]int{"aaaaa": 0, "aabbc": 0, "aaabc": 61, "aaabb": 61} {
		s := sampleOf(5, 60)
		for i, zone := range zones {
			s.Cluster.Nodes[i].Zone = string(zone)
		}
		if _, metrics := get(s, "/metrics"); !strings.Contains(metrics, fmt.Sprintf("\ntappet_cluster_groups_exposed %d\n", want)) {
			t.Errorf("in zones %s, %d groups should be exposed", zones, want)
		}
	}
}
