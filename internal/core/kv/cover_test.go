package kv

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestEachSlotIsRestoredFromItsLatestWholeCopy(t *testing.T) {
	in := func(stage Stage, version uint64, partner placement.GroupID) Tenure {
		return Tenure{Stage: stage, Version: version, Partner: partner}
	}
	for name, tc := range map[string]struct {
		files   []Tenure // These are of groups 1, 2 and so on.
		source  int64
		lacking []placement.GroupID
	}{
		"being copied":           {[]Tenure{{}, in(Staged, 0, 0)}, 1, nil},
		"given and not taken":    {[]Tenure{in(Given, 5, 2), in(Staged, 0, 0)}, 1, nil},
		"taken and not dropped":  {[]Tenure{in(Given, 5, 2), in(Taken, 5, 1)}, 2, nil},
		"the giver copied first": {[]Tenure{{}, in(Taken, 5, 1)}, 2, nil},
		"the taker copied first": {[]Tenure{in(Dropped, 5, 2), in(Staged, 0, 0)}, 0, []placement.GroupID{2}},
		"the taker not copied":   {[]Tenure{in(Given, 5, 2)}, 1, []placement.GroupID{2}},
		"on its way back":        {[]Tenure{in(Staged, 5, 2), {Stage: Staged}}, 0, []placement.GroupID{2}},
		"handed on meanwhile":    {[]Tenure{in(Dropped, 5, 2), in(Dropped, 9, 3)}, 0, []placement.GroupID{3}},
		"handed on again":        {[]Tenure{in(Dropped, 5, 2), in(Dropped, 9, 3), in(Taken, 9, 2)}, 3, nil},
	} {
		c := Cover{files: map[placement.GroupID][]slotInFile{}}
		for i, tenure := range tc.files {
			c.files[placement.GroupID(i+1)] = []slotInFile{{7, tenure, i + 1, true}} // The number of keys shows which file they are from.
		}
		if c.Keys() != tc.source || !slices.Equal(c.Lacking(), tc.lacking) {
			t.Errorf("%s: the keys are those of file %d, and groups %v are lacking", name, c.Keys(), c.Lacking())
		}
	}
}
