package client

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// B803, B1197 and B1303. The channel's leader answers the relay and the report of its loss in these ways.
func TestACallIsDoneOnlyOnceItsMessagesAreSettled(t *testing.T) {
	const noLeader, full = "-CLUSTERDOWN no leader", "-OOM it is full"
	for what, c := range map[string]struct {
		relay    []string
		report   string
		err      error
		reported bool
	}{
		"the relay is logged":               {relay: []string{"+OK"}},
		"it is logged after a failover":     {relay: []string{noLeader, noLeader, noLeader, "+OK"}},
		"it is refused, and a gap logged":   {relay: []string{full}, report: "+OK", reported: true},
		"the gap is refused too":            {relay: []string{full}, report: "-NOPERM no", reported: true, err: ErrUnknown},
		"the channel has no leader in time": {relay: []string{noLeader}, report: "+OK", err: ErrUnknown},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			var reported atomic.Bool
			relay := inTurn(c.relay...)
			f := startFake(t, 1, func(_ int, command string) string {
				switch {
				case strings.Contains(command, "EVAL"):
					outbox := resp.Outbox{}.With(placement.Slot([]byte("sales")), []byte("\x05\x05relay\x02id\x07publish\x05sales\x05first"))
					return string(outbox.Append(nil)) + ":7"
				case strings.Contains(command, "first"):
					return relay(0, command)
				case !strings.Contains(command, "relay"):
					return "+OK"
				}
				reported.Store(true)
				return c.report
			})
			timeout := 20 * time.Second
			if slices.Equal(c.relay, []string{noLeader}) {
				timeout = time.Second
			}
			_, err := f.dial(t, Options{Timeout: timeout}).Eval(t.Context(), NewScript("sell"), []string{"seat"})
			if !errors.Is(err, c.err) || reported.Load() != c.reported {
				t.Errorf("it ended with %v, after %q", err, f.commands())
			}
		})
	}
}
