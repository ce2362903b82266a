package recovery

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/membership"
)

func TestAnIncarnationsStandingOnlyImproves(t *testing.T) {
	var roll Roll
	for _, step := range []struct {
		heard Mark
		want  Standing
	}{
		{Mark{1, Sound, 0}, Sound},
		{Mark{2, Amnesiac, 0}, Amnesiac},
		{Mark{2, Sound, 0}, Sound},
		{Mark{2, Amnesiac, 0}, Sound}, // overtaken
		{Mark{3, Suspect, 0}, Suspect},
		{Mark{4, Sound, 0}, Sound},
	} {
		roll.Hear(1, step.heard, 0)
		if got := roll.Latest(1); got != step.want {
			t.Fatalf("after %+v the standing is %d, not %d", step.heard, got, step.want)
		}
	}
}

func TestASuspectCountsOnlyInTermsBegunAfterItWasHeardOf(t *testing.T) {
	var roll Roll
	roll.Hear(1, Mark{1, Suspect, 0}, 3)
	roll.Hear(1, Mark{1, Suspect, 0}, 4)
	if roll.Weigh(1, Suspect, 3) != Amnesiac || roll.Weigh(1, Suspect, 4) != Suspect {
		t.Error("a suspect first heard of in term 3 should count from term 4")
	}
	roll.Hear(1, Mark{2, Suspect, 0}, 4)
	if roll.Weigh(1, Suspect, 4) != Amnesiac {
		t.Error("a new incarnation counts under the note of the old one")
	}
	if roll.Weigh(1, Sound, 4) != Sound || roll.Weigh(1, Amnesiac, 9) != Amnesiac {
		t.Error("only a suspect's weight depends on the term")
	}
}

// Anyone may send under a new ID, so the roll would otherwise grow for ever.
func TestTheRollKeepsOneNoteANode(t *testing.T) {
	var roll Roll
	roll.Hear(2, Mark{1, Suspect, 0}, 0)
	for random := range uint64(10) {
		roll.Hear(membership.NewID(1, random), Mark{1, Suspect, 0}, 0)
	}
	roll.Hear(1, Mark{1, Sound, 0}, 0)
	if len(roll.notes) != 2 || roll.Latest(2) != Suspect || roll.Latest(membership.NewID(1, 9)) != Suspect {
		t.Errorf("the notes are %v", roll.notes)
	}
}
