package forward

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	rule "github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAJobQueueWaitsOutALongOutage(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, outage(&over))
	producer, worker := r.send("SELECT 1", "LPUSH q job"), r.send("SELECT 1", "BRPOP q 1")
	time.Sleep(28 * time.Second)
	over.Store(true)
	producer.expect("OK", "done")
	worker.expect("OK", "done")
}

// outliveToken answers as a group does that was lost with a first attempt, and has served others for 30 s since.
func outliveToken(a attempt) string {
	if strings.Contains(a.commands, command.Void) {
		return ":0\r\n"
	}
	if a.first {
		return "-UNCERTAIN the leader was lost\r\n"
	}
	return "-" + command.TokenTooOld.String() + "\r\n"
}

// A worker reconnects after that, but exits after an error.
func TestAWorkersWaitThatOutlivesItsTokenEndsItsConnection(t *testing.T) {
	t.Parallel()
	newRig(t, outliveToken).send("SELECT 1", "BRPOP q 1").expect("OK", "EOF")
}

func TestAJobQueuesWriteThatOutlivesItsTokenGetsNoError(t *testing.T) {
	t.Parallel()
	known.Bug(t, 711, "UNCERTAIN this token")
	u := newRig(t, outliveToken).send("SELECT 1", "LPUSH q job")
	u.expect("OK")
	if v, _ := u.Replies.Read(); v.Kind == resp.Error {
		t.Fatal(v.Text)
	}
}

func TestAWriteThatNeverRanTakesANewTokenAfterALongOutage(t *testing.T) {
	t.Parallel()
	for _, commands := range [][]string{{"SELECT 1", "LPUSH q job"}, {"SELECT 0", "BRPOP q 1"}} {
		var voided atomic.Bool
		newRig(t, func(a attempt) string {
			switch {
			case strings.Contains(a.commands, command.Void):
				voided.Store(true)
				return ":1\r\n"
			case a.first && voided.Load():
				return "+done\r\n"
			}
			return outliveToken(a)
		}).send(commands...).expect("OK", "done")
	}
}

func TestAJobQueuesWriteIsAnsweredBeforeItsForwarderStops(t *testing.T) {
	t.Parallel()
	arrived := make(chan struct{}, 100)
	r := newRig(t, func(attempt) string {
		arrived <- struct{}{}
		return silence
	})
	u := r.send("SELECT 1", "INCR sales")
	<-arrived
	r.stop()
	u.expect("OK", "UNCERTAIN", "EOF")
}

// The client may have sent it again, to another address.
func TestALateWriteIsDroppedOnceItsClientHasLeft(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, outage(&over))
	u := r.send("SELECT 1", "INCR sales")
	u.expect("OK")
	u.Conn.Conn.(*net.TCPConn).CloseWrite()
	defer time.AfterFunc(15*time.Second, func() { over.Store(true) }).Stop()
	if v, err := u.Replies.Read(); v.Kind != resp.Error {
		t.Fatalf("it got %q, %v", v.Text, err)
	}
}

func TestOnlyBullMQsSlotsWaitOutAnOutageInDatabase0(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, func(a attempt) string {
		if over.Load() || strings.Contains(a.commands, "stalled") {
			return "+done\r\n"
		}
		return "-CLUSTERDOWN there is no leader\r\n"
	})
	var users []user
	for _, command := range []string{"hgetall {bull}:mail:1\r\n", "eval return 1 lock\r\n"} {
		u := r.send("eval return 1 {bull}:mail:stalled")
		u.expect("done")
		io.WriteString(u, command)
		users = append(users, u)
	}
	if v, err := users[1].Replies.Read(); v.Kind != resp.Error {
		t.Fatalf("the lock's script got %q, %v", v.Text, err)
	}
	time.Sleep(time.Second)
	over.Store(true)
	users[0].expect("done")
}

// tallying is a node's plain address with the defaults.
func tallying() *front.Plain {
	return &front.Plain{Tallying: &front.Tallying{Book: tally.NewBook(1, new(sync.Mutex)), Node: func() uint64 { return 1 }}}
}

// outage answers as a group with no leader does, until it is over.
func outage(over *atomic.Bool) func(attempt) string {
	return func(attempt) string {
		if over.Load() {
			return "+done\r\n"
		}
		return "-CLUSTERDOWN there is no leader\r\n"
	}
}

// B3029.
func TestAJobQueueAtANodeWaitsByDefault(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRigAt(t, tallying(), nil, outage(&over))
	queue := r.send("SELECT 1", "LPUSH q job")
	for range 3 { // Each of these takes 1.7 s.
		r.send("GET k").expect("CLUSTERDOWN")
	}
	over.Store(true)
	queue.expect("OK", "done")
}

// A client that keeps its connection open may resend the write at a node that has had no warning.
func TestAJobQueuesWriteIsGivenUpOnceItsNodeCannotWarnOfIt(t *testing.T) {
	t.Parallel()
	plain := tallying()
	plain.Reach = func() rule.Reach { return rule.ToSome }
	queue := newRigAt(t, plain, nil, outage(new(atomic.Bool))).send("SELECT 1")
	queue.expect("OK")
	began := time.Now()
	if queue.send("LPUSH q job").expect("CLUSTERDOWN"); time.Since(began) < 2500*time.Millisecond {
		t.Errorf("it waited only for %v", time.Since(began))
	}
}

// B3031. The large writes have no room in the window, and so are not taken until the outage is over.
func TestUnlimitedPatienceOutlastsALongTimeInAMinority(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRigAt(t, &front.Plain{Patience: security.Unlimited}, nil, outage(&over))
	r.trouble.Store("CLUSTERDOWN this node is cut off")
	users := []user{r.send("LPUSH q job"), r.send("LLEN q")}
	for i := range 12 {
		users = append(users, r.send("SET k "+strings.Repeat(string(rune('a'+i)), 1<<20)))
	}
	time.Sleep(28 * time.Second)
	over.Store(true)
	r.trouble.Store("")
	for _, u := range users {
		u.expect("done")
	}
}

// B3032. The forwarder gives up one attempt to meet the cluster after 10 s.
func TestALoginsFirstRequestWaitsOutAnOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string { return "+done\r\n" })
	r.unheard.Lock()
	u := r.send("SELECT 1", "LPUSH q job")
	time.Sleep(12 * time.Second)
	r.unheard.Unlock()
	u.expect("OK", "done")
}

// B3029.
func TestBullMQUnderATagWaitsForItsNodeToStart(t *testing.T) {
	t.Parallel()
	r := newRigAt(t, tallying(), nil, func(attempt) string { return "+done\r\n" })
	r.cluster.Store("")
	queue := r.send("EVAL return 1 {q}:stalled")
	time.Sleep(time.Second)
	r.cluster.Store("test")
	queue.expect("done")
}
