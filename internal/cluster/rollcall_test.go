package cluster

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
)

// Nodes 2 and 3 answer at once, and the others as each case says.
func TestANodeAsksWhetherItWasGivenUpBeforeItServes(t *testing.T) {
	const never = time.Minute
	starting := answer{CallsRoll: true}
	for name, tc := range map[string]struct {
		near         answer
		far          *answer // nil if no connection is made
		delay, waits time.Duration
	}{
		"the survivors are far away":     {starting, &answer{Lost: true}, time.Second, never},
		"all start together":             {starting, &starting, time.Millisecond, time.Millisecond},
		"the others' processes are down": {starting, nil, 0, 0},
		"their machines are down":        {starting, nil, 2 * time.Second, rollCallMax},
		"it starts beside running nodes": {answer{}, nil, 2 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, saved := open(t, t.TempDir()), foundWith(t, "an earlier process's")
			for i := range saved.Nodes {
				saved.Nodes[i].Peer = saved.Nodes[i].Name
			}
			m.config.Dial = func(_ context.Context, addr string) (net.Conn, error) {
				a := &tc.near
				if addr > "n3" {
					time.Sleep(tc.delay)
					a = tc.far
				}
				if a == nil {
					return nil, errors.New("no connection")
				}
				ours, theirs := net.Pipe()
				go func() {
					defer theirs.Close()
					if gossip.ReadFrame(theirs, new(hello), helloBytesMax) == nil {
						_ = gossip.WriteFrame(theirs, a)
					}
				}()
				return ours, nil
			}
			if err := m.admitAs(saved.Node(1), saved); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), never)
			defer cancel()
			start := time.Now()
			if _, err := m.Admission(ctx); err != nil {
				t.Fatal(err)
			}
			select {
			case <-m.MayServe():
			case <-ctx.Done():
			}
			if time.Since(start) != tc.waits {
				t.Errorf("%s: it has waited for %v", name, time.Since(start))
			}
			time.Sleep(never)
		})
	}
}
