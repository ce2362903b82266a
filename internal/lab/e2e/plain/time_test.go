package plain

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

func TestTimeIsTheClustersAtEveryAddress(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Plain: true, Prepare: func(n *lab.Node) {
		e2e.WithFaults(n)
		step := map[bool]time.Duration{false: time.Hour, true: 2 * time.Hour}[n.Name == "n1"]
		e2e.NoError(t, n.Suffer(fault.Conditions{WallStep: step}))
	}})
	for name, addr := range map[string]string{"a cluster address": c.Nodes[0].Addr, "a plain address": c.Nodes[0].Plain, "the proxy": startProxy(t, c).Addr} {
		for _, ask := range [][]string{{"TIME"}, {"EVAL", "return redis.call('time')", "0"}} {
			told, err := e2e.AskNode(t, addr, ask...)
			e2e.NoError(t, err)
			seconds, err := strconv.ParseInt(told.Items[0].Text, 10, 64)
			e2e.NoError(t, err)
			if off := time.Until(time.Unix(seconds, 0)) - time.Hour; off.Abs() > time.Minute {
				t.Errorf("at %s, %s is %v off", name, ask[0], off)
			}
		}
	}
}

// B1362.
func TestAScriptsTimeGoesBackOnlyOnceAnOperatorHasResetIt(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Plain: true, Prepare: func(n *lab.Node) {
		e2e.WithFaults(n)
		e2e.NoError(t, n.Suffer(fault.Conditions{WallStep: time.Hour}))
	}})
	stock := redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain})
	defer stock.Close()
	const stamps = "local now = redis.call('time')[1]; for _, key in ipairs(KEYS) do redis.call('set', key, now) end; return now"
	stamp := func(keys ...string) (ahead time.Duration, _ error) {
		seconds, err := stock.Eval(t.Context(), stamps, keys).Int64()
		return time.Until(time.Unix(seconds, 0)).Round(time.Hour), err
	}
	stampsAt := func(want time.Duration) {
		t.Helper()
		e2e.Eventually(t, func() error {
			if ahead, err := stamp("a", "b", "c"); err != nil || ahead != want {
				return fmt.Errorf("TIME is %v ahead, %v", ahead, err)
			}
			return nil
		})
	}
	stampsAt(time.Hour)

	c.Each((*lab.Node).Kill)
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Suffer(fault.Conditions{}))
	}
	e2e.Restart(t, c)
	for _, keys := range [][]string{{"a"}, {"b"}, {"fresh", "c"}} {
		e2e.Eventually(t, func() error {
			if _, err := stamp(keys...); err == nil {
				t.Fatalf("TIME has gone back for %v", keys)
			} else if !strings.Contains(err.Error(), "tappet time reset") {
				return err
			}
			return nil
		})
	}
	e2e.Eventually(t, func() error { _, err := c.Tappet(t.Context(), "time", "reset", c.URL(c.Nodes[0].Addr)); return err })
	stampsAt(0)
}
