package archiving

import (
	"io"
	"slices"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Draft is a piece that has yet to be compressed. One that Close has returned shares nothing with its Shipper.
type Draft struct {
	runs  []draftRun
	bytes int
}

const excerptOverheadBytes = 96

type draftRun struct {
	archive.Run
	excerpts []group.Excerpt
}

func (d *Draft) add(g placement.GroupID, e group.Excerpt) {
	i := slices.IndexFunc(d.runs, func(r draftRun) bool { return r.Group == g && r.Last == e.After })
	if i < 0 {
		i, d.runs = len(d.runs), append(d.runs, draftRun{Run: archive.Run{Group: g, After: e.After}})
	}
	r := &d.runs[i]
	r.Last, r.Term, r.Bytes, r.excerpts = e.Last.Index, e.Last.Term, r.Bytes+int64(len(e.Entries)), append(r.excerpts, e)
	d.bytes += len(e.Entries) + excerptOverheadBytes
}

// Runs describes the piece. It reads the entries, so it should not be called in a turn of the engine.
func (d *Draft) Runs() (all []archive.Run) {
	for _, r := range d.runs {
		for i := len(r.excerpts) - 1; i >= 0 && r.Mark == 0; i-- { // Marks only rise.
			for effect := range r.excerpts[i].Effects() {
				if effect.Kind == kv.Mark {
					r.Mark = placement.Mark(effect.N)
				}
			}
		}
		all = append(all, r.Run)
	}
	return all
}

// Write writes the piece's contents.
func (d *Draft) Write(w io.Writer) error {
	for _, r := range d.runs {
		for _, e := range r.excerpts {
			if _, err := w.Write(e.Entries); err != nil {
				return err
			}
		}
	}
	return nil
}
