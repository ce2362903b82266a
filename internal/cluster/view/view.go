// Package view turns the news and a node's own replicas into a view for
// routing, and into what the node tells the others. It has no I/O and no clock.
package view

import (
	"slices"
	"sort"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// LookEvery is how often a node calls Look.
const LookEvery = 100 * time.Millisecond

// unclaimedAfter is the time from a node's start in which its groups usually have leaders again. Until then it spares the gossip their sizes.
const unclaimedAfter = 2 * time.Second

// A Watcher keeps one node's view fresh.
type Watcher struct {
	view   *placement.View
	began  time.Duration // This is the time of the first Look.
	news   *news.News
	heard  []news.Lead
	local  []localWord
	meters map[placement.GroupID]*meter
	draft  placement.View // Most news changes no view, so each is first worked out in the same memory.
}

// A localWord is what one of the node's own replicas knows that matters for routing.
type localWord struct {
	leader placement.NodeID
	handed uint64
}

// NewWatcher starts from the view of a node that knows only the map.
func NewWatcher(first *placement.View) *Watcher {
	return &Watcher{view: first, meters: map[placement.GroupID]*meter{}}
}

// Look returns the view, which is the same pointer for as long as its content
// is the same, and the claims that the node should report.
func (w *Watcher) Look(latest *news.News, replicas []group.Status, now time.Duration) (*placement.View, []news.Claim) {
	if w.news == nil {
		w.began = now
	}
	replicas = inMap(replicas, latest.Map)
	local := make([]localWord, len(replicas))
	for i, r := range replicas {
		local[i] = localWord{r.Leader, r.Handed}
	}
	// Work that grows with the cluster is done only when there is news.
	if latest != w.news || !slices.Equal(local, w.local) {
		w.news, w.heard, w.local = latest, latest.LeadsIn(w.heard), local
		w.view = w.nextView(replicas)
	}
	return w.view, w.claims(replicas, now)
}

// inMap leaves out the groups that a split has added since the map, which may be older than the node's disk. Replicas come in order of group.
func inMap(replicas []group.Status, m *placement.Map) []group.Status {
	return replicas[:sort.Search(len(replicas), func(i int) bool { return int(replicas[i].Group) >= len(m.Groups) })]
}

func (w *Watcher) nextView(replicas []group.Status) *placement.View {
	last, v := w.view, &w.draft
	*v = placement.View{
		Map: w.news.Map, Self: last.Self, Slots: w.slots(replicas),
		Leaders: append(v.Leaders[:0], last.Leaders...), Peers: v.Peers[:0], Bytes: v.Bytes[:0],
	}
	for _, added := range v.Map.Groups[len(v.Leaders):] {
		v.Leaders = append(v.Leaders, added.Leader)
	}
	for i, n := range v.Map.Nodes {
		v.Peers = append(v.Peers, placement.Presence{Addrs: w.news.Addrs(n.ID), Down: !w.news.Up[n.ID] || n.State == placement.Removed})
		if r := w.news.Reports[n.ID]; r != nil {
			v.Peers[i].Memory, v.Peers[i].DiskFull = r.Memory, r.DiskFull
		}
	}
	for g, l := range w.heard {
		// Between two leaders there is no claim, or only a dead node's old one. The group takes up its room all the same (B560).
		if v.Peer(l.Node).Down && g < len(last.Bytes) {
			l.Bytes = max(l.Bytes, last.Bytes[g])
		}
		v.Bytes = append(v.Bytes, l.Bytes)
		if l.Node != 0 {
			v.Leaders[g] = l.Node
		}
		if !v.Peer(l.Node).Down && !v.Peer(l.NoRoomAt).Down {
			v.Peers[l.NoRoomAt-1].NoRoom = true
		}
	}
	for _, r := range replicas {
		if r.Leader != 0 && r.Term >= w.heard[r.Group].Term {
			v.Leaders[r.Group] = r.Leader
		}
		if v.Peer(w.heard[r.Group].Node).Down { // A node that has just started remembers no size.
			v.Bytes[r.Group] = max(v.Bytes[r.Group], r.Bytes)
		}
	}
	// In place of a leader that is down, any live member will do: it holds a
	// request through the election, and then redirects it. But without a majority
	// none of them can be elected. This may be the small side of a split, and if it
	// named only itself, clients would forget the side that serves.
	up := func(id placement.NodeID) bool { return !v.Peer(id).Down }
	for g, group := range v.Map.Groups {
		if group.State == placement.Retired {
			v.Leaders[g] = v.Self
		} else if leader := v.Leaders[g]; !up(leader) && (v.MajorityUp(group.Members) || !group.Has(leader)) {
			v.Leaders[g] = group.Leader
			if i := slices.IndexFunc(group.Members, up); i >= 0 && !up(group.Leader) {
				v.Leaders[g] = group.Members[i]
			}
		}
	}
	sameSlots := v.Slots == last.Slots || slices.Equal(v.Slots.Ranges(), last.Slots.Ranges())
	if v.Map == last.Map && sameSlots && slices.Equal(v.Leaders, last.Leaders) && slices.Equal(v.Peers, last.Peers) && slices.Equal(v.Bytes, last.Bytes) {
		return last
	}
	next := *v
	next.Leaders, next.Peers, next.Bytes = lasting(v.Leaders, last.Leaders), lasting(v.Peers, last.Peers), lasting(v.Bytes, last.Bytes)
	return &next
}

// lasting returns a copy of the draft, or the earlier list if that is the same.
func lasting[E comparable](draft, earlier []E) []E {
	if slices.Equal(draft, earlier) {
		return earlier
	}
	return slices.Clone(draft)
}

// slots does not wait for the map to show a handoff. Clients are waiting, and group 0 may be down.
func (w *Watcher) slots(replicas []group.Status) *placement.SlotTable {
	table := w.news.Map.Slots
	for _, h := range w.news.Map.Handoffs {
		shows := func(r group.Status) bool { return (r.Group == h.Group || r.Group == h.To) && r.Handed >= h.Version }
		if h.Started() && (max(w.heard[h.Group].Handed, w.heard[h.To].Handed) >= h.Version || slices.ContainsFunc(replicas, shows)) {
			table = table.After(h)
		}
	}
	return table
}

func (w *Watcher) claims(replicas []group.Status, now time.Duration) (claims []news.Claim) {
	for _, r := range replicas {
		if r.Volunteer != 0 {
			claims = append(claims, news.Claim{Group: r.Group, Volunteer: r.Volunteer})
		} else if unclaimed := !r.Serving && w.heard[r.Group].Node == 0; unclaimed && r.Keys > 0 && now-w.began >= unclaimedAfter && w.view.Map.Level.TellsUnclaimedSizes() {
			claims = append(claims, news.Claim{Group: r.Group, Sighting: placement.Sighting{Bytes: r.Bytes}}) // Or the controller would take it for empty.
		}
		if !r.Serving {
			delete(w.meters, r.Group)
			continue
		}
		m := w.meters[r.Group]
		if m == nil || r.Ops < m.ops {
			m = newMeter(&r, w.heard[r.Group].Sighting, now)
			w.meters[r.Group] = m
		}
		m.measure(&r, sizeStep(w.view.Peer(w.view.Self).Memory, len(replicas)), now)
		seen := placement.Sighting{Arrived: r.Arrived, Load: m.load, Centre: m.centre, Bytes: m.bytes, Cut: r.Cut, NoRoomAt: r.NoRoomAt, Handed: r.Handed}
		seen.LedgerEmpty = w.view.Map.Groups[r.Group].State == placement.Merging && r.Ledger == 0
		claims = append(claims, news.Claim{Group: r.Group, Term: r.Term, Sighting: seen, Condition: r.Condition()})
	}
	return claims
}
