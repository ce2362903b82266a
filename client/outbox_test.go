package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// B803.
func TestALossIsReportedUntilItsLeaderKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var losses Losses
		tries := 0
		leader := func(call *Call) {
			if tries++; tries < 5 {
				call.Outcome, call.Err = NotDone, fmt.Errorf("%w: %w", ErrNotDone, resp.ServerError("OOM"))
			} else {
				call.Outcome = Done
			}
			call.Finished(call)
		}
		losses.Report(t.Context(), 7, leader)
		time.Sleep(time.Minute)
		losses.mu.Lock()
		defer losses.mu.Unlock()
		if tries != 5 || len(losses.reporting) > 0 {
			t.Errorf("it was sent %d times, and %v are left", tries, losses.reporting)
		}
	})
}
