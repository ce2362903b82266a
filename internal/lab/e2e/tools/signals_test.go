package tools

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

// watched is a cluster of six groups, and the map's, whose disks can be made to fail.
type watched struct {
	*lab.Cluster
	t *testing.T
}

func startWatched(t *testing.T, nodes int, flags ...string) watched {
	return watched{e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 6, Flags: flags, Prepare: e2e.WithFaults}), t}
}

func (c watched) fillDisks(nodes ...*lab.Node) {
	c.impose(fault.Conditions{DiskFull: true}, nodes)
}

func (c watched) makeRoom(nodes ...*lab.Node) { c.impose(fault.Conditions{DiskEmpty: true}, nodes) }

func (c watched) impose(conditions fault.Conditions, nodes []*lab.Node) {
	for _, n := range nodes {
		e2e.NoError(c.t, n.Suffer(conditions))
	}
}

// shows waits until each of the nodes answers with the HTTP status, and with all of the texts.
func (c watched) shows(nodes []*lab.Node, path string, ok bool, texts ...string) {
	c.t.Helper()
	for _, n := range nodes {
		e2e.Eventually(c.t, func() error {
			page, err := n.Fetch(c.t.Context(), path)
			for _, text := range texts {
				if (err == nil) != ok || !strings.Contains(string(page), text) {
					return fmt.Errorf("%s of %s: want %v and %q, got %v: %.200s", path, n.Name, ok, text, err, page)
				}
			}
			return nil
		})
	}
}

func (c watched) measures(nodes []*lab.Node, stopped, atRisk, spare int) {
	c.t.Helper()
	c.shows(nodes, "/metrics", true, fmt.Sprintf("\ntappet_cluster_groups{state=\"stopped\"} %d\n", stopped),
		fmt.Sprintf("\ntappet_cluster_groups_at_risk %d\n", atRisk), fmt.Sprintf("\ntappet_cluster_spare_nodes %d\n", spare))
}

func (c watched) statusSays(through *lab.Node, ok bool, text string) {
	c.t.Helper()
	out, err := c.Tappet(c.t.Context(), "status", through.Addr)
	if (err == nil) != ok || !strings.Contains(string(out), text) {
		c.t.Fatalf("want %v and %q, got %v:\n%s", ok, text, err, out)
	}
}

// takesWrites requires a write to succeed in every group.
func (c watched) takesWrites() {
	c.t.Helper()
	options := c.ClientOptions()
	options.Timeout = 5 * time.Second
	store, err := client.Dial(c.t.Context(), options)
	e2e.NoError(c.t, err)
	defer store.Close()
	for i := range 60 {
		_, err := store.Incr(c.t.Context(), "sales:"+strconv.Itoa(i))
		e2e.NoError(c.t, err)
	}
}

// No client writes meanwhile, so the signals cannot wait for a write to fail.
func TestSignalsShowFullDisksInAnIdleCluster(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 5)
	full, rest := c.Nodes[:2], c.Nodes[2:]
	c.fillDisks(full...)
	c.shows(full, "/readyz", false, "cannot count on this node")
	c.shows(full, "/ok-to-stop", true, "")
	c.shows(full, "/metrics", true, "\ntappet_disk_free_bytes 0\n", "\ntappet_ready 0\n")
	c.shows(rest, "/readyz", true, "")
	c.shows(rest, "/ok-to-stop", false, "no node to spare, as it cannot count on n1 or n2")
	c.measures(c.Nodes, 0, 7, 0)
	c.shows(c.Nodes, "/", true, "One more failure would stop", "Nodes n1 and n2 are ailing", ">6 of 6</b> groups")
	c.statusSays(rest[0], true, "One more failure would stop 7 groups")

	c.fillDisks(rest...)
	c.shows(c.Nodes, "/readyz", false, "cannot commit")
	c.measures(c.Nodes, 7, 7, -1)
	c.shows(c.Nodes, "/", true, "cannot commit", "disk is full", ">0 of 6</b> groups")
	c.statusSays(rest[0], false, "5 of 5 nodes are up, and 0 of 6 groups serve")

	c.makeRoom(c.Nodes...)
	c.measures(c.Nodes, 0, 0, 2)
	c.shows(c.Nodes, "/", true, "All is well")
	c.statusSays(rest[0], true, "6 of 6 groups serve")
	c.takesWrites()
}

func TestSignalsShowThatOneOrTwoNodesHaveNoneToSpare(t *testing.T) {
	t.Parallel()
	noneToSpare := func(c watched, up []*lab.Node) {
		c.measures(up, 0, 7, 0)
		c.shows(up, "/", true, "One more failure would stop")
		c.shows(up, "/ok-to-stop", false, "no node to spare")
		c.shows(up, "/readyz", true, "")
	}
	single, c := startWatched(t, 1), startWatched(t, 3)
	noneToSpare(single, single.Nodes)
	c.Nodes[2].Kill()
	noneToSpare(c, c.Nodes[:2])

	c.Nodes[1].Kill()
	c.measures(c.Nodes[:1], 7, 7, -1)
	c.statusSays(c.Nodes[0], false, " 0 of 6 groups serve")
}

func TestStatusFailsAtTheMemoryLimit(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 1, "--memory-bytes", "1MiB")
	n, keys := c.Nodes[0], 0
	e2e.Eventually(t, func() error {
		keys++
		err := e2e.Attempt(t.Context(), resp.Dialer{}, n.Addr, "SET", strconv.Itoa(keys), strings.Repeat("x", 100_000))
		if !strings.Contains(fmt.Sprint(err), "OOM") {
			return fmt.Errorf("write %d: %v", keys, err)
		}
		return nil
	})
	c.measures(c.Nodes, 6, 7, 0)
	c.shows(c.Nodes, "/readyz", true, "")
	c.statusSays(n, false, "--memory-bytes")
}

// rollingRestart is the script in docs/nodes.md, word for word. Only ssh is a stand-in, with the given body.
func rollingRestart(t *testing.T, ssh string, addrs ...string) *exec.Cmd {
	doc, err := os.ReadFile("../../../../docs/nodes.md")
	e2e.NoError(t, err)
	script := regexp.MustCompile("(?s)## A rolling restart.*?```sh\n(.*?)```").FindSubmatch(doc)[1]
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	sh := exec.CommandContext(ctx, "sh", "-c", "ssh() { "+ssh+"; }\n"+string(script))
	sh.Env = append(os.Environ(), "NODES="+strings.Join(addrs, " "), "no_proxy=*")
	return sh
}

// roll runs the script. A node that it restarts stays down until every group has taken a write
// without it. Each line that the script prints, the test's own restarts aside, goes to hear.
func (c watched) roll(nodes []*lab.Node, hear func(line string)) (restarts int) {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.HTTP)
	}
	sh := rollingRestart(c.t, `echo "$node"; read restarted`, addrs...) // all are on one host
	in, err := sh.StdinPipe()
	e2e.NoError(c.t, err)
	out, err := sh.StdoutPipe()
	e2e.NoError(c.t, err)
	e2e.NoError(c.t, sh.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		i := slices.Index(addrs, lines.Text())
		if i < 0 {
			hear(lines.Text())
			continue
		}
		nodes[i].Stop()
		c.takesWrites()
		e2e.NoError(c.t, nodes[i].Start())
		restarts++
		fmt.Fprintln(in)
	}
	e2e.NoError(c.t, sh.Wait())
	return restarts
}

// Beyond loopback, a node with credentials speaks only TLS.
func TestTheDocumentedRollingRestartWorksWithCredentials(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "curl")
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, Secure: true})
	n := c.Nodes[0]
	n.Stop()
	_, port, _ := net.SplitHostPort(n.HTTP)
	e2e.SetFlag(n, "--http", ":"+port)
	e2e.NoError(t, n.Start())
	roll := func(ssh string) (string, error) {
		sh := rollingRestart(t, ssh, "https://"+n.HTTP, "https://localhost:"+port)
		sh.Env = append(sh.Env, "CURL_CA_BUNDLE="+filepath.Join(c.Credentials.LoginDir("reader"), "ca.crt"))
		out, err := sh.CombinedOutput()
		return string(out), err
	}
	out, err := roll(`echo "ssh $*"`)
	if err != nil || !regexp.MustCompile(`(?s)ssh 127.0.0.1 systemctl restart tappet\n.*ssh localhost systemctl restart tappet\n`).MatchString(out) {
		t.Errorf("%v:\n%s", err, out)
	}
	if out, err := roll(`echo "ssh $*"; false`); err == nil || strings.Count(out, "ssh ") != 1 || !strings.Contains(out, "NOT restarted") {
		t.Errorf("a restart failed, and the script ended with %v:\n%s", err, out)
	}
}

func TestTheDocumentedRollingRestartNeverStopsAGroup(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "curl")
	for name, trouble := range map[string]struct{ dead, full int }{
		"all is well": {0, 0}, "a dead node": {1, 0}, "two full disks": {0, 2}, "a dead node and a full disk": {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel() // the script mostly sleeps
			c := startWatched(t, 5)
			alive := c.Nodes[:5-trouble.dead]
			full := alive[len(alive)-trouble.full:]
			for _, n := range c.Nodes[len(alive):] {
				n.Kill()
			}
			c.fillDisks(full...)
			c.shows(alive[:1], "/metrics", true, fmt.Sprintf("\ntappet_cluster_spare_nodes %d\n", 2-trouble.dead-trouble.full))

			// With a full disk there is no node to spare, and it must wait until the operator makes room.
			refusals := 0
			restarts := c.roll(alive, func(line string) {
				if strings.Contains(line, "no node to spare") {
					refusals++
				}
				if refusals == 2 {
					c.makeRoom(full...)
				}
			})
			if restarts != len(alive) || trouble.full > 0 && refusals < 2 {
				t.Errorf("%d restarts, after %d refusals", restarts, refusals)
			}
		})
	}
}

func TestNoRemovalLeavesAGroupToAFullDisk(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 5)
	via, full, sound := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.fillDisks(full, c.Nodes[3])
	e2e.SetEverywhere(t, c.Cluster, 30*time.Second, "x")
	c.shows([]*lab.Node{via, sound}, "/readyz", true)
	c.shows([]*lab.Node{via, sound}, "/ok-to-stop", false, full.Name)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := c.Tappet(ctx, "node", "remove", via.Addr, sound.Name)
	e2e.FailWith(t, err, "cannot count on some that are up")
	e2e.SetEverywhere(t, c.Cluster, 30*time.Second, "y")
}

// The slow disks make the move last until the reboot has struck.
func TestALeavingNodeSaysThatItWaits(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 4)
	stays, leaves := c.Nodes[0], c.Nodes[1]
	c.impose(fault.Conditions{SyncDelay: 300 * time.Millisecond}, c.Nodes)
	_, _, err := admin.Admin{}.BeginRemoval(t.Context(), stays.Addr, leaves.Name)
	e2e.NoError(t, err)
	moving := func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Groups, func(g admin.GroupStatus) bool { return g.Moving })
	}
	e2e.AwaitStatus(t, leaves, moving)
	c.Nodes[2].Kill() // so that the groups need the one that leaves
	e2e.NoError(t, errors.Join(leaves.Reboot(), leaves.Start()))
	e2e.AwaitStatus(t, stays, func(s *admin.Status) bool {
		return slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(s.Nodes[1].Waiting))...), func(g placement.GroupID) bool {
			return s.Groups[g].Moving
		})
	})
}
