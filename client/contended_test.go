package client

import (
	"context"
	"testing"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/resp"
)

func TestAContendedWriteIsNotSentAgainWithLittleTimeLeft(t *testing.T) {
	for _, refusal := range []string{typed.Contended, "TRYAGAIN"} {
		f := startFake(t, 1, func(int, string) string { return "-" + refusal })
		c := f.dial(t, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), contendedTime)
		defer cancel()
		r := c.await(ctx, &Call{Batch: &resp.Batch{Commands: []byte("write"), Writes: true, Spans: refusal != typed.Contended}, Caller: 1})
		if r.Outcome == Done || r.Attempts > 1 {
			t.Errorf("it has outcome %v after %d attempts", r.Outcome, r.Attempts)
		}
	}
}
