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
		{Mark{1, Sound}, Sound},
		{Mark{2, Amnesiac}, Amnesiac},
		{Mark{2, Sound}, Sound},
		{Mark{2, Amnesiac}, Sound}, // overtaken
		{Mark{3, Suspect}, Suspect},
		{Mark{4, Sound}, Sound},
	} {
		roll.Hear(1, step.heard, Moment{})
		if got := roll.Latest(1); got != step.want {
			t.Fatalf("after %+v the standing is %d, not %d", step.heard, got, step.want)
		}
	}
}

func TestASuspectCountsOnlyInTermsBegunAfterItWasHeardOf(t *testing.T) {
	var roll Roll
	roll.Hear(1, Mark{1, Suspect}, Moment{Term: 3})
	roll.Hear(1, Mark{1, Suspect}, Moment{Term: 4})
	if roll.Weigh(1, Suspect, 3) != Amnesiac || roll.Weigh(1, Suspect, 4) != Suspect {
		t.Error("a suspect first heard of in term 3 should count from term 4")
	}
	roll.Hear(1, Mark{2, Suspect}, Moment{Term: 4})
	if roll.Weigh(1, Suspect, 4) != Amnesiac {
		t.Error("a new incarnation counts under the note of the old one")
	}
	if roll.Weigh(1, Sound, 4) != Sound || roll.Weigh(1, Amnesiac, 9) != Amnesiac {
		t.Error("only a suspect's weight depends on the term")
	}
}

func TestOnlyAnEntryMadeAfterHearingOfItClearsAnIncarnation(t *testing.T) {
	var roll Roll
	roll.Hear(1, Mark{7, Suspect}, Moment{3, 10})
	for entry, want := range map[Moment]uint64{{3, 9}: 0, {3, 10}: 0, {3, 11}: 7, {4, 5}: 7} {
		if got := roll.Clears(1, entry); got != want {
			t.Errorf("entry %v clears incarnation %d, not %d", entry, got, want)
		}
	}
	roll.Hear(1, Mark{7, Sound}, Moment{4, 12})
	if roll.Clears(1, Moment{4, 13}) != 0 || roll.Clears(2, Moment{4, 13}) != 0 {
		t.Error("a sound member needs no clearing")
	}
}

// Anyone may send under a new ID, so the roll would otherwise grow for ever.
func TestTheRollKeepsOneNoteANode(t *testing.T) {
	var roll Roll
	roll.Hear(2, Mark{1, Suspect}, Moment{})
	for random := range uint64(10) {
		roll.Hear(membership.NewID(1, random), Mark{1, Suspect}, Moment{})
	}
	roll.Hear(1, Mark{1, Sound}, Moment{})
	if len(roll.notes) != 2 || roll.Latest(2) != Suspect || roll.Latest(membership.NewID(1, 9)) != Suspect {
		t.Errorf("the notes are %v", roll.notes)
	}
}
