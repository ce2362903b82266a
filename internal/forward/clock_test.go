package forward

import (
	"testing"
	"time"
)

func TestTheProxysClockFollowsTheClustersAndNoSlowAnswer(t *testing.T) {
	start := time.Now()
	for _, ahead := range []time.Duration{0, 15 * time.Minute, -15 * time.Minute} {
		var c clock
		cluster := start.Round(0).Add(ahead)
		c.learn(cluster, start, start)
		c.learn(cluster.Add(time.Second), start.Add(time.Second), start.Add(5*time.Second))
		if off := c.at(start.Add(time.Minute)).Sub(cluster.Add(time.Minute)); off != 0 {
			t.Errorf("with the cluster %v ahead, the proxy is %v off", ahead, off)
		}
	}
}
