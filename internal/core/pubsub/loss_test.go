package pubsub

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// gapKeeper is an audience with no topics.
type gapKeeper struct{ gaps []Message }

func (*gapKeeper) Match(command.Message, int, func(Topic)) int { return 0 }
func (*gapKeeper) Send(Topic, []Message)                       {}
func (a *gapKeeper) SendGap(gap Message, _ bool)               { a.gaps = append(a.gaps, gap) }

// B3079. All these topics have one slot.
func TestALossClosesOnlyTheSubscribersOfItsScope(t *testing.T) {
	within := []Topic{{Channel, "{a}crm:news"}, {Pattern, "{a}*"}, {ShardChannel, "{a}crm:news"}}
	beyond := []Topic{{Channel, "{a}sales"}, {Pattern, "{a}sales*"}}
	first := within[0]
	table, err := placement.NewSlotTable([]placement.SlotRange{{Last: placement.Slots - 1, Group: 1}})
	if err != nil {
		t.Fatal(err)
	}
	var live gapKeeper
	var in Inbox
	h, view := NewHub(&live), &placement.View{Slots: table}
	in.Add(group.Bulletin{Group: 1, Term: 1, Stamp: 20, Notices: []kv.Notice{{Kind: kv.Missed, Slot: slotOf(first), Payload: []byte("hr {a}crm:* "), Stamp: 20, Number: 1}}})
	h.Collect(&in)
	h.Announce(1, view)

	for how, tell := range map[string]func(*rig, *Tap){
		"live": func(r *rig, p *Tap) { r.publish(p, live.gaps...) },
		"replayed": func(r *rig, p *Tap) {
			var slots SlotSet
			slots.Add(slotOf(first))
			r.Lose(p)
			r.findLeader(first, 30, h.Replay(&slots, nil, 2, view).Messages...)
		},
	} {
		r := newRig(t)
		r.change(&r.subscriber, 0, Edit{To: 1}, slices.Concat(within, beyond))
		if tell(r, r.findLeader(first, 10)); !slices.Equal(r.interrupted, within) {
			t.Errorf("%s, it has closed %v", how, r.interrupted)
		}
	}
}
