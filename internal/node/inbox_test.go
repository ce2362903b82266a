package node

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/resp"
)

func TestABurstIsTakenAndOverloadIsRefused(t *testing.T) {
	now := time.Now()
	in, turn := &inbox{wake: func() {}, calmAt: now}, &inputs{}
	offer := func(requests, wantRefused int, took time.Duration) {
		t.Helper()
		if refused := len(in.addRequests(make([]*group.Request, requests))); refused != wantRefused {
			t.Fatalf("%d of %d were refused, not %d", refused, requests, wantRefused)
		}
		now = now.Add(took)
		in.swap(turn, now)
	}
	offer(burstRequestsMax+5, 5, burstTimeMax)
	offer(10_000, 0, time.Millisecond)
	offer(10_000, 10_000-turnRequestsFull, time.Millisecond)
	offer(resp.PipelineDepthMax, 0, time.Millisecond) // all that one connection can send
	offer(10, 0, time.Millisecond)
	offer(10_000, 0, time.Millisecond)
}
