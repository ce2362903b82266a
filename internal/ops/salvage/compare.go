package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// A state that went wrong in memory is saved with good checksums, and what scrubbing found is on no disk. So salvage compares the replicas itself.

// comparedMin is the fewest replicas among which one can be outvoted.
const comparedMin = 3

// digests are the hashes of the replicas' states, each at its group's common position.
type digests map[*replica]uint64

// compareAll treats a snapshot as damaged if most replicas contradict it.
func (s *survey) compareAll(ctx context.Context) error {
	if len(s.dirs) < comparedMin {
		return nil
	}
	sums := digests{}
	for _, dir := range s.dirs {
		if err := s.hash(ctx, dir, sums); err != nil {
			return err
		}
	}
	for _, g := range s.groups {
		for _, r := range g.outvoted(sums) {
			s.Progress(fmt.Sprintf("%s holds other data than most replicas of group %d, so that copy is not used", r.dir.path, g.id))
			r.unreadable = true
		}
	}
	return nil
}

// hash adds the directory's replicas to sums. It passes over a snapshot that cannot be read, which matters only if that is to be saved.
func (s *survey) hash(ctx context.Context, dir *directory, sums digests) error {
	stopped, err := disk.Read(storeOf(dir.path), s.WitnessDirs)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var hashers errgroup.Group
	hashers.SetLimit(loadedAtOnce)
	for _, stored := range stopped.Replicas {
		if stored.Group == placement.Meta || ctx.Err() != nil {
			continue
		}
		g := s.group(stored.Group)
		i := slices.IndexFunc(g.replicas, func(r *replica) bool { return r.dir == dir })
		if at, ok := g.commonPosition(); i < 0 || !ok || !stored.CommitTo(at) {
			continue
		}
		hashers.Go(func() error {
			state, err := stopped.CommittedState(stored)
			if err != nil {
				return nil
			}
			h := xxhash.New()
			_, err = state.Freeze().Comparable(false).WriteTo(h)
			mu.Lock()
			defer mu.Unlock()
			sums[g.replicas[i]] = h.Sum64()
			return err
		})
	}
	return cmp.Or(hashers.Wait(), ctx.Err())
}

// commonPosition returns the latest that enough logs have reached.
func (g *group) commonPosition() (at consensus.Position, ok bool) {
	rest := group{replicas: slices.Clone(g.replicas)}
	for range comparedMin {
		newest := rest.newest()
		if newest == nil {
			return at, false
		}
		at, rest.replicas = newest.End, slices.DeleteFunc(rest.replicas, func(r *replica) bool { return r == newest })
	}
	return at, true
}

// outvoted returns the replicas that differ from over half of those that were hashed.
func (g *group) outvoted(sums digests) []*replica {
	hashed := slices.DeleteFunc(slices.Clone(g.replicas), func(r *replica) bool { _, ok := sums[r]; return !ok })
	for _, one := range hashed {
		others := slices.DeleteFunc(slices.Clone(hashed), func(r *replica) bool { return sums[r] == sums[one] })
		if 2*len(others) < len(hashed) {
			return others
		}
	}
	return nil
}
