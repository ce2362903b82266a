package forward

import (
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	rule "github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

const errResent = "UNCERTAIN a client may have just given up"

// A read before the write holds up its error. The client then times out again, and resends after a longer pause.
func TestACopyThatIsGivenUpIsExpectedAgainAfterALongerPause(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string { return silence })
	for _, pause := range []time.Duration{0, 6 * time.Second} {
		hasty := r.send("SELECT 1", "GET price", "INCR sales", "GET stock")
		hasty.expect("OK")
		time.Sleep(time.Second)
		hasty.leave()
		time.Sleep(pause)
	}
	r.send("SELECT 1", "INCR sales", "GET stock").expect("OK", errResent, "NOTDONE")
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
	again.send("incr a", "select 2", "incr b", "incr c")
	again.expect("UNCERTAIN", "OK", "UNCERTAIN", "done")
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
	brief := r.send(asGoRedis, "INCR {brief}sales", "BLPOP q 0.1") // B940.
	time.Sleep(8 * time.Second)
	over.Store(true)
	goRedis.expect("OK", "done", "job")
	brief.expect("OK", "done", "job")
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
	pooled := r.send("INCR sales")
	pooled.expect("done")
	for _, timeout := range []string{"0.1", "1.5"} {
		pipeline := []string{"INCR {a}sales", "INCR {b}sales", "BLPOP q " + timeout}
		hasty := r.send(pipeline...)
		hasty.expect("done", "done")
		time.Sleep(3500 * time.Millisecond)
		hasty.leave()
		pooled.send(pipeline...).expect(errResent, errResent, errResent)
		pooled.send("INCR {a}sales").expect("done")
	}
}

// B1610. Every push of Sidekiq's begins with the same write.
func TestAPipelineThatOnlyBeginsLikeOneThatWasGivenUpRuns(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, func(attempt) string {
		if over.Load() {
			return "*2\r\n+done\r\n+done\r\n"
		}
		return "-UNCERTAIN the leader was lost\r\n"
	})
	hasty := r.send("select 1", "sadd queues mail", "lpush queue:mail first")
	hasty.expect("OK")
	time.Sleep(3 * time.Second)
	hasty.leave()
	over.Store(true)
	r.send("select 1", "sadd queues mail", "lpush queue:mail second").expect("OK", "done", "done")
	r.send("select 1", "sadd queues mail", "lpush queue:mail first").expect("OK", errResent, errResent)
}

// B1721. redis-rb 4 writes each command of a pipeline by itself.
func TestAWriteThatComesAheadOfItsPipelineIsJudgedWithIt(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, func(a attempt) string {
		if !over.Load() {
			return "-UNCERTAIN the leader was lost\r\n"
		}
		if strings.Contains(a.commands, "queues") && strings.Contains(a.commands, "queue:mail") {
			return "*2\r\n+done\r\n+done\r\n"
		}
		return "+done\r\n"
	})
	push := func(job string) user {
		u := r.send("select 1")
		u.expect("OK")
		u.send("sadd queues mail")
		time.Sleep(10 * time.Millisecond)
		return u.send("lpush queue:mail " + job)
	}
	hasty := push("first")
	time.Sleep(time.Second)
	hasty.leave()
	over.Store(true)
	push("second").expect("done", "done")
	push("first").expect(errResent, errResent)
}

// B1786. The write is not taken while the pop before it is unanswered.
func TestAWriteThatIsHeldUpByAStalledRequestIsNotRunAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string { return silence })
	pipeline := []string{"SELECT 1", "BLPOP q 0.1", "INCR sales"}
	r.send(pipeline...)
	time.Sleep(3 * time.Second)
	r.send(pipeline...).expect("OK", errResent, errResent)
}

// B1785. The write takes several reads, and the end of its connection is stuck behind it.
func TestALargeWriteThatIsResentWhileItsForwarderStandsStillRunsOnce(t *testing.T) {
	t.Parallel()
	var runs atomic.Int64
	r := newRig(t, func(attempt) string {
		runs.Add(1)
		return "+done\r\n"
	})
	write, hasty, again := "RPUSH q "+strings.Repeat("v", 200_000), r.send("PING"), r.send("PING")
	hasty.expect("PONG")
	again.expect("PONG")
	r.standStill(1200*time.Millisecond, func() {
		go func() { hasty.send(write).Close() }()
		go again.send(write)
		time.Sleep(100 * time.Millisecond)
	})
	again.expect("")
	if time.Sleep(300 * time.Millisecond); runs.Load() > 1 {
		t.Fatal("both ran")
	}
}

// B1700.
func TestAWriteThatIsResentWhileItsConnectionStaysOpenIsNotRunAgain(t *testing.T) {
	t.Parallel()
	over := make(chan struct{})
	r := newRig(t, func(attempt) string {
		<-over
		return "+done\r\n"
	})
	first, second := r.send("SELECT 1", "DECR tickets"), r.send("SELECT 1", "DECR seats")
	time.Sleep(3 * time.Second)
	r.send("SELECT 1", "DECR tickets").expect("OK", errResent)
	close(over)
	first.expect("OK", "done")
	second.expect("OK", "done")
	time.Sleep(time.Second)
	first.send("DECR seats").expect(errResent)
	first.send("DECR seats").expect("done")
}

// go-redis has one timeout for a whole pipeline, however well that is being served.
func TestASlowPipelineThatIsResentRunsOnce(t *testing.T) {
	t.Parallel()
	for _, slow := range [][]string{slowCommands()[:1], slowCommands()[2:], {"DBSIZE"}, {"EVAL return 0", "DBSIZE"}, {"FLUSHDB"}} {
		var sales atomic.Int64
		r := newRig(t, func(a attempt) string {
			sales.Add(int64(strings.Count(a.commands, "sales")))
			if time.Sleep(50 * time.Millisecond); a.commands == "COUNTKEYS" {
				return "*2\r\n:0\r\n:0\r\n"
			}
			return "+OK\r\n"
		})
		pipeline := append([]string{"INCR sales"}, slices.Repeat(slow, 200)...)
		hasty := r.send(pipeline...)
		time.Sleep(1200 * time.Millisecond)
		hasty.Close()
		if r.send(pipeline...).expect(errResent); sales.Load() != 1 {
			t.Errorf("before %q, the write was sent %d times", slow, sales.Load())
		}
	}
}

// standStill stops the forwarder for so long, while the test sends something.
func (r *rig) standStill(pause time.Duration, meanwhile func()) {
	r.stalled.Lock()
	defer r.stalled.Unlock()
	r.send("PING")
	time.Sleep(pause)
	meanwhile()
}

// B1611.
func TestAWriteThatWasGivenUpWhileItsForwarderStoodStillIsNotBegun(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows the end of a connection before it is read")
	}
	t.Parallel()
	for _, pause := range []time.Duration{1100 * time.Millisecond, 3 * time.Second} {
		r := newRig(t, func(attempt) string { return "+done\r\n" })
		hasty, again := r.send("SELECT 1"), user{}
		hasty.expect("OK")
		r.standStill(pause, func() {
			hasty.send("INCR sales").Conn.Conn.(*net.TCPConn).CloseWrite()
			again = r.send("SELECT 1", "INCR sales")
		})
		if v, err := hasty.Replies.Read(); !strings.HasSuffix(v.Text, "nothing was done") {
			t.Fatalf("after %v, the first copy got %q, %v", pause, v.Text, err)
		}
		again.expect("OK", "done")
	}
}

// B1787. The write comes on a new connection, or behind a command that the forwarder answers by itself.
func TestAWriteThatWasGivenUpIsNotBegunWhateverCameBeforeIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows the end of a connection before it is read")
	}
	t.Parallel()
	r := newRig(t, func(attempt) string { return "+done\r\n" })
	old, fresh := r.send("PING"), user{}
	old.expect("PONG")
	r.standStill(1100*time.Millisecond, func() {
		old.send("INFO server", "INCR sales").Conn.Conn.(*net.TCPConn).CloseWrite()
		fresh = r.send("PING", "INCR seats")
		fresh.Conn.Conn.(*net.TCPConn).CloseWrite()
	})
	for name, hasty := range map[string]user{"old": old, "new": fresh} {
		hasty.Replies.Read()
		if v, err := hasty.Replies.Read(); !strings.HasSuffix(v.Text, "nothing was done") {
			t.Errorf("the write on the %s connection got %q, %v", name, v.Text, err)
		}
	}
}

// B1788.
func TestAPipelineThatWasSentInPiecesIsNotRunAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "seats") {
			return silence
		}
		return "+done\r\n"
	})
	hasty := r.send("INCR sales")
	hasty.expect("done")
	hasty.send("INCR seats")
	time.Sleep(time.Second)
	hasty.Close()
	if v, _ := r.send("INCR sales", "INCR seats").Replies.Read(); v.Text == "done" {
		t.Fatal("its first write ran twice")
	}
}

// resendElsewhere has a client time out at one node's plain address, and resend its write at another's.
func resendElsewhere(t *testing.T, setting, timeout time.Duration) {
	tokens := make(chan string, 1000)
	hasty := newRigAt(t, &front.Plain{Patience: setting}, nil, func(a attempt) string {
		tokens <- a.token
		return silence
	}).send("SELECT 1", "INCR sales")
	hasty.expect("OK")
	first := <-tokens
	hasty.SetDeadline(time.Now().Add(timeout))
	if _, err := hasty.Replies.Read(); err == nil {
		return // A client that is answered does not resend.
	}
	hasty.Close()
	newRigAt(t, &front.Plain{Patience: setting}, nil, func(a attempt) string {
		if a.token != first {
			return "+ran twice\r\n"
		}
		return "+done\r\n"
	}).send("SELECT 1", "INCR sales").expect("OK", "done")
}

// B1028.
func TestAPlainAddressAnswersBeforeItsClientResendsElsewhere(t *testing.T) {
	t.Parallel()
	resendElsewhere(t, 0, 3*time.Second)
	resendElsewhere(t, 200*time.Millisecond, time.Second)
}

func TestAPlainAddressAnswersAWriteWithinOneSecondByDefault(t *testing.T) {
	t.Parallel()
	resendElsewhere(t, 0, time.Second)
}

// leave returns once the forwarder has seen the end of the connection.
func (u user) leave() {
	u.Conn.Conn.(*net.TCPConn).CloseWrite()
	io.Copy(io.Discard, u.Conn.Conn)
}

// B3244. Two load balancers stand before one node, and the client resends through the other.
func TestACopyThatComesFromAnotherAddressIsRefused(t *testing.T) {
	t.Parallel()
	arrived := make(chan struct{}, 100)
	r := newRigAt(t, &front.Plain{Patience: time.Minute}, nil, func(attempt) string {
		arrived <- struct{}{}
		return silence
	})
	first := r.send("INCR sales")
	<-arrived
	time.Sleep(time.Second)
	first.Conn.Conn.(*net.TCPConn).CloseWrite()
	first.expect("UNCERTAIN")
	again, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", r.addr)
	if err != nil {
		t.Skip("this system has only one address on its loopback:", err)
	}
	defer again.Close()
	again.SetDeadline(time.Now().Add(20 * time.Second))
	io.WriteString(again, "INCR sales\r\n")
	if v, err := resp.NewReader(again).Read(); v.Text != front.ErrResent {
		t.Fatalf("the copy got %q, %v", v.Text, err)
	}
}

// B3243. ioredis resends only what is unanswered, which leaves the WATCH out.
func TestTheCopyOfAWatchedTransactionIsRefused(t *testing.T) {
	t.Parallel()
	for _, watched := range []string{"sales", "another-slot"} {
		arrived := make(chan struct{}, 100)
		r := newRigAt(t, &front.Plain{Patience: 20 * time.Second}, nil, func(a attempt) string {
			if a.token == "" {
				return bulk("ticket")
			}
			arrived <- struct{}{}
			return silence
		})
		first := r.send("WATCH " + watched)
		first.expect("OK")
		first.send("MULTI", "INCR sales", "EXEC").expect("OK", "QUEUED")
		<-arrived
		time.Sleep(time.Second)
		first.Conn.Conn.(*net.TCPConn).CloseWrite()
		first.expect("UNCERTAIN")
		r.send("MULTI", "INCR sales", "EXEC").expect("OK", "QUEUED", errResent)
	}
}

// B3664. Only a tally needs the home to be where a copy with no WATCH would go.
func TestAWatchedTransactionGoesToItsFirstKeyUnlessItHasATally(t *testing.T) {
	t.Parallel()
	for home, plain := range map[string]*front.Plain{"seat": {IsProxy: true}, "sales": tallying()} {
		slots := make(chan uint16, 100)
		r := newRigAt(t, plain, nil, func(a attempt) string {
			if a.token == "" {
				return bulk("ticket")
			}
			slots <- a.slot
			return "-ERR enough\r\n"
		})
		u := r.send("WATCH seat")
		u.expect("OK")
		if u.send("MULTI", "INCR sales", "EXEC").expect("OK", "QUEUED", "ERR enough"); <-slots != placement.Slot([]byte(home)) {
			t.Errorf("it did not go to the slot of %s", home)
		}
	}
}

// B3242. The node has an empty disk, and so learns only later that its cluster has tallies.
func TestAWriteThatAwaitsTheStartHasATally(t *testing.T) {
	t.Parallel()
	var node atomic.Uint64
	plain, asked := tallying(), make(chan struct{}, 1)
	plain.Patience, plain.Tallying.Node = security.Unlimited, node.Load
	plain.Warn = func([]rule.Warning) { // The write has been taken.
		select {
		case asked <- struct{}{}:
		default:
		}
	}
	r := newRigAt(t, plain, nil, func(a attempt) string {
		if strings.HasPrefix(a.commands, "\x00") {
			return "+tallied\r\n"
		}
		return "+bare\r\n"
	})
	r.cluster.Store("")
	u := r.send("INCR sales")
	select {
	case <-asked:
	case <-time.After(20 * time.Second):
		t.Fatal("the write does not wait")
	}
	node.Store(1)
	r.cluster.Store("test")
	u.expect("tallied")
}
