package disks

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// A founder's old disk starts while the cluster that it grew into is stopped. It waits for an operator.
// If one is wrong to vouch, it serves its past, and must stop for good once they are back, without passing its log for theirs (B2).
func TestAFoundersOldDiskThatReachesNobody(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
	founder, backup := c.Nodes[0], t.TempDir()
	e2e.SetEverywhere(t, c, time.Minute, "free")
	founder.Kill()
	e2e.NoError(t, errors.Join(os.CopyFS(backup, os.DirFS(founder.Dir)), founder.Start(), c.WaitServing(t.Context())))
	for range 2 {
		_, err := c.Add(t.Context())
		e2e.NoError(t, err)
	}
	e2e.AwaitStatus(t, founder, e2e.SettledOn(3))
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	c.Each((*lab.Node).Kill)

	e2e.SetFlag(founder, "--join", founder.Peer)
	e2e.NoError(t, errors.Join(founder.Wipe(), os.CopyFS(founder.Dir, os.DirFS(backup)), founder.Reboot(), founder.Start()))
	e2e.AwaitLog(t, &founder.Process, "cannot show that this disk was not rolled back") // which it says after 5 s
	if unanswered := e2e.ReadEverywhere(t, c, time.Second, "sold"); unanswered == 0 {
		t.Error("the old founder serves")
	}

	e2e.Vouch(t, c, founder)
	e2e.SetEverywhere(t, c, time.Minute, "sold again")

	e2e.NoError(t, errors.Join(c.Nodes[1].Start(), c.Nodes[2].Start()))
	e2e.AwaitLog(t, &founder.Process, "has served alone while the cluster went on without it")
	if unanswered := e2e.ReadEverywhere(t, c, time.Minute, "sold"); unanswered > 0 {
		t.Errorf("%d groups do not serve beside the founder", unanswered)
	}

	e2e.NoError(t, errors.Join(founder.Wipe(), founder.Start()))
	e2e.AwaitStatus(t, c.Nodes[1], e2e.SettledOn(3))
	e2e.AwaitLeadersBack(t, c)
	e2e.ReadEverywhere(t, c, time.Minute, "sold")
}

// The founder moves to another machine, admits a node, and goes back before any group has grown. Only the map shows that the disk is old.
func TestAnOldFounderMeetsANewcomerThatHasNothing(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"it saves the map", "it cannot save the map"} {
		t.Run(story, func(t *testing.T) { meetNewcomer(t, story) })
	}
}

func meetNewcomer(t *testing.T, story string) {
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	founder, elsewhere := c.Nodes[0], t.TempDir()
	e2e.AskLeader(t, c, "SET", "seat", "free")
	e2e.AwaitLog(t, &founder.Process, "changed the map")
	founder.Kill()
	home := slices.Clone(founder.Argv)
	e2e.SetFlag(founder, "--dir", elsewhere)
	e2e.SetFlag(founder, "--witness-dir", t.TempDir()+"/witness")
	e2e.NoError(t, errors.Join(os.CopyFS(elsewhere, os.DirFS(founder.Dir)), founder.Start()))
	e2e.Vouch(t, c, founder)
	e2e.NoError(t, c.WaitServing(t.Context()))
	e2e.AskLeader(t, c, "SET", "seat", "sold")
	newcomer, err := c.Add(t.Context())
	e2e.NoError(t, err)
	e2e.AwaitLog(t, &newcomer.Process, "member of a cluster")
	founder.Kill()

	founder.Argv = home
	if story == "it cannot save the map" {
		e2e.NoError(t, os.MkdirAll(founder.Dir+"/member.tmp/in the way", 0o700))
	}
	e2e.NoError(t, founder.Start())
	e2e.AwaitLog(t, &founder.Process, "this disk is from before its cluster grew")
	time.Sleep(3 * time.Second) // longer than it listens
	if v, err := e2e.AskNode(t, founder.Addr, "GET", "seat"); err == nil {
		t.Errorf("the old founder says %q", v.Text)
	}
}
