package cluster

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/cluster/view"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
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
	m.setAlarm(alarm)
	defer alarm.Close()
	defer m.setAlarm(nil)
	watcher := view.NewWatcher(m.View())
	for ; ctx.Err() == nil; alarm.Wait(view.LookEvery) {
		v, claims := watcher.Look(m.gossip.News(), m.store.Status().Groups, time.Since(m.opened))
		if last := m.view.Swap(v); last.Map != v.Map {
			offer(m.newMap, struct{}{})
		}
		m.gossip.Report(claims)
	}
	return nil
}

// liveLeads is the lead of each group, with no leader, load or condition where the claimant is down.
func liveLeads(heard *news.News, v *placement.View) []news.Lead {
	leads := heard.Leads()
	for g, l := range leads {
		if v.Peer(l.Node).Down {
			leads[g].Node, leads[g].Load, leads[g].Condition = 0, 0, group.Condition{}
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

func (m *Member) setAlarm(alarm *poll.Poller) {
	m.alarmMu.Lock()
	defer m.alarmMu.Unlock()
	m.alarm = alarm
}

// LookNow has the view brought up to date with the store's status, and does not wait for that.
func (m *Member) LookNow() {
	m.alarmMu.Lock()
	defer m.alarmMu.Unlock()
	if m.alarm != nil {
		m.alarm.Wake()
	}
}
