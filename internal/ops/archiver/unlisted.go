package archiver

import (
	"context"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/archive"
)

// Verbs returns the administrative commands.
func (a *Archiver) Verbs() map[string]cluster.Verb {
	return map[string]cluster.Verb{"unlisted": a.Member.Running(cluster.WithArg(a.unlisted))}
}

// unlisted is for a recovery. No manifest is written while group 0 is lost, and a piece has no header, so only its node can say what it holds.
func (a *Archiver) unlisted(_ context.Context, to cluster.Addressee) (u archive.Unlisted, _ error) {
	if err := a.Member.CheckAddressee(to); err != nil {
		return u, err
	}
	if s := a.shipping.Load(); s != nil {
		s.locked(func() { u = s.shipper.Unlisted() })
	}
	return u, nil
}
