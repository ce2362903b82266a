package patience

import (
	"slices"
	"testing"
	"time"
)

// announcing returns a client whose volley has been announced, and the frame that did so.
func announcing(t *testing.T, commands, verdicts string) (*client, []byte) {
	c := (&forwarder{t: t}).connect()
	c.AnnounceTo(NewAnnouncer(1 << 40))
	c.send(commands, verdicts)
	return c, slices.Clone(c.announcer.Frame(c.now, false))
}

func TestAWitnessWarnsOnlyOfWhatWasNotAnsweredInTime(t *testing.T) {
	for answeredAt, warnings := range map[time.Duration]int{10 * ms: 0, Brief: 0, GiveUpAfter: 1} {
		c, frame := announcing(t, "a b", "RR")
		var w Witness
		if err := w.Take(0, 1, frame); err != nil || len(w.Warn(warnAfter-1)) != 0 || len(w.Warn(warnAfter)) != 1 {
			t.Fatalf("the witness did not warn from the right time, or got %v", err)
		}
		c.now = answeredAt
		c.answer(2)
		// The witness may have stood still itself, and so read this late.
		if err := w.Take(5*time.Second, 1, c.announcer.Frame(c.now+leavesWithin, true)); err != nil {
			t.Fatal(err)
		}
		if got := w.Warn(5 * time.Second); len(got) != warnings {
			t.Errorf("after an answer at %v, it warns of %+v", answeredAt, got)
		}
		if w.Warn(time.Minute); len(w.orphans)+len(w.announcers) > 0 {
			t.Error("it kept something for good")
		}
	}
}

func TestReadsAreNotAnnounced(t *testing.T) {
	if _, frame := announcing(t, "get get", "RR"); frame != nil {
		t.Errorf("got the frame %q", frame)
	}
}

func TestAFrameThatIsCutShortIsRefused(t *testing.T) {
	_, frame := announcing(t, "a b", "RR")
	for _, length := range []int{0, 7, 9, len(frame) - 1} {
		if new(Witness).Take(0, 1, frame[:length]) == nil {
			t.Errorf("%d of its %d bytes were taken", length, len(frame))
		}
	}
}
