package marks

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Group 0 keeps about an hour of cuts in its state, on pages whose keys are used in turn. Its log would not do:
// a node that has just joined or restarted has little of that, and may have to seal the cuts that an outage of the archive has left.
const (
	pageCuts, pagesKept = 32, 512
	// CutsKept is the most that they hold.
	CutsKept = pageCuts * pagesKept
)

// PageKey returns where the record goes once it is the last of its page.
func (c Cut) PageKey() []byte { return fmt.Appendf(nil, "{%s}%d", Key, c.Page%pagesKept) }

// Pages are the records that have ended one.
type Pages [][]byte

// PagesIn copies those of a state of group 0.
func PagesIn(state *kv.State) (pages Pages) {
	tx := state.Tx(placement.Slot([]byte(Key)))
	for page := range uint64(pagesKept) {
		if v, _, present := tx.Get(Cut{Page: page}.PageKey()); present {
			pages = append(pages, bytes.Clone(v.Bytes()))
		}
	}
	return pages
}

// Cuts returns all that they tell of, in order.
func (pages Pages) Cuts() (all []Cut) {
	for _, record := range pages {
		if cut, err := Decode(record); err == nil { // Without it, the archive only has a gap.
			all = append(all, cut.Recent()...)
		}
	}
	slices.SortFunc(all, func(a, b Cut) int { return cmp.Compare(a.Mark, b.Mark) })
	return all
}
