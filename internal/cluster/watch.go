package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/view"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/gossip/news"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/poll"
)

// View returns what the node knows of the cluster, or nil before it belongs to
// one. The pointer stays the same for as long as the content does.
func (m *Member) View() *placement.View { return m.view.Load() }

// watch tells the cluster what this node leads, and keeps the view fresh.
func (m *Member) watch(ctx context.Context) error {
	alarm, err := poll.New(0) // this is too frequent for one of Go's timers
	if err != nil {
		return err
	}
	defer alarm.Close()
	watcher := view.NewWatcher(m.View())
	for ; ctx.Err() == nil; alarm.Wait(view.LookEvery, nil) {
		v, claims := watcher.Look(m.gossip.News(), m.store.Status().Groups, time.Since(m.opened))
		if last := m.view.Swap(v); last.Map != v.Map {
			offer(m.newMap, struct{}{})
		}
		m.gossip.Report(claims)
	}
	return nil
}

// liveLeads is the lead of each group, with no leader and no load where the claimant is down.
func liveLeads(heard *news.News, v *placement.View) []news.Lead {
	leads := heard.Leads()
	for g, l := range leads {
		if v.Peer(l.Node).Down {
			leads[g].Node, leads[g].Load = 0, 0
		}
	}
	return leads
}

// Load is the whole cluster's, in operations a second, as far as the node has heard.
func (m *Member) Load() (load int) {
	if v := m.View(); v != nil {
		for _, l := range liveLeads(m.gossip.News(), v)[placement.Meta+1:] {
			load += l.Load
		}
	}
	return load
}

// Ready returns nil if each of the node's groups has a leader that serves, and
// counts this node's vote. Otherwise it says what is missing. While all nodes
// are ready, any one of them can be stopped.
func (m *Member) Ready() error {
	if err := m.started(); err != nil {
		return err
	}
	latest, self := m.gossip.News(), m.admission.Self
	heard := latest.Leads()
	held := map[placement.GroupID]group.Status{}
	for _, r := range m.store.Status().Groups {
		held[r.Group] = r
	}
	for id, g := range latest.Map.Groups {
		r := held[placement.GroupID(id)]
		switch {
		case !g.Has(self) || g.Moving():
		case r.Waiting != "":
			return fmt.Errorf("group %d waits %s", id, r.Waiting)
		case !r.Voting || r.Leader == 0 || r.Leader != heard[id].Node:
			return fmt.Errorf("group %d has no leader", id)
		case r.Changing:
			return fmt.Errorf("group %d is changing its voters", id)
		}
	}
	for _, r := range held {
		if r.Restoring {
			return errors.New("the cluster is being restored, and serves once 'tappet restore' has finished")
		}
	}
	return nil
}
