package restores

import (
	"errors"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestARestoredClusterTakesOverTheOldOnesClients(t *testing.T) {
	t.Parallel()
	old := startArchived(t, lab.Config{Nodes: 1, Groups: 2, MustBeNamed: true}, t.TempDir(), "")
	e2e.NoError(t, old.store.Set(t.Context(), "seat", "ann", 0))
	old.awaitArchived()
	fresh := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 3, MustBeNamed: true, Plain: true})
	url := fresh.URL(fresh.Nodes[0].Addr)
	restore := []string{"restore", "--take-over", "--at", "latest", url, old.place}
	e2e.Refuses(t, fresh, "may be serving", restore...)
	ask := func(password, addr string) error {
		return e2e.Attempt(t.Context(), resp.Dialer{Password: password}, addr, "DBSIZE")
	}
	e2e.FailWith(t, ask(old.Login.Password, fresh.Nodes[0].Addr), "another cluster")

	old.Nodes[0].Kill()
	_, err := fresh.Tappet(t.Context(), restore...)
	e2e.NoError(t, e2e.ExceptLoose(err))
	for _, n := range fresh.Nodes { // Programs may be started as soon as the command has ended (B2411).
		e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{Password: old.Login.Password}, n.Addr, "PING"))
	}
	for _, password := range []string{old.Login.Password, fresh.Login.Password} {
		for _, n := range fresh.Nodes {
			for _, addr := range []string{n.Addr, n.Plain} {
				e2e.Eventually(t, func() error { return ask(password, addr) })
				store, err := client.Dial(t.Context(), client.Options{Addrs: []string{addr}, Password: password})
				e2e.NoError(t, err)
				if buyer, _, err := store.Get(t.Context(), "seat"); buyer != "ann" {
					t.Errorf("at %s the seat has %q: %v", addr, buyer, err)
				}
				store.Close()
			}
		}
	}
	e2e.FailWith(t, ask(clusterid.Password(clusterid.New(), ""), fresh.Nodes[0].Addr), "another cluster")
	e2e.Refuses(t, fresh, "own id", "config", url, "former-id", fresh.Login.Password)
	e2e.Refuses(t, fresh, "without any secret", "config", url, "former-id", old.Login.Password+".secret")
	_, err = fresh.Tappet(t.Context(), "config", url, "former-id", "off")
	e2e.NoError(t, err)
	e2e.Eventually(t, func() error {
		if ask(old.Login.Password, fresh.Nodes[0].Addr) == nil {
			return errors.New("the old id is still served")
		}
		return nil
	})
}

// B3048. Without group 0 an archive soon stops growing, although other cells may serve.
func TestNoClusterIsTakenOverWhileOneOfItsNodesAnswers(t *testing.T) {
	t.Parallel()
	old := startArchived(t, lab.Config{Nodes: 3, Groups: 2, MustBeNamed: true}, t.TempDir(), "")
	fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, MustBeNamed: true})
	for _, n := range old.Nodes[1:] {
		n.Kill()
	}
	e2e.Refuses(t, fresh, "the old cluster answers at "+old.Nodes[0].Addr, "restore", "--take-over", "--at", "latest", fresh.URL(fresh.Nodes[0].Addr), old.place)
}

// B3066.
func TestEachTakeOverKeepsTheClientsOfTheOnesBefore(t *testing.T) {
	t.Parallel()
	config := lab.Config{Nodes: 1, Groups: 1, MustBeNamed: true}
	first, second := e2e.StartCluster(t, config), startArchived(t, config, t.TempDir(), "")
	second.run("config", second.url, "former-id", first.Login.Password)
	second.awaitArchived()
	second.Nodes[0].Kill()
	third, fourth, saved := e2e.StartCluster(t, config), e2e.StartCluster(t, config), t.TempDir()
	second.run("restore", "--take-over", "--at", "latest", third.URL(third.Nodes[0].Addr), second.place)
	second.run("backup", third.URL(third.Nodes[0].Addr), saved)
	e2e.Refuses(t, fourth, "add --old-is-stopped", "restore", "--take-over", fourth.URL(fourth.Nodes[0].Addr), saved)
	second.run("restore", "--take-over", "--old-is-stopped", fourth.URL(fourth.Nodes[0].Addr), saved)
	for _, c := range []*lab.Cluster{first, second.Cluster, third} {
		e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{Password: c.Login.Password}, fourth.Nodes[0].Addr, "PING"))
	}
}

// B3647.
func TestNoClusterIsTakenOverThatCannotBeSeenToBeGone(t *testing.T) {
	t.Parallel()
	config := lab.Config{Nodes: 1, Groups: 1, MustBeNamed: true}
	for why, lose := range map[string]func(*testing.T, *archived){
		"it cannot be checked": func(_ *testing.T, old *archived) { old.Nodes[0].Pause() },
		"it had the standby": func(t *testing.T, old *archived) {
			other := e2e.StartCluster(t, config)
			old.run("standby", "start", old.url, other.URL(other.Nodes[0].Addr))
			old.awaitArchived()
			old.run("standby", "switch", old.url, other.URL(other.Nodes[0].Addr))
			old.Nodes[0].Kill()
		},
	} {
		t.Run(why, func(t *testing.T) {
			t.Parallel()
			old, fresh := startArchived(t, config, t.TempDir(), ""), e2e.StartCluster(t, config)
			lose(t, old)
			e2e.Refuses(t, fresh, why, "restore", "--take-over", "--at", "latest", fresh.URL(fresh.Nodes[0].Addr), old.place)
		})
	}
}
