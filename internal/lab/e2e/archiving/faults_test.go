package archiving

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

func startArchived(t *testing.T, config lab.Config) (*lab.Cluster, place.Directory) {
	dir := filepath.Join(t.TempDir(), "archive")
	c := e2e.StartCluster(t, config)
	set(t, c, "archive", dir)
	awaitArchived(t, c)
	return c, place.Directory(dir)
}

func leaderOfTheMap(t *testing.T, c *lab.Cluster) *lab.Node {
	s := e2e.AwaitStatus(t, c.Nodes[0], (*admin.Status).Serves)
	leader := s.Nodes[slices.IndexFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.ID == s.Groups[placement.Meta].Leader })]
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n *lab.Node) bool { return n.Addr == leader.Client })]
}

func TestRestartsAndASplitLoseNoCut(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Groups: 5})
	e2e.WhileSelling(t, c, func() {
		for _, end := range []func(*lab.Node){(*lab.Node).Kill, (*lab.Node).Stop} {
			leader := leaderOfTheMap(t, c)
			end(leader)
			e2e.NoError(t, leader.Start())
			awaitArchived(t, c)
		}
		tappet(t, c, "split", c.Nodes[0].Addr, "--groups", "8")
	})
	awaitArchived(t, c)
	if last := expectUnbroken(t, dir, place.SecretKeys{}); len(last.Groups) != 8 {
		t.Errorf("the last cut is %+v", last)
	}
}

// These writes are far more than the log that their group would otherwise keep.
func TestLargeWritesToASmallGroupLoseNoCut(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 3})
	for i := range 16 {
		e2e.AskLeader(t, c, "SET", "poster", strings.Repeat(strconv.Itoa(i%10), 1<<20))
	}
	awaitArchived(t, c)
	expectUnbroken(t, dir, place.SecretKeys{})
}

func TestAClusterThatIsFullGoesOnArchiving(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Flags: []string{"--memory-bytes", strconv.Itoa(16 << 20)}})
	for i, err := 0, error(nil); err == nil || !strings.HasPrefix(err.Error(), "OOM"); i++ {
		if _, err = e2e.AskNode(t, c.Nodes[0].Addr, "SET", strconv.Itoa(i), strings.Repeat("x", 512<<10)); i == 1000 {
			t.Fatalf("the node is not full: %v", err)
		}
	}
	dir := filepath.Join(t.TempDir(), "archive")
	set(t, c, "archive", dir)
	awaitArchived(t, c)
	awaitArchived(t, c)
	expectUnbroken(t, place.Directory(dir), place.SecretKeys{})
}

func TestMarksGoRoundABrokenLink(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Groups: 5, Prepare: e2e.WithFaults})
	e2e.AwaitPreferredLeaders(t, c)
	leader := leaderOfTheMap(t, c)
	other := c.Nodes[(slices.Index(c.Nodes, leader)+1)%len(c.Nodes)]
	e2e.Cut(t, []*lab.Node{leader}, []*lab.Node{other})
	for range 3 {
		awaitArchived(t, c)
	}
	expectUnbroken(t, dir, place.SecretKeys{})
}

// A directory whose file system has gone takes writes all the same.
func TestAPlaceThatIsGoneStopsNothing(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Groups: 4})
	e2e.WhileSelling(t, c, func() {
		putBack := e2e.Hide(t, filepath.Join(string(dir), "tappet-archive.json"))
		e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return strings.Contains(s.Archive.String(), "label is not there") })
		tappet(t, c, "split", c.Nodes[0].Addr, "--groups", "6")
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
		tappet(t, c, "node", "remove", c.Nodes[0].Addr, c.Nodes[4].Name)
		<-c.Nodes[4].Ended()
		c.Nodes[4].Forgive()
		putBack()
	})
	awaitArchived(t, c)
	expectUnbroken(t, dir, place.SecretKeys{})
}

func TestABucketThatHangsLosesNoCut(t *testing.T) {
	t.Parallel()
	s3 := placetest.StartS3(t)
	public, secretFile := placetest.NewKeys(t)
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 3, Prepare: func(n *lab.Node) { n.Env = append(n.Env, s3.Environment()...) }})
	set(t, c, "archive-key", public)
	set(t, c, "archive", "s3://"+placetest.Bucket+"/archive")
	e2e.WhileSelling(t, c, func() {
		awaitArchived(t, c)
		e2e.NoError(t, s3.Process.Signal(syscall.SIGSTOP))
		e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return s.Archive.Trouble != "" })
		e2e.NoError(t, s3.Process.Signal(syscall.SIGCONT))
		awaitArchived(t, c)
	})
	keys, err := place.ReadSecretKeys(secretFile)
	e2e.NoError(t, err)
	bucket := s3.Open(t, "archive")
	expectUnbroken(t, bucket, keys)
	objects, err := bucket.List(t.Context(), "history")
	e2e.NoError(t, err)
	for _, o := range objects {
		if stored, err := place.Read(t.Context(), bucket, o.Name); strings.Contains(o.Name, "/data/") && !strings.HasPrefix(string(stored), "age-encryption") {
			t.Errorf("%s is not encrypted: %v", o.Name, err)
		}
	}
}

func TestANewHistoryBeginsWheneverTheOldCannotGoOn(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Groups: 3})
	expectHistories := func(n int) {
		t.Helper()
		awaitHistories(t, dir, n)
		awaitArchived(t, c)
		expectUnbroken(t, dir, place.SecretKeys{})
	}
	e2e.PlantKeys(t, c)
	set(t, c, "archive", string(dir))
	expectHistories(1)
	set(t, c, "archive", "off")
	set(t, c, "archive", string(dir))
	expectHistories(2)

	for _, n := range c.Nodes[2:] {
		e2e.NoError(t, n.Wipe())
		n.Forgive()
	}
	_, err := c.Add(t.Context())
	e2e.NoError(t, err)
	e2e.Eventually(t, func() error {
		_, err := c.Tappet(t.Context(), "recover", c.Nodes[0].Addr, "--accept-loss")
		return err
	})
	expectHistories(3)
	set(t, c, "archive-keep", "1s")
	expectHistories(1)

	e2e.NoError(t, os.Rename(string(dir), string(dir)+".old"))
	set(t, c, "archive", string(dir))
	expectHistories(1)
}
