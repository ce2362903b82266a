package dispatch

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/tcp"
)

func TestAForwarderDoesNotWaitForALeaderThatHasStoppedReading(t *testing.T) {
	t.Parallel()
	resumed := make(chan struct{})
	f := startFake(t, 1, func(int, string) string {
		<-resumed
		return "+OK"
	})
	narrow := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := tcp.Dial(ctx, addr)
		if err == nil {
			err = conn.(*net.TCPConn).SetWriteBuffer(16 << 10)
		}
		return conn, err
	}
	c, err := Dial(t.Context(), Options{Addrs: f.addrs, Dial: narrow, Timeout: time.Hour, AttemptTimeout: time.Hour}, Proxy)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	var ended sync.WaitGroup
	var values []string
	for i := range crowdMin - 1 {
		values = append(values, strings.Repeat(fmt.Sprint(i%10), batchBytesMax-1000+i))
		ended.Add(1)
		c.GoAll([]*Call{{Command: set("k", values[i]), Finished: func(call *Call) {
			defer ended.Done()
			if call.Err != nil {
				t.Error(call.Err)
			}
		}}})
		time.Sleep(5 * time.Millisecond) // The writer then has nothing to do, so the next write is GoAll's own.
	}
	close(resumed)
	ended.Wait()
	if !slices.EqualFunc(f.commands(), values, func(got, value string) bool { return strings.HasSuffix(got, " SET k "+value) }) {
		t.Errorf("the leader got %d commands, which are not the %d that were sent", len(f.commands()), len(values))
	}
}
