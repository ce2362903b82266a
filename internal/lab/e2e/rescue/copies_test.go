package rescue

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestTwoCopiesAndOneNewNodeAreEnough(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: groups, MustBeNamed: true})
	survivors, lost := c.Nodes[:2], slices.Clone(c.Nodes[2:])
	e2e.SetEverywhere(t, c, patience, "sold")
	awaitCopied(t, c, survivors[0])
	c.Each((*lab.Node).Kill)
	for _, n := range survivors {
		dir := filepath.Join(t.TempDir(), "copy")
		e2e.NoError(t, os.CopyFS(dir, os.DirFS(n.Dir)))
		e2e.SetFlag(n, "--dir", dir)
		e2e.NoError(t, n.Start())
		e2e.AwaitLog(t, &n.Process, "this directory is a copy")
	}
	destroy(t, survivors[0], lost...)
	added, err := c.AddAs(t.Context(), "")
	e2e.NoError(t, err)
	url := c.URL(survivors[0].Addr)
	awaitPlan(t, c, url, added.Addr+", joins")
	run(t, c, "recover", url, "--accept-loss")
	if e2e.ReadEverywhere(t, c, patience, "sold") > 0 {
		t.Fatal("some reads were not served")
	}
	e2e.SetEverywhere(t, c, patience, "later")
	e2e.AwaitStatus(t, survivors[0], e2e.SettledOn(3))
}
