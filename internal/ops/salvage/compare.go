package salvage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// A state that went wrong in memory is saved with good checksums. So salvage reads what scrubbing has found,
// and also compares the replicas itself, in case no round came in time (S1).

// compareAll treats a snapshot as damaged if its state is the wrong one. It fails if it cannot tell which is.
func (s *survey) compareAll(ctx context.Context) error {
	// One node's groups are taken at a time, which bounds the entries in memory. Only loading shows which replicas are of no use,
	// so a group comes again if another than before would now be saved.
	for _, dir := range s.dirs {
		for routes := s.routesIn(dir); len(routes) > 0; routes = s.routesIn(dir) {
			if err := s.follow(ctx, routes); err != nil {
				return err
			}
		}
	}
	for _, g := range s.groups {
		if !s.mayHaveSlots(g) {
			continue
		}
		if err := g.compare(); err != nil {
			return err
		}
		for _, r := range g.replicas {
			if r.unreadable {
				s.Progress(fmt.Sprintf("%s holds other data than most replicas of group %d, so that copy is not used", r.dir.path, g.id))
			}
		}
		if chosen := g.newest(); chosen != nil && len(g.replicas) > 1 && (chosen.digest == nil || len(g.judges()) < 2) {
			s.Progress(fmt.Sprintf("no other replica of group %d could be compared with that of %s, so a fault of its memory would go unseen", g.id, chosen.dir.path))
		}
	}
	return nil
}

// routesIn returns one for each of the directory's groups that has yet to be compared where its newest usable log ends.
func (s *survey) routesIn(dir *directory) map[*group]route {
	routes := map[*group]route{}
	for _, g := range s.groups {
		if goal := g.usable().newest(); goal != nil && goal.End != g.comparedAt && g.replicaIn(dir) != nil {
			routes[g], g.comparedAt = g.routeTo(goal), goal.End
		}
	}
	return routes
}

// follow takes the digests of the groups' replicas at the ends of the routes.
func (s *survey) follow(ctx context.Context, routes map[*group]route) error {
	legs, travellers := map[*replica]*leg{}, map[*replica]*group{}
	for g, r := range routes {
		for _, l := range r {
			if l.isNeeded() {
				legs[l.donor] = l
			}
		}
		for _, traveller := range g.replicas {
			if traveller.digest = nil; traveller.End.Index > 0 {
				travellers[traveller] = g
			}
		}
	}
	err := s.revisit(ctx, slices.Collect(maps.Keys(legs)), func(donor *replica, _ *disk.Stopped, stored *consensus.Stored) { legs[donor].fill(stored) })
	if err != nil {
		return err
	}
	return s.revisit(ctx, slices.Collect(maps.Keys(travellers)), func(r *replica, stopped *disk.Stopped, stored *consensus.Stored) {
		travellers[r].examine(r, routes[travellers[r]], stopped, stored)
	})
}

// revisit reads the replicas again, one directory after another. Those of one directory are visited side by side.
func (s *survey) revisit(ctx context.Context, replicas []*replica, visit func(*replica, *disk.Stopped, *consensus.Stored)) error {
	for _, dir := range s.dirs {
		if !slices.ContainsFunc(replicas, func(r *replica) bool { return r.dir == dir }) {
			continue
		}
		stopped, err := disk.Read(storeOf(dir.path), s.WitnessDirs)
		if err != nil {
			return err
		}
		var visitors errgroup.Group
		visitors.SetLimit(loadedAtOnce)
		for _, stored := range stopped.Replicas {
			if stored.Group == placement.Meta || ctx.Err() != nil {
				continue
			}
			if r := s.group(stored.Group).replicaIn(dir); slices.Contains(replicas, r) {
				visitors.Go(func() error {
					if stored.LogEnd() != r.End {
						return errChanged(dir)
					}
					visit(r, stopped, stored)
					return nil
				})
			}
		}
		if err := cmp.Or(visitors.Wait(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// examine takes a replica's digest and its findings. It passes over a snapshot that cannot be read, which matters only if that is to be saved.
func (g *group) examine(r *replica, way route, stopped *disk.Stopped, stored *consensus.Stored) {
	at, joins := way.junction(r)
	joins = joins && stored.CommitTo(at)
	loaded, err := stopped.Load(stored)
	if r.unloadable = err != nil; r.unloadable {
		return
	}
	defer loaded.State.Close()
	if g.findings = g.findings.With(loaded.Findings...); joins {
		loaded.State.Apply(way.from(at)...)
		r.digest = new(loaded.State.DigestOfData())
	}
}

// replicaIn returns nil if the directory has none that counts.
func (g *group) replicaIn(dir *directory) *replica {
	if i := slices.IndexFunc(g.replicas, func(r *replica) bool { return r.dir == dir }); i >= 0 {
		return g.replicas[i]
	}
	return nil
}

// usable returns the replicas that have a say.
func (g *group) usable() *group {
	return &group{replicas: g.those(func(r *replica) bool { return !r.unloadable && !g.findings.Of(r.ID).Odd })}
}

// judges are the usable replicas that have a digest.
func (g *group) judges() []*replica {
	return g.usable().those(func(r *replica) bool { return r.digest != nil })
}

// compare marks the replicas that differ. Those that scrubbing has named have no say, but are cleared if they agree with the rest.
// One that differs is still used if there is no other.
func (g *group) compare() error {
	judges := g.judges()
	right := majorityOf(judges)
	if right == nil && len(judges) > 0 {
		return g.errTie(judges[0], judges[slices.IndexFunc(judges, func(r *replica) bool { return *r.digest != *judges[0].digest })])
	}
	for _, r := range g.replicas {
		if r.differs = g.findings.Of(r.ID).Odd; r.digest != nil && right != nil {
			r.differs = *r.digest != *right
		}
	}
	sound := g.those(func(r *replica) bool { return !r.differs && r.End.Index > 0 })
	for _, r := range g.replicas {
		r.unreadable = r.differs && len(sound) > 0
	}
	// A tie that scrubbing has found stands, unless the states could be compared again.
	tied := g.those(func(r *replica) bool { return !r.differs && g.findings.Of(r.ID).Disputed() })
	if chosen := g.newest(); len(tied) > 1 && slices.Contains(tied, chosen) && (chosen.digest == nil || len(judges) < 2) {
		return g.errTie(tied[0], tied[1])
	}
	return nil
}

func (g *group) those(are func(*replica) bool) []*replica {
	return slices.DeleteFunc(slices.Clone(g.replicas), func(r *replica) bool { return !are(r) })
}

// majorityOf returns the digest that over half of the replicas have, or nil.
func majorityOf(replicas []*replica) *uint64 {
	counts := map[uint64]int{}
	for _, r := range replicas {
		if counts[*r.digest]++; 2*counts[*r.digest] > len(replicas) {
			return r.digest
		}
	}
	return nil
}

func (g *group) errTie(one, other *replica) error {
	return fmt.Errorf("%s and %s hold different data in group %d, and nothing shows which is right; "+
		"add the directory of another replica, or leave out the one that you trust less", one.dir.path, other.dir.path, g.id)
}
