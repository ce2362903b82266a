package tools

import (
	"strings"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func TestSlipsInFlagsAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	for flag, cause := range map[string]string{
		"--advertise=127.0.0.1:7001":           "give a host with no port",
		"--advertise-client=redis://127.0.0.1": "it is a URL",
		"--advertise-client=127.0.0.1:70011":   `the port "70011"`,
		"--advertise-peer=9001":                `"9001" is neither`,
		"--http=":                              "it has no port",
		"--join=127.0.0.1:1,localhost":         "localhost: it has no port",
		"--memory-bytes=1,5GiB":                "a comma",
		"--memory-bytes=4096":                  "that would be bytes",
		"--zone=a # by the door":               "it seems to end with a comment",
		"--dir=~/tappet":                       "no shell has expanded",
		"--witness-dir=witness\r":              "it has quotes, spaces or invisible",
	} {
		name, _, _ := strings.Cut(flag, "=")
		e2e.RunRefused(t, name+`" flag: `+cause, e2e.LoneArgs(t, flag)...)
	}
}

// Docker passes on the quotes and the spaces of an environment file.
func TestAnEnvironmentFileIsReadAsMeant(t *testing.T) {
	t.Parallel()
	addr, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	p := e2e.StartLoneNode(t, []string{
		`TAPPET_NAME="a1"`, "TAPPET_ZONE=a \r", "TAPPET_ADVERTISE=[::1]", "TAPPET_ADVERTISE_CLIENT=:17001", "TAPPET_ADVERTISE_PEER=0.0.0.0:19001 ",
		"TAPPET_MEMORY_BYTES='1.5 GiB'", "TAPPET_LEASES=false\r", `TAPPET_PLAIN=""`, "TAPPET_ZOEN=b",
	}, "--listen", addr)
	var id cluster.Identity
	e2e.Eventually(t, func() error { return admin.Admin{}.Call(t.Context(), addr, "identify", nil, &id) })
	if id.Name != "a1" || id.Zone != "a" || id.Client != "[::1]:17001" || id.Peer != "[::1]:19001" {
		t.Errorf("the node is %+v", id)
	}
	e2e.AwaitLog(t, p, "name=TAPPET_ZOEN")
}

func TestListsAndNumbersAreReadAsMeant(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	c.Each(func(n *lab.Node) { _ = n.Wipe() })
	for _, n := range c.Nodes {
		e2e.SetFlag(n, "--zone", "west")
		e2e.NoError(t, n.Start())
	}
	said, err := c.Tappet(t.Context(), "init", "--groups", "010", strings.Join(c.Addrs(), ", "))
	if !strings.Contains(string(said), "3 nodes, 10 groups") {
		t.Fatalf("init said %q, %v", said, err)
	}
	nobody, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	newcomer := e2e.StartLoneNode(t, nil, "--join", nobody+", "+c.Nodes[0].Peer, "--zone", "West")
	e2e.AwaitLog(t, newcomer, "differs only by case")
}

func TestANodeWarnsOfAHostThatItsCertificateLacks(t *testing.T) {
	t.Parallel()
	set := security.Set(t.TempDir())
	e2e.NoError(t, set.Create())
	e2e.AwaitLog(t, e2e.StartLoneNode(t, nil, "--credentials", set.NodeDir(), "--advertise-client", "127.0.0.2"), "will refuse this node's certificate")
}

func TestANodeOutlivesAHangup(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	e2e.NoError(t, syscall.Kill(c.Nodes[0].PID(), syscall.SIGHUP))
	e2e.AwaitLog(t, &c.Nodes[0].Process, "ignored SIGHUP")
	e2e.AskLeader(t, c, "SET", "seat", "sold")
}

func TestDevIsReadyOnlyOnceItsLeadersHaveSettled(t *testing.T) {
	t.Parallel()
	port := freePorts(t, 5)
	dev := startDev(t, t.TempDir(), "--port", port)
	e2e.AwaitLog(t, dev, "Every group serves")
	o, err := admin.Admin{}.Overview(t.Context(), "127.0.0.1:"+port)
	e2e.NoError(t, err)
	for _, g := range o.Groups {
		if g.Leader != g.Preferred {
			t.Fatalf("group %d has yet to pass from node %d to node %d", g.ID, g.Leader, g.Preferred)
		}
	}
}
