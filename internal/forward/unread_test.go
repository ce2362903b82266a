package forward

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

// go-redis reads no reply until it has sent its whole pipeline, and sends that again if it cannot, or if a reply is missing (B1481).
func TestAHugePipelineThatIsCutShortIsReadToItsEnd(t *testing.T) {
	r := newRig(t, func(attempt) string { return silence })
	u := r.send("CLIENT SETINFO lib-name go-redis(,go1.26)")
	const thousands = 3000
	thousand := []byte(strings.Repeat("HINCRBY sales-by-seat train:12:coach:7:seat:41 1\r\n", 1000))
	for i := range thousands {
		u.SetWriteDeadline(time.Now().Add(5 * time.Second))
		if _, err := u.Write(thousand); err != nil {
			t.Fatalf("the forwarder has stopped reading after %d commands: %v", i*1000, err)
		}
	}
	u.expect("OK")
	for i := range thousands * 1000 {
		if v, err := u.Replies.Read(); v.Kind != resp.Error {
			t.Fatalf("command %d got %q, %v", i+1, v.Text, err)
		}
	}
}

// The rest of this one fits in what is read ahead.
func TestEachCommandOfALongPipelineThatIsCutShortGetsItsOwnReply(t *testing.T) {
	r := newRig(t, func(attempt) string {
		time.Sleep(100 * time.Millisecond)
		return "+OK\r\n"
	})
	const slow, parts, writes = 40, 100, 5000
	part := append(slices.Repeat([]string{"INCR k"}, writes), "PING", "MULTI", "INCR k", "EXEC", "INCR k", "INCR k", "SELECT 0")
	u := r.send(slices.Concat([]string{"CLIENT SETINFO lib-name go-redis(,go1.26)"}, slices.Repeat([]string{"MSET a 1 k 1"}, slow), slices.Repeat(part, parts))...)
	u.expect(make([]string, 1+slow)...)
	u.expect(append(slices.Repeat([]string{"NOTDONE"}, writes), "PONG", "OK", "QUEUED", "NOTDONE", "NOTDONE", "NOTDONE", "OK")...)
	for range parts - 1 { // A pause in the sending would begin a new pipeline, whose writes run.
		u.expect(append(make([]string, writes), "PONG", "OK", "QUEUED", "", "", "", "OK")...)
	}
}

// By itself, this client needs 1.5 s to send its pipeline.
func TestAPipelineThatIsSlowToSendIsReadInTime(t *testing.T) {
	known.Bug(t, 1481, "could not be sent")
	u := newRig(t, func(attempt) string { return silence }).send("CLIENT SETINFO lib-name go-redis(,go1.26)")
	u.SetWriteDeadline(time.Now().Add(3 * time.Second))
	u.Write([]byte("INCR "))
	piece := []byte(strings.Repeat("train:12:coach:7:seat:41\r\nINCR ", 30_000))
	for range 150 {
		if _, err := u.Write(piece); err != nil {
			t.Fatalf("the pipeline could not be sent within go-redis's timeout: %v", err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Refusing is faster than sending, so the forwarder's input can run out between two commands.
func TestAPipelineStaysCutShortWhileItsRepliesAreUnread(t *testing.T) {
	var ranLate atomic.Bool
	r := newRig(t, func(a attempt) string {
		ranLate.Store(strings.Contains(a.commands, "late"))
		time.Sleep(100 * time.Millisecond)
		return "+OK\r\n"
	})
	const slow, writes = 40, 600_000
	u := r.send(slices.Concat([]string{"CLIENT SETINFO lib-name go-redis(,go1.26)"}, slices.Repeat([]string{"MSET a 1 k 1"}, slow), slices.Repeat([]string{"INCR k"}, writes))...)
	time.Sleep(3 * time.Second)
	u.Write([]byte("INCR late\r\n"))
	time.Sleep(100 * time.Millisecond)
	u.expect(append(make([]string, 1+slow+writes), "NOTDONE")...)
	if ranLate.Load() {
		t.Error("a write ran after the cut")
	}
	u.Write([]byte("SET next 1\r\n"))
	u.expect("OK")
}
