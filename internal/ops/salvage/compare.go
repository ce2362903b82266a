package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// A state that went wrong in memory is saved with good checksums. So salvage reads what scrubbing has found,
// and also compares the replicas itself, in case no round came in time (S1).

// outvotingMin is the fewest replicas among which one can be outvoted.
const outvotingMin = 3

// compareAll treats a snapshot as damaged if its state is the wrong one. It fails if it cannot tell which is.
func (s *survey) compareAll(ctx context.Context) error {
	// Only loading shows which replicas are of no use. If those have left the newest of the rest unchecked, it is compared with the next.
	for _, logs := range []int{outvotingMin, 2} {
		positions := s.positionsToCompare(logs)
		for _, dir := range s.dirs {
			if err := s.examine(ctx, dir, positions); err != nil {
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
	}
	return nil
}

// positionsToCompare chooses one for each group whose newest usable replica has not been compared, and might be at another position.
func (s *survey) positionsToCompare(logs int) map[placement.GroupID]consensus.Position {
	positions := map[placement.GroupID]consensus.Position{}
	for _, g := range s.groups {
		if at := g.commonPosition(logs); at.Index > 0 && at != g.comparedAt && !g.isChecked() {
			positions[g.id], g.comparedAt = at, at
			for _, r := range g.replicas {
				r.digest = nil
			}
		}
	}
	return positions
}

// examine takes the digests and the findings of the directory's replicas of those groups. It passes over a snapshot that cannot be read, which matters only if that is to be saved.
func (s *survey) examine(ctx context.Context, dir *directory, positions map[placement.GroupID]consensus.Position) error {
	if len(positions) == 0 {
		return nil
	}
	stopped, err := disk.Read(storeOf(dir.path), s.WitnessDirs)
	if err != nil {
		return err
	}
	var loaders errgroup.Group
	loaders.SetLimit(loadedAtOnce)
	for _, stored := range stopped.Replicas {
		at, wanted := positions[stored.Group]
		if !wanted || ctx.Err() != nil {
			continue
		}
		g := s.group(stored.Group)
		i := slices.IndexFunc(g.replicas, func(r *replica) bool { return r.dir == dir })
		if i < 0 || g.replicas[i].End.Index == 0 {
			continue
		}
		inCommon := stored.CommitTo(at)
		loaders.Go(func() error {
			loaded, err := stopped.Load(stored)
			if g.replicas[i].unloadable = err != nil; err == nil {
				defer loaded.State.Close()
				if g.findings = g.findings.With(loaded.Findings...); inCommon {
					g.replicas[i].digest = new(loaded.State.DigestOfData())
				}
			}
			return nil
		})
	}
	return cmp.Or(loaders.Wait(), ctx.Err())
}

// usable returns the replicas that have a say.
func (g *group) usable() *group {
	return &group{replicas: g.those(func(r *replica) bool { return !r.unloadable && !g.findings.Of(r.ID).Odd })}
}

// isChecked reports whether the newest usable replica has a digest, and so has another.
func (g *group) isChecked() bool {
	usable := g.usable()
	hashed := usable.those(func(r *replica) bool { return r.digest != nil })
	return len(hashed) > 1 && slices.Contains(hashed, usable.newest())
}

// commonPosition returns the latest that so many usable logs have reached, or that all have if they are fewer.
// The newest replica is the one that would be saved, so a log counts only if that one can be compared with it.
func (g *group) commonPosition(logs int) (at consensus.Position) {
	rest := g.usable()
	saved := rest.newest()
	rest.replicas = rest.those(func(r *replica) bool { return saved != nil && saved.Passes(r.End) })
	for range logs {
		if newest := rest.newest(); newest != nil {
			at, rest.replicas = newest.End, slices.DeleteFunc(rest.replicas, func(r *replica) bool { return r == newest })
		}
	}
	return at
}

// compare marks the replicas that differ. Those that scrubbing has named have no say, but are cleared if they agree with the rest.
// One that differs is still used if there is no other.
func (g *group) compare() error {
	judges := g.usable().those(func(r *replica) bool { return r.digest != nil })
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
