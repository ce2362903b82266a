package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// branch returns the map after it has admitted some nodes, whose names begin with the given number.
func branch(t *testing.T, from *placement.Map, nodes int, prefix int) *placement.Map {
	next := from.Next()
	for i := range nodes {
		name := fmt.Sprint(prefix, "-", i)
		if err := next.Add(placement.Node{Name: name, Nonce: name}); err != nil {
			t.Fatal(err)
		}
	}
	return next
}

func TestABranchAdmitsNoNodeOfTheOther(t *testing.T) {
	m := open(t, t.TempDir())
	first := foundWith(t, m.nonce)
	ours, theirs := branch(t, first, 1, 200), branch(t, first, 1, 100)
	callFrom := func(from *placement.Map) error {
		return m.screen(&hello{Levels: format.Spoken, Cluster: first.Cluster, Tip: tipOf(from), ToName: "n1"})
	}
	if err := errors.Join(m.admit(ours), callFrom(ours), callFrom(first)); err != nil {
		t.Fatal(err)
	}
	if err := callFrom(theirs); err != errOtherBranch {
		t.Errorf("it tells the other branch %v", err)
	}
	longer := branch(t, theirs, 1, 150)
	if err := m.screen(&hello{Levels: format.Spoken, Cluster: first.Cluster, Tip: tipOf(longer), From: tipOf(theirs).Node, FromNonce: tipOf(theirs).Nonce}); err != errOtherBranch {
		t.Errorf("it tells a node that has the number of one of its own, and a longer map: %v", err)
	}
}

func TestASingleNodeEndsOnMeetingTheClusterThatItGrewInto(t *testing.T) {
	m := open(t, t.TempDir())
	single, _ := placement.Found("c", []placement.Node{{Name: "n1", Nonce: m.nonce}}, 1)
	if err := errors.Join(m.admit(single), m.checkTip(tipOf(single))); err != nil || len(m.dismissed) > 0 {
		t.Fatal("it minds its own tip:", err)
	}
	if m.checkTip(tipOf(branch(t, single, 2, 100))) == nil || len(m.dismissed) == 0 {
		t.Error("it would serve its past, or mix its log with the cluster's")
	}
}

func TestASingleNodeAsksItsSeedsBeforeItServes(t *testing.T) {
	m := open(t, t.TempDir())
	single, _ := placement.Found("c", []placement.Node{{Name: "n1", Nonce: m.nonce}}, 1)
	grown := tipOf(branch(t, single, 2, 100))
	m.config.Seeds, m.config.Dial = []string{"member:9001"}, func(context.Context, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			if gossip.ReadFrame(theirs, new(hello), helloBytesMax) == nil {
				_ = gossip.WriteFrame(theirs, answer{Tip: grown})
			}
		}()
		return ours, nil
	}
	if err := m.admit(single); err != nil {
		t.Fatal(err)
	}
	if _, err := m.Admission(t.Context()); err == nil {
		t.Error("it goes on to serve")
	}
}

func TestADirectoryOfTwoNodesIsRefused(t *testing.T) {
	single, _ := placement.Found("c", []placement.Node{{Name: "n1"}}, 1)
	config := open(t, t.TempDir()).config
	if err := writeRecord(config.FS, config.Dir, 1, branch(t, single, 1, 100)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(config); !errors.Is(err, placement.ErrTooFewNodes) {
		t.Errorf("it starts with %v", err)
	}
}
