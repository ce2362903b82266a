package pubsub

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// gapNoter is an audience with no topics.
type gapNoter struct{ latest Extents }

func (*gapNoter) Match(command.Message, int, func(Topic)) int { return 0 }
func (*gapNoter) Send(Topic, []Message)                       {}
func (a *gapNoter) SendGap(gap Message, _ bool)               { a.latest = gap.Extents() }

// B1740. The snapshot names only the slots that its group still has.
func TestASnapshotLeavesAGapInASlotThatCameAndHasLeftSince(t *testing.T) {
	const slot, taker = 7, 2
	table, err := placement.NewSlotTable([]placement.SlotRange{{Last: placement.Slots - 1, Group: 1}})
	if err != nil {
		t.Fatal(err)
	}
	var to gapNoter
	h, view := NewHub(&to), &placement.View{Slots: table}
	for _, b := range []group.Bulletin{
		{Group: taker, Term: 1, Stamp: 10, Notices: []kv.Notice{{Kind: kv.Arrived, Slot: slot, Handoff: 4}}},
		{Group: taker, Term: 1, Stamp: 90, Skipped: true},
	} {
		var in Inbox
		h.Progress(view)
		in.Add(b)
		h.Collect(&in)
		h.Announce(1, view)
	}
	told := h.Progress(view)
	progress, _ := told.Extents().In(slot)
	if gap, _ := to.latest.In(slot); progress.After(gap) {
		t.Errorf("it tells of progress to %v, but of a gap only to %v", progress, gap)
	}
}
