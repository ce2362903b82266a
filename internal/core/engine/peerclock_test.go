package engine

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/wire"
)

func TestALateFrameDoesNotSetAPeersClockBack(t *testing.T) {
	const epoch, hour = 1e12, 3600e3
	e := newSwitchboard().engine
	for _, step := range []struct {
		name       string
		read, echo time.Duration // by this node's clock; an echo of 0 is a frame that is not timed
		told, want int64
	}{
		{"a prompt frame", time.Second, time.Second, 1000, 1000},
		{"one that waited through a pause", 11 * time.Second, 1100 * time.Millisecond, 1100, 11000},
		{"one from after the peer had missed this node", 11 * time.Second, 0, 1500, 11000},
		{"the clock is set back", 12 * time.Second, 12 * time.Second, 12000 - hour, 12000 - hour},
		{"and forward", 13 * time.Second, 0, 13000 + hour, 13000 + hour},
	} {
		e.now = Time{step.read, epoch + step.read.Milliseconds()}
		d := wire.NewDecoder(wire.AppendUints(nil, 1, uint64(step.echo), 0, 0))
		if err := e.Receive(2, header{leading: leading.DecodeHeader(&d), wall: epoch + step.told}.append(make([]byte, 4))); err != nil {
			t.Fatal(err)
		}
		if got := (host{Engine: e}).Health(2).Wall - epoch; got != step.want {
			t.Errorf("%s: the clock reads %d, not %d", step.name, got, step.want)
		}
	}
}

func TestASilentPeersClockOutlastsAnothersStepButNotItsDrift(t *testing.T) {
	const epoch = 1e12
	step := func(millis int64) int64 { return millis / 20_000 * 3000 }
	gain, lose := func(millis int64) int64 { return millis / 10 }, func(millis int64) int64 { return -millis / 10 }
	for name, c := range map[string]struct {
		ahead         func(millis int64) int64
		away, untimed int64 // The live peer is silent for so long before the 20th second, and its frames are untimed for so long after.
		remembered    bool
	}{
		"a step":                       {ahead: step, remembered: true},
		"a drift":                      {ahead: gain},
		"a gain in a silence":          {ahead: gain, away: 19_000},
		"a gain before the first word": {ahead: func(int64) int64 { return 3000 }, away: 20_000},
		"a loss in a silence":          {ahead: lose, away: 19_000, untimed: 200},
		"a freeze of this machine":     {ahead: step, untimed: 200},
		"a silence with good clocks":   {ahead: func(int64) int64 { return 0 }, away: 19_000, untimed: 200, remembered: true},
	} {
		e := newSwitchboard().engine
		_ = e.Receive(3, header{wall: epoch}.append(make([]byte, 4)))
		for millis := int64(100); millis < 25_000; millis += 100 {
			e.now = Time{time.Duration(millis) * time.Millisecond, epoch + millis}
			echo := e.now.Monotonic
			if since := millis - 20_000; since < 0 && -since < c.away {
				continue
			} else if since >= 0 && since < c.untimed {
				echo = 0
			}
			d := wire.NewDecoder(wire.AppendUints(nil, 1, uint64(echo), 0, 0))
			_ = e.Receive(2, header{leading: leading.DecodeHeader(&d), wall: e.now.Wall + c.ahead(millis)}.append(make([]byte, 4)))
		}
		e.policy.Lost(3)
		if got := (host{Engine: e}).Health(3).Wall; (got == e.now.Wall) != c.remembered {
			t.Errorf("after %s, it reads %d", name, got)
		}
	}
}
