package backup

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// copyAfter has a copy fail after each of the times, and then succeed. No node can be asked for news.
func copyAfter(t *testing.T, failures ...time.Duration) error {
	l := &leaders{Overview: &cluster.Overview{
		Nodes:  []cluster.NodeOverview{{Node: placement.Node{ID: 1, Addrs: placement.Addrs{Client: "no port"}}}},
		Groups: []cluster.GroupOverview{{Leader: 1}},
	}}
	return l.at(t.Context(), 0, func(string) error {
		if len(failures) == 0 {
			return nil
		}
		time.Sleep(failures[0])
		failures = failures[1:]
		return io.EOF
	})
}

func TestACopyThatGoesWellSpendsNoPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := copyAfter(t, time.Second, 24*time.Second, 0, 0, time.Minute); err != nil {
			t.Error(err)
		}
		start := time.Now()
		if copyAfter(t, make([]time.Duration, 1000)...) == nil || time.Since(start) > patience+time.Second {
			t.Errorf("it kept on for %s", time.Since(start))
		}
	})
}
