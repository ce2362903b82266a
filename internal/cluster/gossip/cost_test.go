package gossip

import (
	"flag"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

var size = flag.Int("nodes", 60, "how many nodes TestGroupsThatKeepFallingBehindMakeLittleGossip has")

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func claiming(id placement.NodeID, term uint64, spare int) *[]news.Claim {
	claim := news.Claim{Group: placement.GroupID(id), Term: term}
	claim.Commits, claim.Spare = true, spare
	return &[]news.Claim{claim}
}

// Where CPU is short, every group's margin keeps changing. Were each change told at once, gossip would take what CPU is left.
func TestGroupsThatKeepFallingBehindMakeLittleGossip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 4
		cpu, w := cpuTime(), newWorld(t, *size)
		w.after(3*time.Second, "all are up", up(*size))
		t.Logf("to form, each node took %v and sent %d kB", (cpuTime()-cpu)/time.Duration(*size), w.bytes.Load()/int64(*size)/1000)

		dice := rand.New(rand.NewPCG(1, 2))
		flap := func() {
			for range 10 * seconds {
				for id := range placement.NodeID(*size) {
					w.nodes[id+1].claims.Store(claiming(id, 1, dice.IntN(2)))
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		reports := func() (all uint64) {
			for id, l := range w.nodes {
				all += l.News().Reports[id].Seq
			}
			return all
		}
		flap() // to use up the bursts
		before := reports()
		w.bytes.Store(0)
		cpu = cpuTime()
		flap()
		perSecond := (reports() - before) / seconds
		t.Logf("in each second of %d reports, each node took %v and sent %d kB", perSecond, (cpuTime()-cpu)/time.Duration(*size*seconds), w.bytes.Load()/int64(*size*seconds)/1000)
		if perSecond > 250 {
			t.Errorf("%d reports a second", perSecond)
		}

		w.nodes[7].claims.Store(claiming(6, 2, 0))
		w.after(2*time.Second, "there is a new leader", func(_ placement.NodeID, heard *news.News) bool { return heard.Leads()[6].Term == 2 })
		for id := range placement.NodeID(*size) {
			w.nodes[id+1].claims.Store(claiming(id, 2, 2))
		}
		w.after(2*time.Second, "all have nodes to spare", func(_ placement.NodeID, heard *news.News) bool { return heard.Leads()[6].Spare == 2 })
		w.nodes[7].claims.Store(claiming(6, 2, 1))
		w.after(2*time.Second, "a group has lost a spare", func(_ placement.NodeID, heard *news.News) bool { return heard.Leads()[6].Spare == 1 })
	})
}
