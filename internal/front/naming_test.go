package front

import (
	"context"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
)

// foundAs gives a lone rig a cluster with that id.
func (r *rig) foundAs(id string) *rig {
	r.view.Map.Cluster = id
	r.Attach(r, func() *placement.View { return r.view })
	return r
}

// naming puts the password that names the cluster in place of OURS, and one that names another in place of THEIRS.
func naming(id, script string) string {
	return strings.NewReplacer("OURS", clusterid.Password(id, ""), "THEIRS", clusterid.Password(clusterid.New(), "")).Replace(script)
}

func withVerbs() Config {
	done := func(context.Context, []byte) (any, error) { return 1, nil }
	return Config{Admin: map[string]AdminFunc{"overview": done, "backup": done}}
}

func TestANewClusterServesOnlyClientsThatNameIt(t *testing.T) {
	id := clusterid.New()
	r := newLoneRig(t, withVerbs()).foundAs(id)
	unnamed := r.dial()
	for _, command := range []string{"GET k", "SET k v", "SCAN 0", "CLUSTER SLOTS", "TAPPET backup"} {
		unnamed.play(command + " -> " + errUnnamed)
	}
	unnamed.play(`
		PING -> PONG
		TAPPET overview -> "1"
		AUTH default anything -> OK
		GET k -> READONLY…`)
	for _, login := range []string{"AUTH OURS -> OK", "AUTH app OURS -> OK", "HELLO 2 AUTH default OURS -> …"} {
		r.dial().play(naming(id, login+"\nGET k -> nil\nTAPPET backup -> \"1\""))
	}
}

func TestDevClustersAndEarlierOnesNeedNoName(t *testing.T) {
	for _, id := range []string{clusterid.NewDev(), clusterid.New()[:16]} {
		r := newLoneRig(t, Config{}).foundAs(id)
		r.dial().play("SET k v -> OK")
		r.dial().play(naming(id, "AUTH app OURS -> OK\nGET k -> \"v\""))
	}
}

// redis-cli carries on after a failed login, and other clients send commands without waiting for its reply.
func TestEveryClusterRefusesAnothersName(t *testing.T) {
	for _, id := range []string{clusterid.New(), clusterid.NewDev(), clusterid.New()[:16]} {
		r := newLoneRig(t, Config{}).foundAs(id)
		for _, login := range []string{"AUTH THEIRS", "AUTH app THEIRS", "HELLO 3 AUTH default THEIRS"} {
			stray := r.dial()
			stray.play(naming(id, "AUTH OURS -> OK\nGET k -> nil"))
			stray.send(naming(id, login+"\r\nSET k v\r\nSET k v\r\n"))
			stray.expect(errOtherCluster, errOtherCluster, "EOF")
		}
		r.dial().play(naming(id, "AUTH OURS -> OK\nGET k -> nil"))
	}
}

func TestALoginFromBeforeTheFoundingIsCheckedAfterIt(t *testing.T) {
	r, id := newLoneRig(t, withVerbs()), clusterid.New()
	stray, unnamed := r.dial(), r.dial()
	stray.play(naming(id, "AUTH app THEIRS -> OK\nGET k -> CLUSTERDOWN…\nTAPPET backup -> CLUSTERDOWN…"))
	unnamed.play("GET k -> CLUSTERDOWN…")
	r.foundAs(id)
	stray.play("SET k v -> " + errOtherCluster)
	unnamed.play("SET k v -> " + errUnnamed)
}

func TestAClustersNameIsNoSecret(t *testing.T) {
	users, id := new(security.Users), clusterid.New()
	secret := users.Add("app", security.ReadWrite)
	r := newLoneRig(t, Config{Users: func() *security.Users { return users }}).foundAs(id)
	r.dial().play(naming(id, strings.ReplaceAll(`
		AUTH app OURS -> WRONGPASS…
		AUTH app OURS.wrong -> WRONGPASS…
		GET k -> NOAUTH…
		AUTH app THEIRS.SECRET -> READONLY…
		GET k -> NOAUTH…
		AUTH app OURS.SECRET -> OK
		GET k -> nil`, "SECRET", secret)))
	r.dial().play("AUTH app " + secret + " -> OK\nGET k -> " + errUnnamed)
}

// B2360. The node has yet to turn its clients away, and the leaders of some groups may still have the map of an empty cluster that serves.
func TestAStandbyServesNobodyFromTheMomentThatItHasThePairsName(t *testing.T) {
	r, pair := newLoneRig(t, Config{}), clusterid.New()
	r.view.Map.Site = placement.Site{Role: placement.Standby, Turn: 1, Name: pair}
	r.foundAs(clusterid.New())
	for _, command := range []string{"GET k", "SET k v"} {
		r.dial().play(naming(pair, "AUTH OURS -> OK\n"+command+" -> CLUSTERDOWN this site is a standby…"))
	}
}
