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

// The cluster's own nodes would take themselves for the removed ones, and stop.
func TestTheMapOfAStrayThatRemovedItsNodesIsNotAdopted(t *testing.T) {
	grown := func(nonce string) *placement.Map {
		m, err := placement.Found("c", []placement.Node{{Name: "n1", Nonce: "a"}}, 1)
		if err == nil {
			err = m.Add(placement.Node{ID: 2, Name: "n2", Nonce: nonce, Addrs: placement.Addrs{Client: "n2:1", Peer: "n2:2"}})
		}
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	for nonce, want := range map[string]bool{"b": true, "x": false} {
		shrunk := grown(nonce).Next()
		shrunk.Node(2).State = placement.Leaving
		shrunk.FinishMoves(make([]placement.Sighting, len(shrunk.Groups)))
		if got := NewBoard(2, placement.Addrs{}, grown("b"), 0).Adopt(shrunk); got != want || !shrunk.Sole() {
			t.Errorf("that node b adopts a map with %+v in its place is %v", *shrunk.Node(2), got)
		}
	}
}
