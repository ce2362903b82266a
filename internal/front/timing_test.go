package front

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/phases"
)

func TestThePhasesOfARequestAddUpToItsWait(t *testing.T) {
	for name, c := range map[string]struct {
		line timeline
		want []time.Duration
	}{
		"answered in a later turn": {timeline{left: 11, taken: 13, ran: 16, lastTurn: 20, answered: 25}, []time.Duration{1, 2, 3, 4, 5, 6}},
		"answered in its own turn": {timeline{left: 11, taken: 13, lastTurn: 13, answered: 25}, []time.Duration{1, 2, 12, 0, 0, 6}},
		"never taken":              {timeline{left: 11}, nil},
	} {
		c.line.arrived, c.line.recorder = 10, phases.NewRecorder("write", requestPhases...)
		c.line.record(31)
		if got := c.line.recorder.Table().Between(0, 1).Times; !slices.Equal(got, c.want) {
			t.Errorf("%s: the phases took %v, and not %v", name, got, c.want)
		}
	}
}
