package command

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// B2081
func TestAStepFromAnEarlierEraEmptiesNoSlot(t *testing.T) {
	s := newLeader()
	expect(t, s, cmd("set", "seat", "ann"), "OK")
	s.State.Apply(kv.Directive{}.Appoint(kv.Duty{Turn: 3, Era: 2}))
	slot := placement.Slot([]byte("seat"))
	begin := Step{Name: Begin, Copy: 1, Handoff: placement.Handoff{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: 2}, To: 1, Version: 9}}
	do(s, begin.Batch())
	expect(t, s, cmd("get", "seat"), "'ann'")
	begin.Era = 2
	expect(t, s, begin.Batch(), Agreed)
}
