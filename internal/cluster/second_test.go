package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestANodeThatIsCalledByAnotherNameFoundsNoCluster(t *testing.T) {
	m := open(t, t.TempDir())
	first := foundWith(t, m.identity().Nonce)
	_ = m.screen(&hello{Protocol: protocol, Cluster: "old", ToName: "before"})
	if m.identity().Formers.Outlive(first.Nodes) == nil || m.admit(first) == nil {
		t.Error("it would found one")
	}
	if len(m.caller) > 0 {
		t.Error("it would join whichever cluster calls")
	}
}

// No call arrives, the first seed is silent, and the second knows the node by neither name nor address.
func TestANodeWhoseSeedHasAClusterFoundsNone(t *testing.T) {
	m, old := open(t, t.TempDir()), foundWith(t, "")
	old.Cluster = "old"
	m.config.Name, m.config.Seeds = "renamed", []string{"silent", "survivor"}
	m.config.Dial = func(_ context.Context, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			if gossip.ReadFrame(far, new(hello), helloBytesMax) == nil && addr == "survivor" {
				_ = gossip.WriteFrame(far, answer{Map: old.Encode()})
			}
		}()
		return near, nil
	}
	id, err := m.identify(t.Context(), nil)
	if err != nil || id.(Identity).Formers.Outlive([]placement.Node{{Addrs: placement.Addrs{Peer: "new"}}}) == nil {
		t.Errorf("it says %+v, %v", id, err)
	}
}

// A meeting is a node whose five founders all sit where an older cluster, which serves, misses nodes.
type meeting struct {
	*Member
	rival     rival
	seeded    bool
	condition group.Condition
}

func TestOnlyASecondClusterStops(t *testing.T) {
	founded := time.Unix(1e9, 0)
	eachMissed := func(change func(*placement.Node)) func(*meeting) {
		return func(m *meeting) {
			for i := range m.rival.Misses {
				change(&m.rival.Misses[i])
			}
		}
	}
	moved := eachMissed(func(n *placement.Node) { n.Addrs = placement.Addrs{} })
	for _, c := range []struct {
		story  string
		change func(*meeting)
		stops  bool
	}{
		{"as it is", func(*meeting) {}, true},
		{"they had other names", eachMissed(func(n *placement.Node) { n.Name = "before" }), true},
		{"they had other addresses, and a seed misses their names", func(m *meeting) { moved(m); m.seeded = true }, true},
		{"most were the other's", func(m *meeting) { m.rival.Misses = m.rival.Misses[:3] }, true},
		{"an earlier version founded the other", func(m *meeting) { m.rival.Founded = time.Time{} }, true},
		{"init's clock was behind", func(m *meeting) { m.rival.Founded, m.admission.Found = founded.Add(time.Hour), true }, true},

		{"the other is stale", func(m *meeting) { m.rival.Serves = false }, false},
		{"the other is the second", func(m *meeting) { m.rival.Founded = founded.Add(time.Hour) }, false},
		{"a few addresses were reused", func(m *meeting) { m.rival.Misses = m.rival.Misses[:2] }, false},
		{"only the names are the same", moved, false},
		{"only the peer ports were reused", eachMissed(func(n *placement.Node) { n.Name, n.Client = "before", "elsewhere" }), false},
		{"it has moved there since its founding", func(m *meeting) { m.View().Map.Founding.Peers = []string{"a", "b", "c"} }, false},
		{"it has been restored", func(m *meeting) { m.condition.Restored = true }, false},
		{"it cannot yet tell whether it has", func(m *meeting) { m.condition = group.Condition{} }, false},
	} {
		m := meeting{open(t, t.TempDir()), rival{Cluster: "old", Founded: founded.Add(-time.Hour), Serves: true}, false, group.Condition{Margin: consensus.Margin{Commits: true}}}
		first := foundWith(t, m.nonce)
		first.Founding.At = founded
		for i := range first.Nodes {
			n := &first.Nodes[i]
			n.Peer, n.Client = fmt.Sprint("peer", i), fmt.Sprint("client", i)
			first.Founding.Peers, m.rival.Misses = append(first.Founding.Peers, n.Peer), append(m.rival.Misses, *n)
		}
		if err := m.admit(first); err != nil {
			t.Fatal(err)
		}
		m.admission.Found = false // it has been restarted since
		c.change(&m)
		m.gossip.Report([]news.Claim{{Group: 1, Term: 2, Condition: m.condition}})
		if m.isSecondTo(&m.rival, m.seeded) != c.stops {
			t.Errorf("%s: stopping is %v", c.story, !c.stops)
		}
	}
}

func TestAStoppedNodeStopsOnlyItsOwnCluster(t *testing.T) {
	dir := t.TempDir()
	m := open(t, dir)
	if err := errors.Join(m.admit(foundWith(t, m.nonce)), m.Stop("it is the second")); err != nil {
		t.Fatal(err)
	}
	m = open(t, dir)
	if err := m.Ready(); err != Second("it is the second") || m.identity().Nonce != "" {
		t.Errorf("its readiness is %v, and it tells init %+v", err, m.identity())
	}
	for cluster, stops := range map[string]bool{"c": true, "old": false, "": false} {
		if err := m.screen(&hello{Protocol: protocol, Cluster: cluster, ToName: "n1"}); err == nil || errors.As(err, new(Second)) != stops {
			t.Errorf("it tells a node of cluster %q: %#v", cluster, err)
		}
	}
}
