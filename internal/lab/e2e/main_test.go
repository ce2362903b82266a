package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// binary is the tappet command, built once for all tests.
var binary string

var against = flag.String("against", "", "another build of tappet to test or measure")

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "tappet-e2e-")
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "tappet")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/tappet").CombinedOutput(); err != nil {
		fmt.Printf("building tappet: %v\n%s", err, out)
		os.RemoveAll(dir)
		os.Exit(1)
	}
	flag.Parse()
	binary = cmp.Or(*against, binary)
	m.Run()
}

// startCluster returns a serving cluster that ends with the test.
// The test fails if a node exits by itself; see Forgive for one that should.
func startCluster(t *testing.T, config lab.Config) *lab.Cluster {
	t.Helper()
	config.Binary = binary
	c, err := lab.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Crashed(); err != nil {
			t.Error(err)
		} else if t.Failed() {
			for _, n := range c.Nodes {
				t.Logf("the log of %s ends:\n%s", n.Name, n.LogTail(15))
			}
		}
		c.Close()
	})
	return c
}

// startSteadyCluster is for tests that no change of leader may disturb. A node that
// starts first may miss its turn to stand, and its groups are handed to it seconds later.
func startSteadyCluster(t *testing.T, config lab.Config) *lab.Cluster {
	t.Helper()
	c := startCluster(t, config)
	awaitPreferredLeaders(t, c)
	return c
}

func awaitPreferredLeaders(t testing.TB, c *lab.Cluster) {
	t.Helper()
	eventually(t, func() error {
		o, err := admin.Admin{Dialer: resp.Dialer(c.Login)}.Overview(t.Context(), c.Addrs()[0])
		if err != nil {
			return err
		}
		for _, g := range o.Groups {
			if g.Leader != g.Preferred {
				return fmt.Errorf("group %d is led by node %d, not %d", g.ID, g.Leader, g.Preferred)
			}
			// A change of leader is not over until then: a new one counts on nobody that it has not heard.
			if len(g.Lacks) > 0 {
				return fmt.Errorf("the leader of group %d does not count on nodes %v yet", g.ID, g.Lacks)
			}
		}
		return nil
	})
}

// requireTool skips the test if an outside program is missing, except in CI, where it fails.
func requireTool(t *testing.T, name string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		missing(t, err)
	}
}

func missing(t *testing.T, err error) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(err)
	}
	t.Skip(err)
}
