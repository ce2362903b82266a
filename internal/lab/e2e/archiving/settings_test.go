package archiving

import (
	"path/filepath"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

func TestBadSettingsAreRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	s3 := placetest.StartS3(t)
	secret, _, err := place.NewKeys()
	e2e.NoError(t, err)
	_, taken := startArchived(t, lab.Config{Nodes: 1, Groups: 1})
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 3, Prepare: func(n *lab.Node) {
		if n.Env = append(n.Env, s3.Environment()...); n.Name == "n3" {
			n.Env = append(n.Env, "AWS_SECRET_ACCESS_KEY=wrong")
		}
	}})
	bucket := "s3://" + placetest.Bucket + "/archive"
	refuses := func(why, name, value string) {
		t.Helper()
		e2e.Refuses(t, c, why, "config", c.Nodes[0].Addr, name, value)
	}
	refuses("absolute path", "archive", "on")
	refuses("another machine", "archive", "host:/archive")
	refuses("not a directory", "archive", filepath.Join(e2e.Binary, "archive"))
	refuses("another cluster", "archive", string(taken))
	refuses("needs the setting archive-key", "archive", bucket)
	refuses("age public key", "archive-key", "age1wrong")
	refuses("that is a secret key", "archive-key", secret)
	refuses("at least 1s", "archive-keep", "1.5d")
	set(t, c, "archive-key", "none")
	refuses("n1 cannot keep the archive", "archive", "s3://no-such-bucket/archive")
	refuses("n3 cannot keep the archive", "archive", bucket)
	if got := tappet(t, c, "config", c.Nodes[0].Addr, "archive"); got != "off" {
		t.Errorf("the archive is %q", got)
	}
}

// B1954.
func TestAnArchiveDoesNotHideABackup(t *testing.T) {
	t.Parallel()
	c, dir := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), filepath.Join(t.TempDir(), "backup")
	tappet(t, c, "backup", c.Nodes[0].Addr, dir)
	e2e.Refuses(t, c, "holds a backup", "config", c.Nodes[0].Addr, "archive", dir)
	tappet(t, c, "restore", "--verify", dir)
}

func TestTurningTheArchiveOffKeepsItsLastSecond(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 3, Groups: 2})
	e2e.AskLeader(t, c, "SET", "original", "1")
	set(t, c, "archive", "off")
	expectLatest(t, dir, "original")
}
