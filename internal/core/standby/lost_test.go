package standby

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// remnantOf makes a log of words. A digit is a mark, "pause" and "drop" are those steps of a handoff, and any other is a key that is set.
func remnantOf(story string, highest placement.Mark) Remnant {
	state := kv.New()
	defer state.Close()
	r := Remnant{Mode: kv.Fenced, Mark: highest, Excerpt: group.Excerpt{After: 100, Last: consensus.Position{Index: 200}}}
	for i, word := range strings.Fields(story) {
		overlay := kv.NewOverlay(state)
		draft := overlay.Draft(time.Duration(i + 1))
		switch {
		case word[0] <= '9':
			overlay.Hear(placement.Mark(word[0] - '0'))
			draft.LogMark()
		case word == "pause":
			draft.Tx(1).SetTenure(kv.Tenure{Stage: kv.Paused})
		case word == "drop":
			draft.Vacate(1, kv.Tenure{Stage: kv.Dropped, Version: 1})
		default:
			draft.Tx(1).Put([]byte(word), nil, kv.Never)
		}
		draft.Admit()
		r.Entries = wire.AppendBytes(r.Entries, overlay.Seal())
	}
	return r
}

func TestWhatALogHasLostAfterCut5(t *testing.T) {
	for _, c := range []struct {
		story    string
		highest  placement.Mark
		want     string
		complete bool
	}{
		{"a 4 b 5 c 6 d", 6, "c d", true},
		{"a 5 b", 5, "b", true},
		{"a 4 b 7 c", 7, "c", true},
		{"a 4 b", 4, "", true},
		{"a b", 4, "", true},
		{"5 a pause drop", 5, "a", true},
		{"a 7 b", 7, "a b", false},
		{"a b", 7, "a b", false}, // B2083
	} {
		loss := Loss{Cut: 5}
		loss.Add(remnantOf(c.story, c.highest))
		var keys []string
		for _, e := range loss.Changes() {
			keys = append(keys, string(e.Key))
		}
		if got := strings.Join(keys, " "); got != c.want || loss.Complete() != c.complete {
			t.Errorf("%q lists %q, and is complete: %v", c.story, got, loss.Complete())
		}
	}
}
