package forward

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// Otherwise the client would time out again before it read the write's error, and resend after a longer pause.
func TestTheReadsOfAResentPipelineDoNotHoldUpItsError(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string { return silence })
	hasty := r.send("SELECT 1", "GET price", "INCR sales", "GET stock")
	hasty.expect("OK")
	time.Sleep(3 * time.Second)
	hasty.Close()
	again := r.send("SELECT 1")
	again.expect("OK")
	io.WriteString(again, "GET price\r\nINCR sales\r\nGET stock\r\n")
	again.SetDeadline(time.Now().Add(15 * time.Second))
	again.expect("NOTDONE", "UNCERTAIN a client has just given up", "NOTDONE")
}

func TestLateWritesWhoseRepliesWereNotReadAreNotRunAgain(t *testing.T) {
	t.Parallel()
	over := make(chan struct{})
	r := newRig(t, func(attempt) string {
		<-over
		return "+done\r\n"
	})
	hasty := r.send("client setinfo lib-name ioredis", "select 1", "incr a", "select 2", "incr b")
	hasty.expect("OK", "OK")
	time.Sleep(3 * time.Second)
	close(over)
	hasty.expect("done", "OK", "done")
	hasty.Conn.Conn.(*net.TCPConn).SetLinger(0) // A client that closes with replies unread resets its connection.
	hasty.Close()
	again := r.send("client setinfo lib-name ioredis", "select 1")
	again.expect("OK", "OK")
	io.WriteString(again, "incr a\r\nselect 2\r\nincr b\r\nincr c\r\n")
	again.expect("UNCERTAIN", "OK", "UNCERTAIN", "done")
}

func TestGoRedisIsNotKeptWaitingForUsingSidekiqsKeys(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "queues") {
			return "+done\r\n"
		}
		return "-UNCERTAIN the leader was lost\r\n"
	})
	for greeting, write := range map[string]string{"ping": "incr sales\r\n", "hello 2": "lpush queue:mail job\r\n"} {
		u := r.send(greeting, "select 1", "sadd queues mail")
		u.expect("", "OK", "done")
		io.WriteString(u, write)
		u.SetDeadline(time.Now().Add(15 * time.Second))
		u.expect("UNCERTAIN")
	}
}
