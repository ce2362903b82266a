package cluster

import (
	"context"
	"slices"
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

// HasLooked reports whether the view rests on what the node has heard. Until then it is a guess from the map, in which every node is up.
func (m *Member) HasLooked() bool { return m.looked.Load() }

// watch tells the cluster what this node leads, and keeps the view fresh.
func (m *Member) watch(ctx context.Context) error {
	var disk diskWatch
	alarm, err := poll.New(0) // this is too frequent for one of Go's timers
	if err != nil {
		return err
	}
	m.setAlarm(alarm)
	defer alarm.Close()
	defer m.setAlarm(nil)
	defer m.movers.ended.Wait()
	m.movers.ended.Go(func() { m.finishCatalogChanges(ctx) })
	watcher := view.NewWatcher(m.View())
	var rates view.Rates
	spares := true // as the store does from its start
	for ; ctx.Err() == nil; alarm.Wait(view.LookEvery) {
		status := m.store.Status()
		replicas, now := m.withController(status.Groups), time.Since(m.opened)
		v, claims := watcher.Look(m.gossip.RecentNews(), replicas, now)
		if last := m.View(); last != v {
			m.notePeers(last, v)
		}
		if last := m.view.Swap(v); last.Map != v.Map {
			offer(m.newMap, struct{}{})
		}
		m.looked.Store(true)
		if rates.Measure(replicas, len(v.Map.Nodes), now) { // So they ride in the report that has the new rates.
			m.gossip.SetHotTags(m.ownHotTags())
		}
		for i, claim := range claims {
			claims[i].Rate = rates.Of(claim.Group)
			_, claims[i].TakerFull = m.movers.noRoom.Load(claim.Group)
			claims[i].BackupRuns = now < time.Duration(m.backupUntil.Load())
		}
		m.gossip.SetRoom(status.Memory, disk.takesNoGroup(status, now))
		m.gossip.Report(claims)
		m.outage.count(now, m.Conditions)
		m.startMovers(ctx, v)
		retired := func(r group.Status) bool { return !v.Map.Lives(r.Group) }
		if needed := !slices.ContainsFunc(replicas, retired) || !m.allSlotsLive(); needed != spares {
			spares = needed
			m.store.SpareRetired(spares)
		}
	}
	return nil
}

// allSlotsLive reports whether every slot's group commits and is open. What is left of a retired group is then the last copy of nothing.
func (m *Member) allSlotsLive() bool {
	v := m.lookout()
	return !slices.ContainsFunc(v.Slots.Ranges(), func(r placement.SlotRange) bool { return !v.leads[r.Group].Commits || v.leads[r.Group].Restoring })
}

// liveLeads clears the leader, the rate and the condition of each group where the claimant is down.
func liveLeads(leads []news.Lead, v *placement.View) []news.Lead {
	leads = leads[:len(v.Map.Groups)] // The news may be of a later map, with more groups.
	for g, l := range leads {
		if v.Peer(l.Node).Down {
			leads[g].Node, leads[g].Rate, leads[g].Condition = 0, news.Rate{}, group.Condition{}
		}
	}
	return leads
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

// NoteBackup has the node say, for a while, that a backup runs. That outlasts a backup's wait for a leader.
func (m *Member) NoteBackup() { m.backupUntil.Store(int64(time.Since(m.opened) + 30*time.Second)) }
