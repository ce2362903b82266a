package admin

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestStatusCountsTheGroupsThatAZoneWouldStop(t *testing.T) {
	for zones, want := range map[string]int{"aaaaaa": 0, "aabbcc": 0, "aabbca": 2, "aaabbb": 3} {
		here, there := []placement.NodeID{1, 2, 3, 4, 5}, []placement.NodeID{1, 2, 3, 4, 6}
		s := Status{Nodes: make([]NodeStatus, len(zones)), Groups: make([]GroupStatus, 3)}
		for i, zone := range zones {
			s.Nodes[i].ID, s.Nodes[i].Zone = placement.NodeID(i+1), string(zone)
		}
		s.Groups[0].Members = here
		s.Groups[1].Voters, s.Groups[1].Members = here, there
		s.Groups[2].Voters, s.Groups[2].Members = there, here
		if got := s.Exposed(); got != want {
			t.Errorf("in zones %s: got %d, want %d", zones, got, want)
		}
	}
}
