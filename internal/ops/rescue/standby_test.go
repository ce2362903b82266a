package rescue

import (
	"errors"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// B3225. The survivor of group 1 has mark 5.
func TestAPrimaryIsNotRecoveredOverAStandbyThatMayHaveMore(t *testing.T) {
	some := map[placement.GroupID]placement.SlotSet{1: {{Last: 9}}}
	for name, c := range map[string]struct {
		cut     placement.Mark
		unknown error
		plan    allotment
		refused bool
	}{
		"ahead":                {6, nil, allotment{kept: some}, true},
		"at the same cut":      {5, nil, allotment{kept: some}, false},
		"out of reach":         {0, errors.New("no answer"), allotment{kept: some}, true},
		"in place of a backup": {5, nil, allotment{filled: some}, true},
		"with no whole copy":   {0, nil, allotment{filled: some}, false},
	} {
		m := &placement.Map{Site: placement.Site{Role: placement.Primary, Other: "far"}}
		p := &Plan{survey: &survey{newest: m, inventories: []*kv.Inventory{nil, {Mark: 5}}}, allotment: &c.plan, loss: placement.Loss{Groups: []placement.GroupID{0, 1}}}
		err := p.checkStandby(c.cut, c.unknown)
		if !p.overwritesStandby() || c.refused != (err != nil) || err != nil && !strings.Contains(err.Error(), "standby promote") {
			t.Errorf("with a standby that is %s: %v", name, err)
		}
	}
}
