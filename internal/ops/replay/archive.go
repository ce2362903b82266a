// Package replay reads the continuous archive. It rebuilds the cluster's state at a moment for package backup to restore,
// and lists the changes between two moments. spec/archive.md describes what it reads.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// fetchesAtOnce hides the latency of a bucket. Each fetch holds about a second of one node's log in memory.
const fetchesAtOnce = 16

// An Archive is one that is open for reading. It shows the manifests that there were when it was opened.
type Archive struct {
	archive.Label
	place     place.Place
	keys      place.SecretKeys
	progress  func(string)
	histories []history       // The latest is last.
	chosen    archive.History // If it is set, At and Latest look in no other.
}

// IsAt reports whether a place can be seen to hold an archive.
func IsAt(ctx context.Context, where string) bool {
	p, err := place.Open(where)
	if err == nil {
		_, err = place.Read(ctx, p, archive.LabelName)
	}
	return err == nil
}

// Open finds the archive in a place. Only its pieces and bases need the keys.
func Open(ctx context.Context, p place.Place, keys place.SecretKeys, progress func(string)) (*Archive, error) {
	text, err := place.Read(ctx, p, archive.LabelName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no continuous archive: %s is missing", p, archive.LabelName)
	} else if err != nil {
		return nil, err
	}
	a := &Archive{place: p, keys: keys, progress: progress}
	if a.Label, err = archive.DecodeLabel(text); err != nil {
		return nil, fmt.Errorf("%s: %w", p, err)
	}
	if a.histories, err = a.findHistories(ctx); err != nil {
		return nil, err
	}
	return a, nil
}

func (a *Archive) catalog(ctx context.Context) archive.Catalog {
	return archive.Catalog{Shelf: place.Shelf{Context: ctx, Place: a.place}, Label: a.Label}
}

// explain says what an object's error means for the archive.
func (a *Archive) explain(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("the archive is incomplete, or has just been pruned: %w", err)
	case errors.Is(err, place.ErrChecksum):
		return fmt.Errorf("the archive is damaged: %w", err)
	}
	return err
}

// A Span is a stretch of time that can be restored.
type Span struct {
	archive.Span
	Key    string // Its objects are encrypted to this public key, if there is one.
	newest *archive.Manifest
}

// Spans returns the times that can be restored, in the order in which they were written.
func (a *Archive) Spans(ctx context.Context) (all []Span, _ error) {
	for _, newest := range a.withCuts() {
		spans, err := a.catalog(ctx).Spans(newest)
		if err != nil {
			return nil, a.explain(err)
		}
		for _, s := range spans {
			all = append(all, Span{s, newest.Key, newest})
		}
	}
	return all, nil
}

// FormatTime writes a time so that ParseTime reads the same one.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// ParseTime reads a time in the form of RFC 3339. A space may stand for its T.
func ParseTime(text string) (time.Time, error) {
	joined := strings.ToUpper(strings.Replace(strings.TrimSpace(text), " ", "T", 1))
	t, err := time.Parse(time.RFC3339, joined)
	if err == nil {
		return t, nil
	}
	if _, err := time.Parse("2006-01-02T15:04:05", joined); err == nil {
		return t, fmt.Errorf("the time has no zone, so it could mean any of many instants; write %sZ for UTC, or add an offset such as +01:00", joined)
	}
	return t, errors.New("a time has the form of RFC 3339, with seconds and a zone, such as 2027-01-09T14:02:59Z")
}

// Choose names the history in which At and Latest look.
func (a *Archive) Choose(name string) error {
	var names []string
	for _, h := range a.histories {
		names = append(names, string(h.name))
	}
	if a.chosen = archive.History(name); !slices.Contains(names, name) {
		return fmt.Errorf("the archive has no %q, but only %s", name, strings.Join(names, ", "))
	}
	return nil
}

// candidates returns the histories in which to look, the latest first.
func (a *Archive) candidates() (all []history) {
	for _, h := range slices.Backward(a.histories) {
		if a.chosen == "" || h.name == a.chosen {
			all = append(all, h)
		}
	}
	return all
}

// At returns the cut that stands for a time. Where one history ends as the next begins, the later counts.
// It fails if an earlier one went on for longer than a cut reaches, since the time has then come twice.
func (a *Archive) At(ctx context.Context, t time.Time) (found *Cut, _ error) {
	for _, h := range a.candidates() {
		if !h.hasCuts() || h.flaw != nil && t.After(h.newest.Latest.Until) || found != nil && !h.newest.Latest.Until.After(t.Add(archive.Reach)) {
			continue
		}
		switch c, err := a.find(ctx, h.newest, t); {
		case errors.Is(err, archive.ErrNoCut) || err == nil && c.IsStale():
		case err != nil:
			return nil, err
		case found != nil:
			return nil, fmt.Errorf("%s came twice, as when clocks are set back; give --history %s for the first time, or --history %s for the second",
				FormatTime(t), h.name, found.listedIn.History)
		default:
			found = c
		}
	}
	if found != nil {
		return found, nil
	}
	spans, err := a.Spans(ctx)
	if err != nil {
		return nil, err
	}
	spans = slices.DeleteFunc(spans, func(s Span) bool { return a.chosen != "" && s.newest.History != a.chosen })
	return nil, errors.Join(a.Flaws(), a.whyNot(t, spans))
}

func (a *Archive) find(ctx context.Context, newest *archive.Manifest, t time.Time) (*Cut, error) {
	cut, m, err := a.catalog(ctx).Find(newest, t)
	if err != nil {
		return nil, a.explain(err)
	}
	return &Cut{Cut: cut, archive: a, listedIn: m, standsFor: t}, nil
}

// whyNot names the nearest times that can be restored.
func (a *Archive) whyNot(t time.Time, spans []Span) error {
	var before, after time.Time
	for _, s := range spans {
		if s.To.Before(t) && s.To.After(before) {
			before = s.To
		}
		if s.From.After(t) && (after.IsZero() || s.From.Before(after)) {
			after = s.From
		}
	}
	switch when := FormatTime(t); {
	case before.IsZero() && after.IsZero():
		return a.errEmpty()
	case before.IsZero():
		return fmt.Errorf("%s is before the archive begins, at %s", when, FormatTime(after))
	case after.IsZero():
		return fmt.Errorf("%s is after the archive ends, at %s; use that time, or latest", when, FormatTime(before))
	default:
		return fmt.Errorf("%s lies in a gap of the archive; the nearest times that can be restored are %s and %s", when, FormatTime(before), FormatTime(after))
	}
}

func (a *Archive) errEmpty() error {
	return fmt.Errorf("the archive in %s has no complete state yet, so nothing can be restored from it; it must first copy every group", a.place)
}

// Latest returns the last whole cut. It fails if what cannot be read may have a later one.
func (a *Archive) Latest(ctx context.Context) (*Cut, error) {
	var flaws error
	for _, h := range a.candidates() {
		if flaws = errors.Join(flaws, h.flaw); h.hasCuts() && flaws != nil {
			return nil, fmt.Errorf("%w\nso the latest state is not known; the last time that can be restored is %s", flaws, FormatTime(h.newest.Latest.Until))
		} else if h.hasCuts() {
			return a.find(ctx, h.newest, h.newest.Latest.Until)
		}
	}
	return nil, cmp.Or(flaws, a.errEmpty())
}

// manifests reads those of a history from first to last.
func (a *Archive) manifests(ctx context.Context, h archive.History, first, last archive.Number) ([]*archive.Manifest, error) {
	all := make([]*archive.Manifest, last+1-first)
	err := a.each(ctx, "manifests", len(all), func(ctx context.Context, i int) (err error) {
		all[i], err = a.catalog(ctx).Manifest(h, first+archive.Number(i))
		return err
	})
	return all, err
}

// contents returns all that a manifest's cuts can need.
func (a *Archive) contents(ctx context.Context, m *archive.Manifest) (*archive.Contents, error) {
	all, err := a.manifests(ctx, m.History, m.From, m.Number)
	if err != nil {
		return nil, err
	}
	return contentsOf(all), nil
}

func contentsOf(manifests []*archive.Manifest) *archive.Contents {
	contents := new(archive.Contents)
	for _, m := range manifests {
		contents.Add(m)
	}
	return contents
}

const progressEvery = 2 * time.Second

// each reads n objects side by side. If that takes long, it says how far it has got.
func (a *Archive) each(ctx context.Context, what string, n int, read func(ctx context.Context, i int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(fetchesAtOnce)
	told := time.Now()
	for i := range n {
		tasks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return read(ctx, i)
		})
		if time.Since(told) > progressEvery {
			told = time.Now()
			a.progress(fmt.Sprintf("read %d of %d %s", i, n, what))
		}
	}
	return a.explain(tasks.Wait())
}
