package dispatch

import (
	"bufio"
	"bytes"
	"errors"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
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

// Their garbage would outrun the collector (B791).
func TestLongRepliesThatFindNoRoomLeaveLittleGarbage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const items, rounds = 4, 40
	for _, length := range []int{30_000, 1_000_000} {
		replyOf := func(letter string) []byte {
			return append(resp.AppendArray(nil, items), bytes.Repeat(resp.AppendBulk(nil, strings.Repeat(letter, length)), items)...)
		}
		from := bufio.NewReaderSize(nil, readBufferBytes)
		arrive := func(text []byte, refusal error) *resp.Batch {
			var r Reply
			from.Reset(bytes.NewReader(text))
			call := Call{Batch: &resp.Batch{Reserve: func(*typed.Values) error { return refusal }}}
			if err := r.readFlat(from, new(typed.Values)); err != nil || call.takeReply(&r) != refusal {
				t.Fatal(err)
			}
			return call.Batch
		}
		kept, refused := arrive(replyOf("k"), nil), replyOf("r")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range rounds {
			arrive(refused, errors.New("no room"))
		}
		runtime.ReadMemStats(&after)
		if made := int(after.TotalAlloc - before.TotalAlloc); made > 64<<20 {
			t.Errorf("%d replies of %d bytes took %d MiB", rounds, len(refused), made>>20)
		}
		got := kept.Reply.Cursor()
		for range got.Next().Int {
			if text := string(got.Next().Bytes); text != strings.Repeat("k", length) {
				t.Errorf("the reply that was kept now has %.20q", text)
			}
		}
	}
}
