package gossip

import (
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
)

// Passing news on and summing it up both take work in proportion to the cluster, so the pauses between them grow with it too.
// They grow further at a node that is short of CPU. Otherwise gossip would crowd out its Raft, whose elections would make more news.
const (
	pausePerNode = 250 * time.Microsecond
	// A node that usually wakes this late takes twice the pause, and so on up to slowdownMax times.
	lateStep    = 10 * time.Millisecond
	slowdownMax = 8
)

// noteLateness takes in how late a timer has ended.
func (g *Gossip) noteLateness(late time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lateness = (3*g.lateness + min(late, slowdownMax*lateStep)) / 4
}

// slowdown is 1 at a node that has time to spare.
func (g *Gossip) slowdown() int { return 1 + int(g.lateness/lateStep) }

func (g *Gossip) pause() time.Duration {
	return time.Duration(len(g.board.Map().Nodes)*g.slowdown()) * pausePerNode
}

// RecentNews is News for those who ask again and again. It may be one pause old.
func (g *Gossip) RecentNews() *news.News {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.recentAt) >= g.pause() {
		g.recent, g.recentAt = g.latestNews(), time.Now()
	}
	return g.recent
}
