package forward

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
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

func TestAProxyTellsNoDisputedTime(t *testing.T) {
	var c clock
	now := time.Now()
	slow := resp.Greeting{UnixMilli: now.UnixMilli() - 10_000, Disputed: true}
	if c.hear(slow, now, now); !c.isDisputed() {
		t.Error("it believes a disputed time")
	}
	c.hear(resp.Greeting{UnixMilli: now.UnixMilli()}, now, now)
	if c.hear(slow, now, now); c.isDisputed() || c.at(now).UnixMilli() != now.UnixMilli() {
		t.Errorf("it has given up a time that it knew, for %v", c.at(now))
	}
}
