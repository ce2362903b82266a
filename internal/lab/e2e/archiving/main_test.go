// Package archiving tests the writing of the continuous archive, on real processes.
package archiving

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func tappet(t testing.TB, c *lab.Cluster, args ...string) string {
	t.Helper()
	out, err := c.Tappet(t.Context(), args...)
	e2e.NoError(t, err)
	return strings.TrimSpace(string(out))
}

func set(t testing.TB, c *lab.Cluster, name, value string) {
	t.Helper()
	tappet(t, c, "config", c.Nodes[0].Addr, name, value)
}

// awaitArchived returns once the archive has all that has been acknowledged so far.
func awaitArchived(t testing.TB, c *lab.Cluster) {
	t.Helper()
	now := time.Now()
	e2e.AwaitStatus(t, c.Nodes[0], func(s *admin.Status) bool { return s.Archive != nil && s.Archive.Through.After(now) })
}

func catalogOf(t *testing.T, p place.Place) archive.Catalog {
	t.Helper()
	text, err := place.Read(t.Context(), p, archive.LabelName)
	e2e.NoError(t, err)
	label, err := archive.DecodeLabel(text)
	e2e.NoError(t, err)
	return archive.Catalog{Shelf: place.Shelf{Context: t.Context(), Place: p}, Label: label}
}

func awaitHistories(t *testing.T, p place.Place, want int) {
	t.Helper()
	e2e.Eventually(t, func() error {
		histories, err := catalogOf(t, p).Histories()
		if err == nil && len(histories) != want {
			return fmt.Errorf("the archive has %v, and not %d histories", histories, want)
		}
		return err
	})
}

// expectUnbroken requires that the latest history has every cut from its first on, and every object that they need. It returns the last cut.
// A cut may be passed over only where the list of groups gets shorter.
func expectUnbroken(t *testing.T, p place.Place, keys place.SecretKeys) (last archive.Cut) {
	t.Helper()
	catalog := catalogOf(t, p)
	histories, err := catalog.Histories()
	e2e.NoError(t, err)
	newest, err := catalog.Newest(histories[len(histories)-1])
	e2e.NoError(t, err)
	read := func(o archive.Object) {
		if o.Name != "" {
			e2e.NoError(t, place.ReadChecked(t.Context(), p, o.Name, o.Sum, func(r io.Reader) error {
				return keys.Unseal(r, func(io.Reader) error { return nil })
			}))
		}
	}
	var contents archive.Contents
	for n := range newest.Number {
		m, err := catalog.Manifest(newest.History, n+1)
		e2e.NoError(t, err)
		contents.Add(m)
		for _, piece := range m.Pieces {
			read(piece.Object)
		}
		for _, base := range m.Bases {
			read(base.Object)
		}
		for _, cut := range m.Cuts {
			if last.Mark != 0 && cut.Mark != last.Mark+placement.Mark(1) && len(cut.Groups) >= len(last.Groups) {
				t.Errorf("the cut %+v follows %+v", cut, last)
			}
			for _, g := range cut.Groups {
				_, err := contents.PathTo(g, cut.Mark)
				e2e.NoError(t, err)
			}
			last = cut
		}
	}
	if last.Mark == 0 {
		t.Fatal("the archive has no cut")
	}
	return last
}
