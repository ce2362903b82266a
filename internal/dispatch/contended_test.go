package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAContendedWriteIsNotSentAgainWithLittleTimeLeft(t *testing.T) {
	for _, refusal := range []string{typed.Contended, "TRYAGAIN"} {
		f := startFake(t, 1, func(int, string) string { return "-" + refusal })
		c := f.dial(t, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), retry.ContendedTime)
		defer cancel()
		r := c.Await(ctx, &Call{Batch: &resp.Batch{Commands: []byte("write"), Writes: true, Spans: refusal != typed.Contended}, Caller: 1})
		if r.Outcome == Done || r.Attempts > 1 {
			t.Errorf("it has outcome %v after %d attempts", r.Outcome, r.Attempts)
		}
	}
}

func TestAContendedWriteOfAJobQueueGoesOnWhileItsClientStays(t *testing.T) {
	for _, stays := range []bool{true, false} {
		var refused atomic.Bool
		c := startFake(t, 1, func(int, string) string {
			if refused.Swap(true) {
				return "+OK"
			}
			return "-" + typed.Contended
		}).dial(t, Options{})
		batch := &resp.Batch{Commands: []byte("write"), Writes: true, Waiting: retry.Waiting{Sender: sender{stays}, OutTrouble: true}}
		ended := make(chan Result, 1)
		c.Go(&Call{Batch: batch, Deadline: time.Now().Add(retry.ContendedTime), Finished: func(call *Call) { ended <- call.Result }})
		if r := <-ended; (r.Outcome == Done) != stays {
			t.Errorf("its client stays: %v, and it has outcome %v: %v", stays, r.Outcome, r.Err)
		}
	}
}

type sender struct{ stays bool }

func (s sender) StaysPatient() bool       { return s.stays }
func (sender) IsAbandoned(time.Time) bool { return false }
