package archiver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Overruled is F12 of spec/recover.md. Every recovery begins a later history. A place that cannot be read shows nothing, since the archive must not stop the store.
func (a *Archiver) Overruled(ctx context.Context, m *placement.Map, self placement.NodeID) error {
	if !m.IssuesMarks() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // The node serves meanwhile, but a late answer still ends it.
	defer cancel()
	site := openSite(m, func(error) {})
	if site.err != nil {
		return nil
	}
	catalog := site.catalog(ctx)
	histories, _ := catalog.Histories()
	last, _ := lastWritten(catalog, slices.DeleteFunc(histories, func(h archive.History) bool { return h <= historyOf(m) }))
	if last == nil || !slices.Contains(last.Lost, self) {
		return nil
	}
	return fmt.Errorf("%s in %s shows that %s was given up by 'tappet recover', so its data is no longer the cluster's; "+
		"if only a copy of the cluster was recovered, move that history out of the place", last.History, site.where, m.Node(self).Name)
}
