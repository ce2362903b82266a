package cluster

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
)

func TestADiskTakesNoGroupWhileItHasLongBeenHung(t *testing.T) {
	var disk diskWatch
	for i, c := range []struct {
		wait    time.Duration
		refuses bool
	}{{time.Millisecond, false}, {time.Hour, false}, {time.Hour, true}, {time.Second, false}, {time.Hour, false}} {
		now := time.Duration(i+1) * 6 * time.Second
		if got := disk.takesNoGroup(&engine.Status{Local: c.wait}, now); got != c.refuses {
			t.Errorf("at %v, with a wait of %v, it takes no group: %v", now, c.wait, got)
		}
	}
}
