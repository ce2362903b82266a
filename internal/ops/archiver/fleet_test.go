package archiver

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

type machines = []placement.Machine

func at(address, cards string) placement.Machine {
	return placement.Machine{Address: address, Cards: cards}
}

// B2042.
func TestACloneOnOtherHardwareIsNotInItsFleet(t *testing.T) {
	fleet := placement.Fleet{ID: 1, Machines: [16]placement.Machine{at("a", "1 2"), at("b", "3"), at("c", "")}}
	for name, c := range map[string]struct {
		answers machines
		want    whereabouts
	}{
		"a restart":                  {machines{at("a", "1 2"), at("b", "3")}, same},
		"a new card":                 {machines{at("a", "2 9")}, same},
		"one new machine":            {machines{at("a", "8"), at("b", "3")}, same},
		"containers":                 {machines{at("a", ""), at("c", "")}, same},
		"a clone":                    {machines{at("a", "8"), at("b", "9")}, otherHardware},
		"a clone at other addresses": {machines{at("x", "8"), at("y", "3")}, unknown},
	} {
		if got := locate(fleet, c.answers); got != c.want {
			t.Errorf("%s gives %d, and not %d", name, got, c.want)
		}
	}
}

func TestAFleetKeepsAMachineThatIsSilent(t *testing.T) {
	fleet := placement.Fleet{ID: 1, Machines: [16]placement.Machine{at("a", "1"), at("b", "2"), at("c", "3")}}
	got := followed(fleet, []string{"x", "b", "c", "new"}, machines{at("x", "1"), at("c", "4")})
	if want := ([16]placement.Machine{at("x", "1"), at("b", "2"), at("c", "4")}); got.ID != 1 || got.Machines != want {
		t.Errorf("it becomes %+v", got)
	}
}
