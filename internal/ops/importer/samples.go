package importer

import (
	"context"
	"hash/maphash"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/placement"
)

const samplesPerDatabase = 16

// samples are a few of a follower's copies in each database. If the target is emptied or restored, these go too.
// That shows even where a tally does not, as after a restore, or with SharedTarget.
type samples [placement.Databases][samplesPerDatabase]atomic.Pointer[name]

func (s *samples) placeOf(n name) *atomic.Pointer[name] {
	return &s[n.database%len(s)][maphash.String(seed, n.key)%samplesPerDatabase]
}

// offer keeps the earlier of two keys, which is less likely to be deleted soon.
func (s *samples) offer(n name) {
	if place := s.placeOf(n); place.Load() == nil {
		place.Store(new(n))
	}
}

func (s *samples) drop(n name) {
	place := s.placeOf(n)
	if held := place.Load(); held != nil && *held == n {
		place.Store(nil)
	}
}

// checkSamples makes a gap if the target lacks one of them. It asks about all at once, whatever the rate is, since writers may be waiting.
func (f *follower) checkSamples(ctx context.Context) error {
	var hasLost atomic.Bool
	var asking errgroup.Group
	for database := range f.samples {
		for i := range samplesPerDatabase {
			n := f.samples[database][i].Load()
			if n == nil {
				continue
			}
			if _, isOwed := f.owed[*n]; isOwed {
				continue
			}
			asking.Go(func() error {
				replies, err := ask(ctx, f.target.database(n.database), n.key, words{"EXISTS", n.key})
				if err == nil && replies[0].Int == 0 && !f.ledger.explains(*n, summary{}) {
					hasLost.Store(true)
				}
				return err
			})
		}
	}
	err := asking.Wait()
	if hasLost.Load() {
		f.gap = "somebody has deleted copies in the target"
	}
	return err
}
