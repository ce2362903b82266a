package placement

import (
	"strings"
	"testing"
)

func TestZonesThatDifferOnlyByCaseAreRefused(t *testing.T) {
	nodes := []Node{{Name: "n1", Zone: "a"}, {Name: "n2", Zone: "b"}, {Name: "n3", Zone: "A"}}
	if _, err := Found("id", nodes, 2); err == nil || !strings.Contains(err.Error(), "only by case") {
		t.Errorf("got %v", err)
	}
	if err := CheckZoneSpelling("A", nodes); err != nil {
		t.Errorf("a cluster that has both already cannot replace a node: %v", err)
	}
}

func TestLabelsThatAnEarlierReleaseStoredLoseTheirSpacesAndQuotes(t *testing.T) {
	m, err := Found("id", []Node{{Name: `"n1"`, Zone: "a\r"}}, 2)
	if err == nil {
		m, err = Decode(m.Encode())
	}
	if err != nil || m.Nodes[0].Name != "n1" || m.Nodes[0].Zone != "a" {
		t.Errorf("got %+v, %v", m, err)
	}
}
