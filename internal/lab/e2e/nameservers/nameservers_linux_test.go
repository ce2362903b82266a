package nameservers

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func byName(n *lab.Node, addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort(n.Name+".db.test", port)
}

// startByName returns a cluster in which no node is given an IP address of another.
func startByName(t *testing.T, nodes int) *lab.Cluster {
	var seed string
	return e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 6, MustBeNamed: true, Flags: []string{"--log-bytes", "1MiB"}, Prepare: func(n *lab.Node) {
		if seed == "" {
			seed = byName(n, n.Peer)
		}
		e2e.SetFlag(n, "--join", seed)
		e2e.SetFlag(n, "--advertise", n.Name+".db.test")
	}})
}

func TestNodesReconnectWhileAllNameServersAreSilent(t *testing.T) {
	if !isolated(t) {
		return
	}
	first, second := startNameServers(t)
	c := startByName(t, 5)
	intact := e2e.PlantKeys(t, c)
	first.silent.Store(true)
	second.silent.Store(true)
	for _, n := range c.Nodes[:3] {
		n.Pause()
		time.Sleep(3 * time.Second) // it loses its groups, and then closes its connections
		n.Resume()
		time.Sleep(time.Second)
	}
	e2e.NoError(t, c.WaitServing(t.Context()))
	intact()
}

func TestAClusterRestartsWhileAllNameServersAreSilent(t *testing.T) {
	if !isolated(t) {
		return
	}
	first, second := startNameServers(t)
	c := startByName(t, 3)
	intact := e2e.PlantKeys(t, c)
	time.Sleep(2 * time.Second) // nodes save addresses once a second
	first.silent.Store(true)
	second.silent.Store(true)
	c.Each((*lab.Node).Kill)
	e2e.Restart(t, c)
	intact()
}

func TestASlowLookupKeepsNobodyOut(t *testing.T) {
	if !isolated(t) {
		return
	}
	first, _ := startNameServers(t)
	c := startByName(t, 3)
	first.silent.Store(true)

	behind := c.Nodes[2] // it will need a snapshot of every group, each on a new connection
	behind.Kill()
	e2e.SetEverywhere(t, c, 30*time.Second, strings.Repeat("x", 20_000))
	e2e.NoError(t, behind.Start())
	for range 2 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}

	_, port, _ := net.SplitHostPort(c.Nodes[0].Addr)
	store, err := client.Dial(t.Context(), client.Options{Addrs: []string{c.URL("unheard-of.db.test:" + port)}})
	e2e.NoError(t, err)
	defer store.Close()

	e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(5))
	e2e.NoError(t, c.WaitServing(t.Context()))
	e2e.NoError(t, store.Set(t.Context(), "seat", "sold", 0))
	_, err = c.Tappet(t.Context(), "status", byName(c.Nodes[0], c.Nodes[0].Addr))
	e2e.NoError(t, err)
}

func TestANodeSaysOnceWhyItCannotReachAPeer(t *testing.T) {
	if !isolated(t) {
		return
	}
	first, _ := startNameServers(t)
	c := startByName(t, 3)
	first.denies.Store(true)
	lost := c.Nodes[2]
	lost.Kill()
	e2e.NoError(t, os.WriteFile(filepath.Join(lost.Dir, "last-addresses"), []byte("damaged"), 0o600))
	e2e.AwaitLog(t, &c.Nodes[0].Process, "connection refused")
	e2e.AwaitLog(t, &c.Nodes[0].Process, "goes by its last addresses")
	e2e.NoError(t, lost.Start())
	e2e.AwaitLog(t, &lost.Process, "lookup n1.db.test")
	e2e.AwaitLog(t, &lost.Process, "lookup n2.db.test")
	time.Sleep(2 * time.Second)

	first.denies.Store(false)
	e2e.NoError(t, c.WaitServing(t.Context()))
	if log := lost.LogTail(1000); strings.Count(log, "no such host") != 2 {
		t.Errorf("want one line for each peer:\n%s", log)
	}
}
