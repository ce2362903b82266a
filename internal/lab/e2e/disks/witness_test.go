package disks

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// One volume of three goes back, with the witness that is on it. The only other node that has the sale is down.
func TestAWitnessOnTheVolumeVouchesForNothing(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, Prepare: func(n *lab.Node) {
		e2e.SetFlag(n, "--witness-dir", filepath.Join(n.Dir, "witness"))
	}})
	n1, n2, n3, snapshot := c.Nodes[0], c.Nodes[1], c.Nodes[2], t.TempDir()
	e2e.AwaitLog(t, &n2.Process, "the witness could be rolled back together with the data")
	e2e.SetEverywhere(t, c, time.Minute, "free")
	n2.Stop()
	e2e.NoError(t, errors.Join(os.CopyFS(snapshot, os.DirFS(n2.Dir)), n2.Start(), c.WaitServing(t.Context())))
	n3.Stop()
	e2e.SetEverywhere(t, c, time.Minute, "sold")

	n1.Kill()
	e2e.NoError(t, errors.Join(n2.RollBack(snapshot), n2.Start(), n3.Start()))
	e2e.AwaitLog(t, &n2.Process, "to show that this disk was not rolled back") // which it says after 5 s
	e2e.ReadEverywhere(t, c, time.Second, "sold")
	e2e.NoError(t, n1.Start())
	requireAllSold(t, c)
}

// By default, systemd empties an ordinary user's part of /dev/shm at logout.
func TestADeletedWitnessIsMadeAgain(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
	n := c.Nodes[0]
	e2e.NoError(t, os.RemoveAll(n.WitnessDir))
	e2e.AwaitLog(t, &n.Process, "the witness was deleted")
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	n.Kill()
	e2e.Restart(t, c)

	e2e.NoError(t, os.RemoveAll(n.WitnessDir)) // just before a stop
	n.Stop()
	e2e.Restart(t, c)
	requireAllSold(t, c)
}
