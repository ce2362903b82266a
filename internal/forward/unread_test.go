package forward

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// B1481. go-redis reads no reply until it has sent its whole pipeline, and sends that again if it cannot.
func TestAHugePipelineThatCannotBeSentInTimeRunsOnce(t *testing.T) {
	for name, c := range map[string]struct {
		database string
		timeout  time.Duration
		stalls   bool
	}{
		"a slow cluster":                  {"0", 3 * time.Second, false},
		"a stall":                         {"0", 3 * time.Second, true},
		"an end that is stuck in the way": {"1", 1200 * time.Millisecond, true},
	} {
		var firsts atomic.Int64
		r := newRig(t, func(a attempt) string {
			if a.first {
				firsts.Add(int64(strings.Count(a.commands, "first")))
			}
			if time.Sleep(50 * time.Millisecond); c.stalls {
				return "-UNCERTAIN the leader was lost\r\n"
			}
			return "+OK\r\n"
		})
		thousand := []byte(strings.Repeat("MSET train:12:coach:7:seat:41 sold train:13:coach:7:seat:41 sold\r\n", 1000))
		for range 2 {
			u := r.send("SELECT " + c.database)
			u.expect("OK")
			u.SetWriteDeadline(time.Now().Add(c.timeout))
			for _, err := u.Write(append([]byte("INCR first\r\n"), thousand...)); err == nil; {
				_, err = u.Write(thousand)
			}
			u.Close()
		}
		if firsts.Load() != 1 {
			t.Errorf("with %s, its first write was sent %d times", name, firsts.Load())
		}
	}
}

// Refusing is faster than sending, so the forwarder's input can run out between two commands.
func TestEachCommandOfALongCopyGetsItsOwnReplyAndNoneRuns(t *testing.T) {
	var runs atomic.Int64
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "last") {
			return silence
		}
		runs.Add(1)
		return "+OK\r\n"
	})
	const parts, writes = 5, 400
	part := strings.Repeat("MSET a 1 k 1\r\n", writes) + "PING\r\nMULTI\r\nINCR k\r\nEXEC\r\n"
	hasty := r.send()
	hasty.Write([]byte(strings.Repeat(part, parts) + "GET last\r\n"))
	hasty.expect(make([]string, parts*(writes+4))...)
	time.Sleep(time.Second)
	hasty.leave()

	before, again := runs.Load(), r.send()
	for range parts {
		again.Write([]byte(part))
		for i := range writes {
			if v, err := again.Replies.Read(); v.Kind != resp.Error {
				t.Fatalf("command %d got %q, %v", i+1, v.Text, err)
			}
		}
		again.expect("PONG", "OK", "QUEUED", errResent)
	}
	if again.send("GET last").expect("TRYAGAIN"); runs.Load() != before {
		t.Errorf("%d writes ran again", runs.Load()-before)
	}
	again.send("SET next 1").expect("OK")
}
