package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/gossip"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/poll"
)

const (
	watchEvery = 100 * time.Millisecond
	// A group's load is measured over loadWindow, and told to the cluster only
	// when it has changed by both of these, so steady traffic makes no gossip.
	loadWindow        = 5 * time.Second
	loadChangePercent = 15
	loadChangeMin     = 100 // operations a second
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
	var news *gossip.News
	var heard []lead
	var leaders []placement.NodeID // as the local replicas saw them
	meters := map[placement.GroupID]*meter{}
	for ; ctx.Err() == nil; alarm.Wait(watchEvery, nil) {
		replicas := m.store.Status().Groups
		seen := make([]placement.NodeID, len(replicas))
		for i, r := range replicas {
			seen[i] = r.Leader
		}
		// Work that grows with the cluster is done only when there is news.
		if latest := m.gossip.News(); latest != news || !slices.Equal(seen, leaders) {
			news, heard, leaders = latest, leadsIn(latest), seen
			if last := m.view.Swap(nextView(m.View(), news, heard, replicas)); last.Map != news.Map {
				offer(m.newMap, struct{}{})
			}
		}
		m.gossip.Report(claims(replicas, meters, heard))
	}
	return nil
}

// A lead is the best claim to a group; the zero value if there is none.
type lead struct {
	node placement.NodeID
	gossip.Claim
}

// leadsIn returns the lead of each group, by GroupID.
func leadsIn(news *gossip.News) []lead {
	leads := make([]lead, len(news.Map.Groups))
	for node, r := range news.Reports {
		for _, c := range r.Leads {
			if int(c.Group) < len(leads) && c.Term > leads[c.Group].Term {
				leads[c.Group] = lead{node, c}
			}
		}
	}
	return leads
}

// liveLeads is leadsIn, with no leader and no load where the claimant is down.
func liveLeads(news *gossip.News, v *placement.View) []lead {
	leads := leadsIn(news)
	for g, l := range leads {
		if v.Peer(l.node).Down {
			leads[g].node, leads[g].Load = 0, 0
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

// A meter measures the load of a group while this node leads it.
type meter struct {
	since time.Time
	ops   uint64
	load  int
}

func claims(replicas []group.Status, meters map[placement.GroupID]*meter, heard []lead) (claims []gossip.Claim) {
	for _, r := range replicas {
		if !r.Serving {
			delete(meters, r.Group)
			continue
		}
		m := meters[r.Group]
		if m == nil || r.Ops < m.ops {
			// Until there is a measurement, the last leader's will do.
			m = &meter{time.Now(), r.Ops, heard[r.Group].Load}
			meters[r.Group] = m
		} else if elapsed := time.Since(m.since); elapsed >= loadWindow {
			load := int(float64(r.Ops-m.ops) / elapsed.Seconds())
			if change := max(load-m.load, m.load-load); change > max(loadChangeMin, m.load*loadChangePercent/100) {
				m.load = load
			}
			m.since, m.ops = time.Now(), r.Ops
		}
		claims = append(claims, gossip.Claim{Group: r.Group, Term: r.Term, Sighting: placement.Sighting{Arrived: r.Arrived, Load: m.load}})
	}
	return claims
}

// nextView returns the view that follows from the news, which may be last.
func nextView(last *placement.View, news *gossip.News, heard []lead, replicas []group.Status) *placement.View {
	v := &placement.View{
		Map: news.Map, Self: last.Self,
		Leaders: slices.Clone(last.Leaders), Peers: make([]placement.Presence, len(news.Map.Nodes)),
	}
	for i, n := range v.Map.Nodes {
		v.Peers[i] = placement.Presence{Addrs: news.Addrs(n.ID), Down: !news.Up[n.ID] || n.State == placement.Removed}
	}
	for g, l := range heard {
		if l.node != 0 {
			v.Leaders[g] = l.node
		}
	}
	for _, r := range replicas {
		if r.Leader != 0 && r.Term >= heard[r.Group].Term {
			v.Leaders[r.Group] = r.Leader
		}
	}
	// In place of a leader that is down, any live member will do: it holds a
	// request through the election, and then redirects it. But without a majority
	// none of them can be elected. This may be the small side of a split, and if it
	// named only itself, clients would forget the side that serves.
	up := func(id placement.NodeID) bool { return !v.Peer(id).Down }
	for g, group := range v.Map.Groups {
		if leader := v.Leaders[g]; !up(leader) && (v.MajorityUp(group.Members) || !group.Has(leader)) {
			v.Leaders[g] = group.Leader
			if i := slices.IndexFunc(group.Members, up); i >= 0 && !up(group.Leader) {
				v.Leaders[g] = group.Members[i]
			}
		}
	}
	if v.Map == last.Map && slices.Equal(v.Leaders, last.Leaders) && slices.Equal(v.Peers, last.Peers) {
		return last
	}
	return v
}

// Ready returns nil if each of the node's groups has a leader that serves, and
// counts this node's vote. Otherwise it says what is missing. While all nodes
// are ready, any one of them can be stopped.
func (m *Member) Ready() error {
	if err := m.started(); err != nil {
		return err
	}
	news, self := m.gossip.News(), m.admission.Self
	heard := leadsIn(news)
	held := map[placement.GroupID]group.Status{}
	for _, r := range m.store.Status().Groups {
		held[r.Group] = r
	}
	for id, g := range news.Map.Groups {
		r := held[placement.GroupID(id)]
		switch {
		case !g.Has(self) || g.Moving():
		case r.Waiting != "":
			return fmt.Errorf("group %d waits %s", id, r.Waiting)
		case !r.Voting || r.Leader == 0 || r.Leader != heard[id].node:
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
