package forward

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAJobQueueWaitsOutALongOutage(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, func(attempt) string {
		if over.Load() {
			return "+done\r\n"
		}
		return "-CLUSTERDOWN there is no leader\r\n"
	})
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
	r := newRig(t, func(attempt) string {
		if over.Load() {
			return "+done\r\n"
		}
		return "-CLUSTERDOWN there is no leader\r\n"
	})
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
