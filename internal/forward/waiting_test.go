package forward

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/resp"
)

func pending(left time.Duration) string {
	return string(resp.Exact.AppendItem(nil, reply.NextTry{Left: left}.Item()))
}

// block returns once a pop waits at a leader that never answers that try. A resend of its token gets the record.
func block(t *testing.T, record string) (*rig, user) {
	var token atomic.Value
	waiting := make(chan struct{}, 100)
	r := newRig(t, func(a attempt) string {
		switch {
		case a.waits:
			token.Store(a.token)
			waiting <- struct{}{}
			return silence
		case a.token == token.Load():
			return record
		}
		return pending(time.Hour)
	})
	u := r.send("BLPOP q 3600")
	<-waiting
	return r, u
}

func TestAStoppingForwarderSettlesItsWaits(t *testing.T) {
	t.Parallel()
	for record, want := range map[string][]string{bulk("job"): {"job", "EOF"}, pending(time.Hour): {"EOF"}} {
		r, u := block(t, record)
		r.stop()
		u.expect(want...)
	}
}

func TestAWaitEndsWhenItsNodeStaysInAMinority(t *testing.T) {
	t.Parallel()
	r, u := block(t, pending(time.Hour))
	r.trouble.Store("CLUSTERDOWN this node is cut off")
	u.expect("CLUSTERDOWN")
}

func TestAWaitIsAnsweredSoonAfterItsTimeoutThoughItsLeaderIsSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(a attempt) string {
		if a.waits {
			return silence
		}
		return pending(100 * time.Millisecond)
	})
	u := r.send("BLPOP q 0.1")
	u.SetDeadline(time.Now().Add(9 * time.Second)) // go-redis gives up 10 s after the timeout.
	u.expect("UNCERTAIN")
}
