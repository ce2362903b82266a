package backup

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestEachSlotIsRestoredFromItsLatestWholeCopy(t *testing.T) {
	in := func(stage kv.Stage, version uint64, partner placement.GroupID) kv.Tenure {
		return kv.Tenure{Stage: stage, Version: version, Partner: partner}
	}
	for name, tc := range map[string]struct {
		files   []kv.Tenure // These are of groups 1, 2 and so on.
		source  int64
		lacking []placement.GroupID
	}{
		"being copied":           {[]kv.Tenure{{}, in(kv.Staged, 0, 0)}, 1, nil},
		"given and not taken":    {[]kv.Tenure{in(kv.Given, 5, 2), in(kv.Staged, 0, 0)}, 1, nil},
		"taken and not dropped":  {[]kv.Tenure{in(kv.Given, 5, 2), in(kv.Taken, 5, 1)}, 2, nil},
		"the giver copied first": {[]kv.Tenure{{}, in(kv.Taken, 5, 1)}, 2, nil},
		"the taker copied first": {[]kv.Tenure{in(kv.Dropped, 5, 2), in(kv.Staged, 0, 0)}, 0, []placement.GroupID{2}},
		"the taker not copied":   {[]kv.Tenure{in(kv.Given, 5, 2)}, 1, []placement.GroupID{2}},
		"on its way back":        {[]kv.Tenure{in(kv.Staged, 5, 2), {Stage: kv.Staged}}, 0, []placement.GroupID{2}},
		"handed on meanwhile":    {[]kv.Tenure{in(kv.Dropped, 5, 2), in(kv.Dropped, 9, 3)}, 0, []placement.GroupID{3}},
		"handed on again":        {[]kv.Tenure{in(kv.Dropped, 5, 2), in(kv.Dropped, 9, 3), in(kv.Taken, 9, 2)}, 3, nil},
	} {
		c := cover{files: map[placement.GroupID][]slotInFile{}}
		for i, tenure := range tc.files {
			c.files[placement.GroupID(i+1)] = []slotInFile{{7, tenure, i + 1, true}} // The number of keys shows which file they are from.
		}
		if c.keys() != tc.source || !slices.Equal(c.lacking(), tc.lacking) {
			t.Errorf("%s: the keys are those of file %d, and groups %v are lacking", name, c.keys(), c.lacking())
		}
	}
}
