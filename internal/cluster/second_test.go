package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/peer"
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
				_ = gossip.WriteFrame(far, answer{Streams: peer.Version, Map: old.Encode()})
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
		{"that, and they had other addresses", func(m *meeting) {
			moved(m)
			m.rival.Founded, m.admission.Found, m.seeded = founded.Add(time.Hour), true, true
		}, true},

		{"the other is stale", func(m *meeting) { m.rival.Serves = false }, false},
		{"the other is the second", func(m *meeting) { m.rival.Founded = founded.Add(time.Hour) }, false},
		{"a few addresses were reused", func(m *meeting) { m.rival.Misses = m.rival.Misses[:2] }, false},
		{"only the names are the same", moved, false},
		{"only the peer ports were reused", eachMissed(func(n *placement.Node) { n.Name, n.Client = "before", "elsewhere" }), false},
		{"it has moved there since its founding", func(m *meeting) { m.View().Map.Founding.Peers = []string{"a", "b", "c"} }, false},
		{"later nodes have its founders' addresses", func(m *meeting) {
			ours := m.View().Map
			for _, n := range ours.Present()[2:] {
				ours.Nodes[n.ID-1].State = placement.Removed
				n.ID += 3
				ours.Nodes = append(ours.Nodes, n)
			}
			m.view.Store(placement.NewView(ours, 1))
		}, false},
		{"most of its founders are down, so the other may have been there since", func(m *meeting) {
			for i := range 3 {
				m.View().Peers[2+i].Down = true
			}
		}, false},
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

// The first cluster's files are copied back over those of the second, which leaves the note behind.
func TestANoteStopsNoClusterButItsOwn(t *testing.T) {
	dir, first := t.TempDir(), foundWith(t, "")
	first.Cluster = "first"
	m := open(t, dir)
	if err := errors.Join(m.admit(foundWith(t, m.nonce)), m.Stop("it is the second"), writeRecord(wal.OS{}, dir, 1, first)); err != nil {
		t.Fatal(err)
	}
	if err := open(t, dir).screen(&hello{Protocol: protocol, Cluster: "first", ToName: "n1"}); err != nil {
		t.Errorf("it tells the first cluster's nodes: %#v", err)
	}
}

// The seed was one of the nodes that joined later. It has been retired, and an older
// cluster, which names its nodes in the same way, has its address and misses a node.
func TestASeedThatMayHaveBeenOurOwnStopsNobody(t *testing.T) {
	for founders, stops := range map[int]bool{5: true, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			m, ours := open(t, t.TempDir()), foundWith(t, "")
			ours.Founding = placement.Founding{At: time.Now(), Peers: make([]string, founders)}
			m.enter(Admission{Self: 1, Map: ours}) // as after a restart
			m.gossip.Report([]news.Claim{{Group: 1, Term: 2, Condition: group.Condition{Margin: consensus.Margin{Commits: true}}}})
			m.config.Seeds = []string{"seed"}
			m.config.Dial = func(context.Context, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					_ = gossip.ReadFrame(far, new(hello), helloBytesMax)
					_ = gossip.WriteFrame(far, answer{Rival: &rival{Cluster: "old", Serves: true, Misses: []placement.Node{
						{Name: "n1", Addrs: placement.Addrs{Peer: "a"}}, {Name: "n2", Addrs: placement.Addrs{Peer: "b"}}, {Name: "n3", Addrs: placement.Addrs{Peer: "c"}},
					}}})
				}()
				return near, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := m.heedSeeds(ctx); (err != nil) != stops {
				t.Errorf("with %d founders among five nodes: %v", founders, err)
			}
		})
	}
}
