package gossip

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestANodeThatIsShortOfCPUSaysLessAndSumsUpLessOften(t *testing.T) {
	nodes := make([]placement.Node, 1000)
	for i := range nodes {
		nodes[i].Name = fmt.Sprint(i)
	}
	m, err := placement.Found("c", nodes, 1)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		g, term := New(Config{Self: 1, Map: m}), uint64(0)
		for _, phase := range []struct {
			late               time.Duration
			summaries, reports int // in 40 s
		}{{0, 160, 40}, {time.Minute, 20, 5}, {time.Millisecond, 160, 40}} {
			play := func() (summaries, reports int) {
				seen, first := map[*news.News]bool{}, g.News().Reports[1].Seq
				for range 800 {
					time.Sleep(50 * time.Millisecond)
					term++
					g.noteLateness(phase.late)
					g.Report([]news.Claim{{Term: term}})
					g.mu.Lock()
					g.changed() // as for another node's report
					g.mu.Unlock()
					seen[g.RecentNews()] = true
				}
				return len(seen), int(g.News().Reports[1].Seq - first)
			}
			play() // The average settles, and any burst is spent.
			near := func(got, want int) bool { return want-1 <= got && got <= want+1 }
			if summaries, reports := play(); !near(summaries, phase.summaries) || !near(reports, phase.reports) {
				t.Errorf("it made %d summaries and %d reports, want %+v", summaries, reports, phase)
			}
		}
	})
}
