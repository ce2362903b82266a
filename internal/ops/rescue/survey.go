package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

const (
	askedAtOnce     = 64
	identifyTimeout = 3 * time.Second
)

// A survey is what all the nodes that answer have.
type survey struct {
	heard       *cluster.Overview
	newest      *placement.Map
	versions    map[placement.NodeID]uint64 // of the map that each has saved
	replicas    map[placement.GroupID][]group.Survivor
	applicants  []placement.Node
	offsets     []int64         // of the nodes' clocks from this machine's, in milliseconds
	silentSince time.Time       // The nodes that are down have been so at least since then.
	inventories []*kv.Inventory // by GroupID, once they have been taken; nil for a group with no log
	told        EmptyLogs
	wanted      map[placement.GroupID][][]byte // the items of each ledger that its inventory is to have
}

// takeSurvey fails unless every node either answers, or is down for the cluster too (F1).
func takeSurvey(ctx context.Context, a admin.Admin, addr string) (*survey, error) {
	o, err := a.Overview(ctx, addr)
	if err != nil {
		return nil, err
	}
	s := &survey{heard: o, silentSince: time.Now(), versions: map[placement.NodeID]uint64{}, replicas: map[placement.GroupID][]group.Survivor{}}
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(askedAtOnce)
	for _, n := range o.Nodes {
		calls.Go(func() error {
			r, err := ask(ctx, a, o.Cluster, n)
			if r == nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			return s.add(n.ID, r)
		})
	}
	if err := errors.Join(calls.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if s.newest == nil || len(s.newest.Groups) != len(o.Groups) || len(s.newest.Present()) != len(o.Nodes) {
		return nil, errors.New("the cluster's map is changing; try again")
	}
	return s, s.checkJoined()
}

// checkJoined keeps a newcomer that an interrupted run has just let in from being taken for lost.
func (s *survey) checkJoined() error {
	for _, n := range s.newest.Present() {
		if !s.isUp(n.ID) && slices.ContainsFunc(s.applicants, func(a placement.Node) bool { return a.Nonce == n.Nonce }) {
			return fmt.Errorf("%s is still joining; try again", n.Name)
		}
	}
	return nil
}

// ask returns no report, and no error, for a node that is down.
func ask(ctx context.Context, a admin.Admin, clusterID string, n cluster.NodeOverview) (*report, error) {
	var id cluster.Identity
	briefly := a
	briefly.Timeout = identifyTimeout
	err := briefly.Call(ctx, n.Client, "identify", nil, &id)
	switch answers := err == nil && id.Cluster == clusterID && id.ID == n.ID; {
	case !answers && !n.Up:
		return nil, nil
	case !answers:
		return nil, fmt.Errorf("the cluster hears from %s, but this command cannot ask it at %s; run the command where it reaches every node", n.Name, n.Client)
	case !n.Up:
		return nil, fmt.Errorf("%s runs, but the cluster does not hear from it; wait if it is starting, and otherwise mend the network or power it off", n.Name)
	}
	r := new(report)
	if err := a.Call(ctx, n.Client, "survivors", surveyRequest{ourRules, cluster.Addressee{Cluster: clusterID, Node: n.ID}}, r); err != nil {
		return nil, err
	}
	if !r.BySlot {
		return nil, fmt.Errorf("%s runs an earlier version of Tappet; restart it with this one", n.Name)
	}
	return r, nil
}

func (s *survey) add(node placement.NodeID, r *report) error {
	m, err := placement.Decode(r.Map)
	if err != nil {
		return err
	}
	if s.versions[node] = m.Version; s.newest == nil || m.Version > s.newest.Version {
		s.newest = m
	}
	s.offsets = append(s.offsets, r.Clock-time.Now().UnixMilli())
	if since := time.Now().Add(-r.Steady); since.Before(s.silentSince) {
		s.silentSince = since
	}
	for _, replica := range r.Replicas {
		all := append(s.replicas[replica.Group], replica)
		slices.SortFunc(all, func(a, b group.Survivor) int { return int(a.Replica.ID.Node()) - int(b.Replica.ID.Node()) })
		s.replicas[replica.Group] = all
	}
	for _, n := range r.Applicants {
		if !slices.ContainsFunc(s.applicants, func(known placement.Node) bool { return known.Name == n.Name }) {
			s.applicants = append(s.applicants, n)
		}
	}
	return nil
}

// now returns the Unix millisecond by the middle one of all the clocks, this machine's included. Of two, it takes the later.
// A node of a group that has no majority cannot tell by itself whether its own is right.
func (s *survey) now() int64 {
	offsets := slices.Sorted(slices.Values(append([]int64{0}, s.offsets...)))
	return time.Now().UnixMilli() + offsets[len(offsets)/2]
}

func (s *survey) isUp(node placement.NodeID) bool { return s.versions[node] != 0 }

func (s *survey) addrOf(node placement.NodeID) string {
	return s.heard.Nodes[slices.IndexFunc(s.heard.Nodes, func(n cluster.NodeOverview) bool { return n.ID == node })].Client
}

func (s *survey) survivors(g placement.GroupID) (all []consensus.Survivor) {
	for _, r := range s.replicas[g] {
		all = append(all, r.Replica)
	}
	return all
}

// source returns the group's replica that has the newest log, or a blank one.
func (s *survey) source(g placement.GroupID) (source group.Survivor) {
	newest := consensus.Newest(s.survivors(g))
	for _, r := range s.replicas[g] {
		if r.Replica.ID == newest.ID {
			source = r
		}
	}
	return source
}

// takeInventories asks each group's newest log which slots it has. Of a group that commits, only what is committed counts.
func (s *survey) takeInventories(ctx context.Context, a admin.Admin) error {
	s.inventories = make([]*kv.Inventory, len(s.newest.Groups))
	var copying, looking errgroup.Group
	copying.SetLimit(refoundedAtOnce)
	looking.SetLimit(askedAtOnce)
	for g := range placement.GroupID(len(s.newest.Groups)) {
		calls := &copying
		if s.commits(g) {
			calls = &looking
		}
		calls.Go(func() (err error) {
			s.inventories[g], err = s.askInventory(ctx, a, g)
			return err
		})
	}
	return cmp.Or(copying.Wait(), looking.Wait())
}

// askInventory returns nil for a group that has no data on any node that answers.
func (s *survey) askInventory(ctx context.Context, a admin.Admin, g placement.GroupID) (in *kv.Inventory, err error) {
	source := s.source(g)
	if i := slices.IndexFunc(s.replicas[g], leadsAndCommits); i >= 0 {
		source = s.replicas[g][i]
	}
	if g == placement.Meta || !source.Replica.HasLog() {
		return nil, nil
	}
	return s.askReplica(ctx, a, g, source.Replica.ID.Node())
}

func (s *survey) askReplica(ctx context.Context, a admin.Admin, g placement.GroupID, node placement.NodeID) (in *kv.Inventory, err error) {
	a.Timeout = copyPatience
	err = a.Call(ctx, s.addrOf(node), "inventory", inventoryRequest{cluster.Addressee{Cluster: s.newest.Cluster, Node: node}, g, !s.commits(g), s.wanted[g]}, &in)
	return in, err
}

// sawTake reports whether gossip, or what any replica has applied, shows a Take that the map has yet to record.
func (s *survey) sawTake(h placement.Handoff) bool {
	past := func(r group.Survivor) bool { return r.Handed >= h.Version }
	return s.heard.Slots.GroupOf(h.First) == h.To || slices.ContainsFunc(slices.Concat(s.replicas[h.Group], s.replicas[h.To]), past)
}

func (s *survey) commits(g placement.GroupID) bool {
	return slices.ContainsFunc(s.replicas[g], leadsAndCommits)
}

func leadsAndCommits(r group.Survivor) bool { return r.Serving && r.Margin.Commits }

// slots returns the table after every handoff of whose Take any replica or gossip knows (F5).
func (s *survey) slots(lost []placement.GroupID) (*placement.SlotTable, error) {
	table := s.newest.Slots
	for _, h := range s.newest.Handoffs {
		taken, undecided := s.sawTake(h), placement.Meta
		for _, r := range slices.Concat(s.replicas[h.Group], s.replicas[h.To]) {
			switch {
			case r.HandedInLog < h.Version:
			case !slices.Contains(lost, r.Group):
				undecided = r.Group
			case r.Replica.ID == s.source(r.Group).Replica.ID: // All of its log will be applied.
				taken = true
			}
		}
		switch {
		case !h.Started():
		case taken:
			table = table.After(h)
		case undecided != placement.Meta && (slices.Contains(lost, h.Group) || slices.Contains(lost, h.To)):
			return nil, fmt.Errorf("group %d must commit before it is known who has slots %v; see 'tappet status'", undecided, h.SlotRange)
		}
	}
	return table, nil
}
