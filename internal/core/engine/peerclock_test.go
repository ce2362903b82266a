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
	for name, c := range map[string]struct {
		ahead      func(millis int64) int64
		remembered bool
	}{
		"a step":  {func(millis int64) int64 { return millis / 20_000 * 3000 }, true},
		"a drift": {func(millis int64) int64 { return millis / 10 }, false},
	} {
		e := newSwitchboard().engine
		_ = e.Receive(3, header{wall: epoch}.append(make([]byte, 4)))
		for millis := int64(0); millis < 30_000; millis += 100 {
			e.now = Time{time.Duration(millis) * time.Millisecond, epoch + millis}
			_ = e.Receive(2, header{wall: e.now.Wall + c.ahead(millis)}.append(make([]byte, 4)))
		}
		e.policy.Lost(3)
		if got := (host{Engine: e}).Health(3).Wall; (got == e.now.Wall) != c.remembered {
			t.Errorf("after %s, it reads %d", name, got)
		}
	}
}
