package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// leadingAll returns a member that leads every group, each of which commits.
func leadingAll(t *testing.T, keysStuck bool) *Member {
	m, store := open(t, t.TempDir()), &reporting{}
	first := foundWith(t, m.nonce)
	if err := m.admit(first); err != nil {
		t.Fatal(err)
	}
	var leads []news.Claim
	for g := range placement.GroupID(len(first.Groups)) {
		leads = append(leads, news.Claim{Group: g, Term: 2, Condition: group.Condition{Margin: consensus.Margin{Commits: true}}})
		store.status.Groups = append(store.status.Groups, group.Status{Status: consensus.Status{Group: g, Leader: m.admission.Self, Voting: true}})
	}
	leads[3].KeysStuck = keysStuck
	m.gossip.Report(leads)
	m.store = store
	close(m.running)
	return m
}

func TestNotReadyWhileAGroupHasKeysStuck(t *testing.T) {
	if err := leadingAll(t, true).Ready(); !strings.Contains(fmt.Sprint(err), "group 3 cannot serve some keys") {
		t.Errorf("readiness is %v", err)
	}
}

func TestANodeSaysWhenItsControllersRoundDoesNotEnd(t *testing.T) {
	m := leadingAll(t, false)
	for due, stuck := range map[int64]bool{0: false, 1: true, int64(100 * roundTimeMax): false} {
		m.roundDue.Store(due)
		replicas, _ := m.replicas(t.Context(), nil)
		if said := replicas.([]group.Status); said[0].ControllerStuck != stuck || said[1].ControllerStuck || (m.Ready() != nil) != stuck {
			t.Errorf("with a round due at %d, readiness is %v, and group 0 has %+v", due, m.Ready(), said[0])
		}
	}
}
