package news

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestOnlyAMapOfTheSameHistoryIsAdopted(t *testing.T) {
	plan := func(version uint64, nonces string) *placement.Map {
		m := &placement.Map{Cluster: "c", Version: version}
		for _, nonce := range nonces {
			m.Nodes = append(m.Nodes, placement.Node{Nonce: strings.TrimSpace(string(nonce))})
		}
		return m
	}
	for nonces, want := range map[string]bool{"abc": true, "abcd": true, "a cd": true, "a": false, "ax": false, "axyz": false} {
		if got := NewBoard(3, placement.Addrs{}, plan(5, "abc"), 0).Adopt(plan(9, nonces)); got != want {
			t.Errorf("that a map of the nodes %s follows one of abc is %v", nonces, got)
		}
	}
}
