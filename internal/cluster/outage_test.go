package cluster

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

func TestAClusterFailsOnlyAfterALongOutage(t *testing.T) {
	var stopped, serving, restoring group.Condition
	serving.Commits, restoring.Commits, restoring.Restoring = true, true, true
	var o outage
	var now time.Duration
	for _, step := range []struct {
		name         string
		condition    group.Condition
		paused, runs time.Duration
		failed       bool
	}{
		{"a start", stopped, 0, time.Second, true},
		{"the first commit", serving, 0, 0, false},
		{"a slow failover", stopped, 0, 13 * time.Second, false},
		{"an outage", stopped, 0, 3 * time.Second, true},
		{"its end", serving, 0, time.Second, false},
		{"a long pause", stopped, time.Hour, time.Second, false},
		{"a restore", restoring, 0, 0, true},
	} {
		conditions := []group.Condition{stopped, step.condition}
		now += step.paused
		for end := now + step.runs; now < end; now += 50 * time.Millisecond {
			o.count(now, func() []group.Condition { return conditions })
		}
		if got := o.failed(conditions); got != step.failed {
			t.Errorf("after %s, failed is %t", step.name, got)
		}
	}
}
