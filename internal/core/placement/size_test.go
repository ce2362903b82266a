package placement

import (
	"fmt"
	"strings"
	"testing"
)

func foundOn(nodes int) (*Map, error) {
	list := make([]Node, nodes)
	for i := range list {
		list[i].Name = fmt.Sprint("n", i+1)
	}
	return Found("c", list, 2)
}

func TestNoClusterIsFoundedOnTwoNodesOrShrinksToThem(t *testing.T) {
	if _, err := foundOn(2); err == nil {
		t.Error("two nodes have founded a cluster")
	}
	for nodes, refusal := range map[int]string{1: "last node", 3: "at least 3", 4: "<nil>"} {
		m, _ := foundOn(nodes)
		err := m.Retire("n1", NewView(m, 1), func(GroupID) (bool, []NodeID) { return true, nil })
		if !strings.Contains(fmt.Sprint(err), refusal) || m.TooSmall() {
			t.Errorf("removing one of %d nodes gives %v; too small: %v", nodes, err, m.TooSmall())
		}
	}
}

func TestAnEarlierReleaseMayLeaveAClusterTooSmall(t *testing.T) {
	for story, change := range map[string]func(*Map){
		"two nodes":               func(m *Map) { m.Nodes[2].State = Removed },
		"one of three is leaving": func(m *Map) { m.Nodes[2].State = Leaving },
		"a group has yet to grow": func(m *Map) { m.Groups[1].Members = []NodeID{1} },
		"a group is growing":      func(m *Map) { m.Groups[1].Former = []NodeID{1, 2} },
	} {
		m, _ := foundOn(3)
		change(m)
		if !m.TooSmall() {
			t.Errorf("%s: the cluster would start", story)
		}
	}
}
