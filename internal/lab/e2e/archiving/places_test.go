package archiving

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

// B3037. The nodes that are refused lead group 0 and other groups, so they have pieces, bases and manifests to write, and a history to prune.
func TestOneNodeThatCanWriteKeepsTheArchiveGoing(t *testing.T) {
	t.Parallel()
	s3 := placetest.StartS3(t)
	public, secretFile := placetest.NewKeys(t)
	var only atomic.Value // If it is not empty, the bucket refuses every other node.
	only.Store("")
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 3, Prepare: func(n *lab.Node) {
		n.Env = append(n.Env, s3.Behind(t, func(w http.ResponseWriter, r *http.Request, service http.Handler) {
			if name := only.Load(); name == "" || name == n.Name {
				service.ServeHTTP(w, r)
			} else {
				placetest.Refuse(w, r, http.StatusForbidden, "AccessDenied")
			}
		}).Environment()...)
	}})
	bucket := s3.Open(t, "archive")
	set(t, c, "archive-key", "none")
	set(t, c, "archive", bucket.String())
	awaitArchived(t, c)
	e2e.AwaitPreferredLeaders(t, c)
	able := c.Nodes[0]
	if able == leaderOfTheMap(t, c) {
		able = c.Nodes[1]
	}
	only.Store(able.Name)
	e2e.WhileSelling(t, c, func() {
		e2e.AwaitStatus(t, able, func(s *admin.Status) bool { return strings.Contains(s.Archive.String(), "AccessDenied") })
		awaitArchived(t, c)
	})
	expectUnbroken(t, bucket, place.SecretKeys{})

	e2e.Refuses(t, c, "AccessDenied", "config", able.Addr, "archive-key", public)
	tappet(t, c, "config", "--accept-loss", able.Addr, "archive-key", public)
	awaitHistories(t, bucket, 2)
	awaitArchived(t, c)
	keys, err := place.ReadSecretKeys(secretFile)
	e2e.NoError(t, err)
	expectUnbroken(t, bucket, keys)
	set(t, c, "archive-keep", "1s")
	awaitHistories(t, bucket, 1)

	only.Store("")
	e2e.AwaitStatus(t, able, func(s *admin.Status) bool { return s.Archive.Trouble == "" })
}

// B3034.
func TestTheLabelIsKeptYoungAndCanBePutBack(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 1})
	label, longAgo := filepath.Join(string(dir), archive.LabelName), time.Now().AddDate(-1, 0, 0)
	e2e.NoError(t, os.Remove(label))
	e2e.AskLeader(t, c, "SET", "original", "1")
	set(t, c, "archive", string(dir))
	awaitArchived(t, c)
	awaitHistories(t, dir, 1)
	expectUnbroken(t, dir, place.SecretKeys{})

	e2e.NoError(t, os.Chtimes(label, longAgo, longAgo))
	set(t, c, "archive-key", "none") // A new history has a new folder.
	awaitHistories(t, dir, 2)
	if info, err := os.Stat(label); err != nil || info.ModTime().Before(longAgo.Add(time.Hour)) {
		t.Errorf("the label has not been written again with the new folder: %v", err)
	}

	c.Nodes[0].Stop()
	e2e.NoError(t, os.Remove(label))
	other := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	e2e.Refuses(t, other, "has lost its label", "config", other.Nodes[0].Addr, "archive", string(dir))
}

// B3036.
func TestAnArchiveThatLacksWritesIsEndedOnlyByForce(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 1})
	addr, label := c.Nodes[0].Addr, filepath.Join(string(dir), archive.LabelName)
	putBack := e2e.Hide(t, label)
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return s.Archive.Trouble != "" })
	e2e.AskLeader(t, c, "SET", "original", "1")
	e2e.Refuses(t, c, "lacks the latest writes", "config", addr, "archive", "off")
	putBack()
	awaitArchived(t, c)
	expectLatest(t, dir, "original")

	e2e.Hide(t, label)
	if got := tappet(t, c, "config", "--accept-loss", addr, "archive", "off"); got != "off" {
		t.Errorf("the archive is %q", got)
	}
}

// B3064.
func TestAnArchiveThatLosesAManifestBeginsAgain(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 1})
	histories, err := catalogOf(t, dir).Histories()
	e2e.NoError(t, err)
	awaitArchived(t, c)
	e2e.NoError(t, dir.Delete(t.Context(), histories[0].Manifest(1)))
	e2e.AskLeader(t, c, "SET", "original", "1")
	awaitHistories(t, dir, 2)
	awaitArchived(t, c)
	expectLatest(t, dir, "original")
}

// B3068. The sealer can neither go on from that manifest, nor read in it who wrote last.
func TestADamagedLastManifestDoesNotStopTheArchive(t *testing.T) {
	t.Parallel()
	c, dir := startArchived(t, lab.Config{Nodes: 1, Groups: 1})
	c.Nodes[0].Stop()
	catalog := catalogOf(t, dir)
	histories, err := catalog.Histories()
	e2e.NoError(t, err)
	end, err := catalog.End(histories[0])
	e2e.NoError(t, err)
	e2e.NoError(t, dir.Put(t.Context(), histories[0].Manifest(end), strings.NewReader("")))
	e2e.Restart(t, c)
	awaitHistories(t, dir, 2)
	awaitArchived(t, c)
	expectUnbroken(t, dir, place.SecretKeys{})
}
