package forward

import (
	"io"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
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

func TestAPopBehindAWriteGetsItsItemIfItsClientOutwaitsTheDefaultTimeout(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, func(a attempt) string {
		switch {
		case strings.Contains(a.commands, "sales"):
			return "+done\r\n"
		case over.Load():
			return bulk("job")
		}
		return "-UNCERTAIN the leader was lost\r\n"
	})
	goRedis := r.send(asGoRedis, "INCR sales", "BLPOP q 2")
	redisPy := r.send("CLIENT SETINFO lib-name redis-py", "CLIENT SETINFO lib-ver 8.0.0", "INCR sales", "BLPOP q 4")
	time.Sleep(8 * time.Second)
	over.Store(true)
	goRedis.expect("OK", "done", "job")
	redisPy.expect("OK", "OK", "done", "job")
}

func TestAWriteIsNotRunAgainWhenItsClientGivesUpALatePopBehindIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "sales") {
			return "+done\r\n"
		}
		return "-UNCERTAIN the leader was lost\r\n"
	})
	pooled := r.send(asGoRedis, "INCR sales")
	pooled.expect("OK", "done")
	for range 2 {
		hasty := r.send(asGoRedis, "INCR {a}sales", "INCR {b}sales", "BLPOP q 1.5")
		hasty.expect("OK", "", "") // The second time, it is taken for a copy itself.
		time.Sleep(3500 * time.Millisecond)
		hasty.leave()
		io.WriteString(pooled, "INCR {a}sales\r\nINCR {b}sales\r\n")
		pooled.expect("UNCERTAIN a client has just given up", "UNCERTAIN a client has just given up")
		io.WriteString(pooled, "INCR {a}sales\r\n")
		pooled.expect("done")
	}
}

// B1610. Every push of Sidekiq's begins with the same write.
func TestAPipelineThatOnlyBeginsLikeOneThatWasGivenUpRunsItsOtherWrites(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "second") {
			return "+done\r\n"
		}
		return "-UNCERTAIN the leader was lost\r\n"
	})
	hasty := r.send("select 1", "sadd queues mail", "lpush queue:mail first")
	hasty.expect("OK")
	time.Sleep(3 * time.Second)
	hasty.leave()
	r.send("select 1", "sadd queues mail", "lpush queue:mail first").expect("OK", "UNCERTAIN a client", "UNCERTAIN a client")
	r.send("select 1", "sadd queues mail", "lpush queue:mail second").expect("OK", "", "done")
}

// B1611.
func TestAWriteThatWasGivenUpWhileItsForwarderStoodStillIsNotBegun(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows the end of a connection before it is read")
	}
	t.Parallel()
	r := newRig(t, func(attempt) string { return "+done\r\n" })
	hasty := r.send("SELECT 1")
	hasty.expect("OK")
	r.stalled.Lock()
	r.send("PING")
	time.Sleep(3 * time.Second)
	io.WriteString(hasty, "INCR sales\r\n")
	hasty.Conn.Conn.(*net.TCPConn).CloseWrite()
	again := r.send("SELECT 1", "INCR sales")
	r.stalled.Unlock()
	if v, err := hasty.Replies.Read(); !strings.HasSuffix(v.Text, "nothing was done") {
		t.Fatalf("the first copy got %q, %v", v.Text, err)
	}
	again.expect("OK", "done")
}

// leave returns once the forwarder has seen the end of the connection.
func (u user) leave() {
	u.Conn.Conn.(*net.TCPConn).CloseWrite()
	io.Copy(io.Discard, u.Conn.Conn)
}
