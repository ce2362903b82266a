package plain

import (
	"strconv"
	"testing"
	"time"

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
