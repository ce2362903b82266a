package archiver

import (
	"context"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/archiving"
)

// Verbs returns the administrative commands.
func (a *Archiver) Verbs() map[string]cluster.Verb {
	return map[string]cluster.Verb{"unlisted": a.Member.Running(cluster.WithArg(a.unlisted))}
}

// unlisted is for a recovery. No manifest is written while group 0 is lost, and a piece has no header, so only its node can say what it holds.
func (a *Archiver) unlisted(ctx context.Context, to cluster.Addressee) (u archive.Unlisted, _ error) {
	if err := a.Member.CheckAddressee(to); err != nil {
		return u, err
	}
	s := a.shipping.Load()
	if s == nil {
		return u, nil
	}
	err := s.storeUnpolled(ctx)
	s.locked(func() { u = s.shipper.Unlisted() })
	return u, err
}

// storingMax is within the ten seconds for which an operator's program waits.
const storingMax = 8 * time.Second

// storeUnpolled is for a node that has started since group 0 was lost. It has forgotten its pieces, but has spooled its logs anew (A11), and only lacks a folder for them.
func (s *shipping) storeUnpolled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storingMax)
	defer cancel()
	var isPolled bool
	if s.locked(func() { isPolled = s.shipper.IsPolled() }); isPolled && !s.unpolled.Load() {
		return nil
	}
	s.unpolled.Store(true)
	site, err := s.ways.reach(ctx)
	if err != nil {
		return err
	}
	end, err := site.catalog(ctx).End(s.history)
	if err != nil {
		return err
	}
	s.locked(func() { s.shipper.Hear(&archiving.Poll{History: s.history, Next: end + 1}, nil) })
	s.collect(ctx)
	var unstored, unlisted int
	count := func() {
		s.collecting.Lock()
		defer s.collecting.Unlock()
		s.locked(func() { unstored, unlisted = s.shipper.Held() })
	}
	count()
	for wanted := unstored + unlisted; unstored > 0 && unlisted < wanted; count() {
		if !pause.For(ctx, leadCheckEvery) {
			return fmt.Errorf("the node has yet to store %d pieces of its logs; run this again", unstored)
		}
	}
	return nil
}
