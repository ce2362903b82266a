package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A quietNode keeps its view for as long as the map is the same, as a real one does while nothing happens.
type quietNode struct {
	*node
	view *placement.View
}

func newQuietNode(m *placement.Map, meta *kv.State) *quietNode {
	q := &quietNode{node: newNode(m, meta)}
	q.Controller, q.down = New(q), 3
	return q
}

func (q *quietNode) View() *placement.View {
	if q.view == nil || q.view.Map != q.heard.Map {
		q.view = q.node.View()
	}
	return q.view
}

// watch steers for a while, with the given node down, and reports whether node 3 is then taken for dead.
func (q *quietNode) watch(down placement.NodeID, d time.Duration) bool {
	q.down, q.view = down, nil
	for end := q.now + d; q.now < end; q.now += idleRest {
		q.run(q.Round())
	}
	return q.heard.Map.Node(3).Dead
}

func (n *node) set(name, value string) error {
	return n.run(n.Request(Change{Set: &Assignment{name, value}})).Err
}

func TestANodeIsTakenForDeadOnlyOnceItWasSeenDownForTenMinutes(t *testing.T) {
	for name, interrupt := range map[string]func(q *quietNode){
		"it was up for a moment": func(q *quietNode) { q.watch(0, idleRest) },
		"another controller":     func(q *quietNode) { q.Controller = New(q) },
		"repair was off": func(q *quietNode) {
			_ = q.set("replace-after", "off")
			q.watch(3, time.Hour)
			_ = q.set("replace-after", "default")
		},
	} {
		q := newQuietNode(fiveNodes(t), kv.New())
		q.watch(3, 9*time.Minute)
		interrupt(q)
		if q.watch(3, 10*time.Minute) || !q.watch(3, idleRest) {
			t.Errorf("%s: the count did not begin again, or did not end in time", name)
		}
		if q.watch(0, idleRest) {
			t.Errorf("%s: the node is up, and still taken for dead", name)
		}
	}
}

func TestAPausedControllerDoesNotCountItsPause(t *testing.T) {
	q := newQuietNode(fiveNodes(t), kv.New())
	q.watch(3, time.Minute)
	q.now += time.Hour
	if q.watch(3, time.Minute) {
		t.Error("the node is taken for dead")
	}
}

func TestSettingsTakeGoodValuesAndRefuseBadOnes(t *testing.T) {
	m := fiveNodes(t)
	m.Node(1).Zone, m.Node(2).Zone, m.Node(3).Zone = "a", "b", "c,d"
	n := newNode(m, kv.New())
	for _, c := range []struct{ name, value, refusal, want string }{
		{"replace-after", "90s", "", "1m30s"},
		{"replace-after", "60m", "", "1h"},
		{"replace-after", "10", "such as 90s", "1h"},
		{"replace-after", "0", "at least 1s", "1h"},
		{"replace-after", "-1ns", "at least 1s", "1h"},
		{"replace-after", "off", "", "off"},
		{"replace-after", "default", "", "10m"},
		{"leader-zone", "a", "", "a"},
		{"leader-zone", "A", "or a zone", "a"},
		{"leader-zone", "", "or a zone", "a"},
		{"leader-zone", "b, a", "", "b,a"},
		{"leader-zone", "a,c", `not "c"`, "b,a"},
		{"leader-zone", "a,", `not ""`, "b,a"},
		{"leader-zone", "a,b,a", "twice", "b,a"},
		{"leader-zone", "c,d", "", "c,d"},
		{"leader-zone", "off", "", "off"},
	} {
		err := n.set(c.name, c.value)
		setting, _ := placement.FindSetting(c.name)
		stored, _ := placement.Decode(n.stored)
		if got := setting.Get(stored.Settings); got != c.want || (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: the value is %q, and the error %v", c, got, err)
		}
	}
}
