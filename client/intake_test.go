package client

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
)

func TestAForwarderHoldsOnlyAFewLongRepliesOfANodeAtOnce(t *testing.T) {
	const links, few = 20, 4
	long := strings.TrimSpace(string(resp.AppendBulk(nil, strings.Repeat("v", 1<<20))))
	c := startFake(t, 1, inTurn(long)).dial(t, Options{ConnsPerNode: links, Timeout: time.Minute, AttemptTimeout: time.Minute})
	held, room := make(chan struct{}, links), make(chan struct{})
	var ended sync.WaitGroup
	for i := range links {
		ended.Add(1)
		c.Go(&Call{Batch: new(resp.Batch), Caller: i + 1, Finished: func(call *Call) {
			defer ended.Done()
			held <- struct{}{}
			if <-room; call.Outcome != Done {
				t.Error(call.Err)
			}
		}})
	}
	<-held
	time.Sleep(500 * time.Millisecond)
	if n := 1 + len(held); n > few {
		t.Errorf("%d long replies were held at once", n)
	}
	close(room)
	ended.Wait()
}
