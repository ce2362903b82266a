package client

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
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

// B1197. The channel's group has no leader until the script's caller has had its answer.
func TestMessagesOutlastTheirCallAndKeepTheirOrder(t *testing.T) {
	sales := placement.Slot([]byte("sales"))
	var serves atomic.Bool
	var mu sync.Mutex
	var served []string
	ctx, giveUp := context.WithCancel(t.Context())
	c := startFake(t, 1, func(_ int, command string) string {
		switch {
		case strings.Contains(command, "EVAL"):
			return string(resp.Outbox{}.With(sales, []byte("\x05\x05relay\x02id\x07publish\x05sales\x05first")).Append(nil)) + ":7"
		case !serves.Load():
			giveUp()
			return "-CLUSTERDOWN no leader"
		}
		mu.Lock()
		defer mu.Unlock()
		served = append(served, command)
		return ":1"
	}).dial(t, Options{})
	if _, err := c.Eval(ctx, NewScript("sell"), []string{"seat"}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(300 * time.Millisecond) // The relay then rests between its attempts.
	serves.Store(true)
	_, err := c.Send(t.Context(), "PUBLISH", "sales", "second")
	mu.Lock()
	defer mu.Unlock()
	if err != nil || len(served) < 2 || !strings.Contains(served[0], "first") || !strings.Contains(served[len(served)-1], "second") {
		t.Errorf("the channel's leader got %q: %v", served, err)
	}
}
