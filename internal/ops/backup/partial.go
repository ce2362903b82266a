package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file decides which groups a partial backup leaves out.

// stoppedAfter outlasts the 5 s in which a group that has a majority serves again.
const stoppedAfter = 8 * time.Second

// recheck returns the data groups. One that is said not to commit gets time to show that it does, since it may be holding an election,
// or the node that said so may be cut off. Another node's word may be stale too, so the group must also answer a read.
func (l *leaders) recheck(ctx context.Context) []cluster.GroupOverview {
	groups := slices.Clone(l.Groups[1:])
	missed := func(g cluster.GroupOverview) bool { return !g.Commits && g.Needed() }
	for start := time.Now(); slices.ContainsFunc(groups, missed); {
		last := time.Since(start) > stoppedAfter
		answers := l.askAround(ctx)
		var reads errgroup.Group
		reads.SetLimit(cutsAtOnce)
		for i, g := range groups {
			if o := bestInformed(answers, g.ID); !g.Commits && o != nil && o.Groups[g.ID].Commits {
				l.believe(o)
				reads.Go(func() error { groups[i].Commits = l.answers(ctx, leaderIn(o, g.ID), o.Cluster, g.ID); return nil })
			}
		}
		if _ = reads.Wait(); last || !pause.For(ctx, retryEvery) {
			break
		}
	}
	return groups
}

func (l *leaders) answers(ctx context.Context, leader, clusterID string, group placement.GroupID) bool {
	ctx, cancel := context.WithTimeout(ctx, askMax)
	defer cancel()
	var c chunk
	return l.Call(ctx, leader, "backup", chunkRequest{Cluster: clusterID, Group: group, Step: crossedStep}, &c) == nil
}

// stoppedIn returns the groups that a partial backup leaves out, and describes those that have slots. If any has, it leaves out
// the emptied ones too: a file may name one of them as a taker, although its slots have since gone to a group that has stopped.
func stoppedIn(groups []cluster.GroupOverview) (stopped []placement.GroupID, lacks []string) {
	for _, g := range groups {
		if g.Commits {
			continue
		}
		if stopped = append(stopped, g.ID); g.Needed() {
			lacks = append(lacks, fmt.Sprintf("%d (slots %s)", g.ID, g.Slots))
		}
	}
	if len(lacks) == 0 {
		return nil, nil
	}
	return stopped, lacks
}

// abridge keeps a list within what a manifest may hold.
func abridge(items []string) string {
	list := strings.Join(items, ", ")
	if len(list) > manifestBytesMax/4 {
		return list[:manifestBytesMax/4] + " and more"
	}
	return list
}
