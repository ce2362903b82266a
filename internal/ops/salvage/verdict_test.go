package salvage

import (
	"errors"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// B3221
func TestAStandbysBackupIsUnprovenAndHalfACopyIsRefused(t *testing.T) {
	s := surveyOf()
	s.layout.Slots = placement.EvenSlots(1)
	s.place(1, 3, 5, 1, 2, 3, 4, 5)
	s.group(1).mirror, s.group(2).unseeded = true, true // The second has no slots.
	if unproven, err := s.verdict(); !strings.Contains(unproven, "of a standby") || err != nil {
		t.Errorf("a whole standby gives %q, %v", unproven, err)
	}
	s.group(1).unseeded = true
	if unproven, err := s.verdict(); !errors.Is(err, ErrTooFew) {
		t.Errorf("half a copy gives %q, %v", unproven, err)
	}
	s.AcceptLoss = true
	if unproven, err := s.verdict(); !strings.Contains(unproven, "had not finished copying") || err != nil {
		t.Errorf("with the loss accepted, it gives %q, %v", unproven, err)
	}
}
