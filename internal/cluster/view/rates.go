package view

import (
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A node measures all its groups over one window, so it reports new rates at most once in each. The window
// grows with the cluster, so that all nodes together report them at most 20 times a second.
const (
	rateWindowMin     = 2 * time.Second
	rateWindowPerNode = 50 * time.Millisecond
)

// Rates measures, for people to read, the operations a second of each group that a node leads.
// The load that places leaders will not do for that, because it ignores small changes on purpose.
type Rates struct {
	windowBegan time.Duration
	groups      map[placement.GroupID]*tally
}

// A tally counts a group's operations for as long as the node goes on leading it.
type tally struct {
	term  uint64
	since time.Duration
	ops   uint64 // at that time
	rate  news.Rate
}

// Measure takes in the node's replicas as they are now, in a cluster of so many nodes. It reports whether a window has ended.
func (r *Rates) Measure(replicas []group.Status, nodes int, now time.Duration) bool {
	if r.groups == nil {
		r.groups = map[placement.GroupID]*tally{}
	}
	windowEnds := now-r.windowBegan >= max(rateWindowMin, time.Duration(nodes)*rateWindowPerNode)
	if windowEnds {
		r.windowBegan = now
	}
	for _, replica := range replicas {
		switch t := r.groups[replica.Group]; {
		case !replica.Serving:
			delete(r.groups, replica.Group)
		case t == nil || t.term != replica.Term:
			r.groups[replica.Group] = &tally{term: replica.Term, since: now, ops: replica.Ops}
		case windowEnds:
			t.rate = news.Rate{Known: true, PerSecond: float32(float64(replica.Ops-t.ops) / (now - t.since).Seconds())}
			t.since, t.ops = now, replica.Ops
		}
	}
	return windowEnds
}

// Of returns a group's rate. It is not known until the first window in which the node led the group has ended.
func (r *Rates) Of(id placement.GroupID) news.Rate {
	if t := r.groups[id]; t != nil {
		return t.rate
	}
	return news.Rate{}
}
