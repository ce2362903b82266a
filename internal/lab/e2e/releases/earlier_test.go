package releases

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestClustersOfEarlierReleasesAreUpgraded(t *testing.T) {
	t.Parallel()
	release10, release11 := buildRelease(t, "0d1a02ad"), buildRelease(t, "79d05b27")

	t.Run("from 1.1 under load", func(t *testing.T) {
		nothing := func(*lab.Cluster) {}
		upgradeAndStepBack(t, release11, e2e.Binary, format.Second, format.Spoken.Newest, nothing, nothing)
	})

	t.Run("from 1.0 through 1.1", func(t *testing.T) {
		c := e2e.StartCluster(t, lab.Config{Binary: release10, Nodes: 3, Groups: 3})
		o, first, intact := operator{t, c}, c.Nodes[0], e2e.PlantKeys(t, c)
		tryTooEarly := func(says, goesBackTo string) {
			first.Stop()
			untouched := noteFiles(t, first.Dir)
			o.launch(e2e.Binary, first)
			o.waitsBecause(says, first)
			intact()
			first.Stop()
			untouched()
			o.start(goesBackTo, first)
		}
		tryTooEarly("runs release 1.0", release10)
		o.refuses("use the release that its nodes run", e2e.Binary, "backup", c.URL(first.Addr), t.TempDir())
		o.roll(release11, c.Nodes...)
		tryTooEarly("is still at format level 10", release11)
		o.says("from 10 to 11", release11, o.finish()...)
		o.roll(e2e.Binary, c.Nodes...)
		o.says("from 11 to 13", e2e.Binary, o.finish()...)
		intact()
	})

	t.Run("from 1.0 by a stop", func(t *testing.T) {
		c := e2e.StartCluster(t, lab.Config{Binary: release10, Nodes: 3, Groups: 3})
		o, intact := operator{t, c}, e2e.PlantKeys(t, c)
		c.Each((*lab.Node).Kill)
		most, last := c.Nodes[:2], c.Nodes[2]
		untouched := noteFiles(t, most[0].Dir)

		// The last machine has been overlooked.
		o.launch(e2e.Binary, most...)
		o.waitsBecause("with this build too: "+last.Name, most[0])
		o.launch(release10, last)
		o.waitsBecause("runs release 1.0", most[0])
		untouched()

		last.Stop()
		o.launch(e2e.Binary, last)
		e2e.NoError(t, c.WaitServing(t.Context()))
		intact()

		last.Stop()
		o.refuses("needs another version of Tappet", release10, last.Argv[1:]...)
		o.start(release11, last)
		o.roll(release11, most...)
		o.says("already at format level 11", release11, o.finish()...)
		intact()
	})
}

// waitsBecause returns once the node gives that reason for not being ready.
func (o operator) waitsBecause(reason string, n *lab.Node) {
	o.Helper()
	e2e.Eventually(o.T, func() error {
		if err := n.Ready(o.Context()); err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("%s does not say %q, but: %v", n.Name, reason, err)
		}
		return nil
	})
}
