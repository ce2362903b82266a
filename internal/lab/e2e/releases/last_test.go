package releases

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

const lastRelease = "cba22a2e" // 1.2.0

func TestAClusterOfTheLastReleaseIsUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	nothing := func(*lab.Cluster) {}
	upgradeAndStepBack(t, buildRelease(t, lastRelease), e2e.Binary, format.Third, format.Fourth, nothing, nothing)
}

func TestTheLastReleasesFunctionsAndArchiveOutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	const groups = 6
	last, archive := buildRelease(t, lastRelease), t.TempDir()
	c := e2e.StartCluster(t, lab.Config{Binary: last, Nodes: 3, Groups: groups})
	o := operator{t, c}
	o.says("", last, "config", c.URL(c.Nodes[0].Addr), "archive", archive)

	// A state is the version of a function, which is also the value of a key in every group.
	want := func(c *lab.Cluster, version int) {
		t.Helper()
		for _, key := range e2e.KeysOfGroups(groups) {
			if got := e2e.AskLeader(t, c, "FCALL", "version", "1", key).Text; got != fmt.Sprint(version, " ", version) {
				t.Fatalf("%s has the code and the value %q, and should have %d", key, got, version)
			}
		}
	}
	archivedAt := map[int]string{}
	deploy := func(version int, through *lab.Node) {
		t.Helper()
		source := fmt.Sprintf("#!lua name=lib\nredis.register_function('version', function(keys) return '%d ' .. redis.call('GET', keys[1]) end)", version)
		e2e.Eventually(t, func() error {
			_, err := e2e.AskNode(t, through.Addr, "FUNCTION", "LOAD", "REPLACE", source)
			return err
		})
		for _, key := range e2e.KeysOfGroups(groups) {
			e2e.AskLeader(t, c, "SET", key, fmt.Sprint(version))
		}
		want(c, version)
		for _, n := range c.Nodes {
			e2e.Eventually(t, func() error {
				listed, err := e2e.AskNode(t, n.Addr, "FUNCTION", "LIST", "WITHCODE")
				if err == nil && !strings.Contains(fmt.Sprint(listed), source) {
					t.Fatalf("%s lists %v", n.Name, listed)
				}
				return err
			})
		}
		archivedAt[version] = awaitCut(t, archive)
	}

	deploy(1, c.Nodes[0])
	o.roll(e2e.Binary, c.Nodes[0])
	e2e.AwaitPreferredLeaders(t, c)
	want(c, 1)
	deploy(2, c.Nodes[0])
	deploy(3, c.Nodes[1])
	o.roll(e2e.Binary, c.Nodes[1:]...)
	want(c, 3)
	o.says("from 12 to 13", e2e.Binary, o.finish()...)
	deploy(4, c.Nodes[0])

	for version, at := range archivedAt {
		fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
		if out, ok := o.run(e2e.Binary, "restore", "--at", at, fresh.Nodes[0].Addr, archive); !ok && !e2e.SaysLoose(out) {
			t.Fatal(out)
		}
		want(fresh, version)
	}
}

// awaitCut returns a time at which the archive has all that has been acknowledged. That time has passed by then.
func awaitCut(t *testing.T, archive string) (at string) {
	p, err := place.Open(archive)
	e2e.NoError(t, err)
	since := time.Now().Add(time.Second) // The cluster's agreed time is not exactly this process's.
	e2e.Eventually(t, func() error {
		a, err := replay.Open(t.Context(), p, place.SecretKeys{}, func(string) {})
		if err != nil {
			return err
		}
		cut, err := a.Latest(t.Context())
		if err == nil && !cut.Time.After(since) {
			return fmt.Errorf("the archive ends at %v", cut.Time)
		} else if err == nil {
			at = replay.FormatTime(cut.Until)
		}
		return err
	})
	return at
}
