package forward

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/security"
)

// B3622.
func TestADrainLastsUntilItsLoadBalancerHasFailedThreeChecks(t *testing.T) {
	t.Parallel()
	r := newRig(t, done)
	checkedAt := time.Now()
	ask := func(commands string) string {
		var all []byte
		if conn, err := net.Dial("tcp", r.addr); err == nil {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			io.WriteString(conn, commands)
			replies := bufio.NewReader(conn)
			for range strings.Count(commands, "\n") {
				line, _ := replies.ReadBytes('\n')
				all = append(all, line...)
			}
			if bytes.HasPrefix(all, []byte("-")) {
				if _, err := replies.ReadByte(); err != io.EOF {
					t.Errorf("after %q it got %v, and no hang-up", all, err)
				}
			}
		}
		skipIfHeldUp(t, checkedAt, 3*time.Second)
		return string(all)
	}
	const pong = "+PONG\r\n"
	check := func() string {
		defer func(began time.Time) { checkedAt = began }(time.Now())
		return ask("PING\r\n")
	}
	if first, second := check(), check(); first != pong || second != pong {
		t.Fatalf("the checks got %q and %q", first, second)
	}
	r.stop()
	for failed, end := 0, time.Now().Add(time.Minute); failed < 3; {
		time.Sleep(200 * time.Millisecond) // A drain that overlooks the checks is over by then.
		if said := ask("PING\r\nSELECT 0\r\nPING\r\n"); said != pong+"+OK\r\n"+pong {
			t.Fatalf("after %d checks had failed, a program's pipeline got %q", failed, said)
		}
		if said := check(); strings.HasPrefix(said, "-LOADING") {
			failed++
		} else if said != pong || failed > 0 || time.Now().After(end) {
			t.Fatalf("after %d had failed, a check got %q", failed, said)
		}
	}
	r.awaitClosedPort()
}

// B3622. This is the child of a worker of RQ, whose job came from another node.
func TestAClientThatIsLoggingInAtAStopIsServed(t *testing.T) {
	t.Parallel()
	users := new(security.Users)
	login := addUser(users, "app", 0)
	r := newRigFor(t, func() *security.Users { return users }, done)
	began := time.Now()
	u := r.send("GET k")
	u.expect("NOAUTH")
	r.stop()
	r.awaitClosedPort()
	skipIfHeldUp(t, began, 500*time.Millisecond)
	for _, step := range [][2]string{{login, "OK"}, {"SELECT 1", "OK"}, {"HSET job status started", "done"}} {
		time.Sleep(50 * time.Millisecond)
		if v, err := u.send(step[0]).Replies.Read(); v.Text != step[1] {
			skipIfHeldUp(t, began, 300*time.Millisecond)
			t.Fatalf("%s got %q, %v", step[0], v.Text, err)
		}
	}
}

// B3623.
func TestANodeAsksForALullBeforeItEndsAWorkersConnection(t *testing.T) {
	t.Parallel()
	for database, wantsLull := range map[string]bool{"0": false, "1": true} {
		var worker atomic.Pointer[user]
		var wasOpen atomic.Bool
		r := newRigAt(t, &front.Plain{AskForLull: func(context.Context) {
			v, _ := worker.Load().send("ECHO open").Replies.Read()
			wasOpen.Store(v.Text == "open")
		}}, nil, done)
		worker.Store(new(r.send("SELECT " + database)))
		worker.Load().expect("OK")
		idle := r.send("SELECT " + database)
		idle.expect("OK")
		r.stop()
		if idle.expect("EOF"); wasOpen.Load() != wantsLull {
			t.Errorf("in database %s, that it asked in time is %v", database, !wantsLull)
		}
	}
}

// B3623. Celery closes all its connections unread once one of them has ended. The next worker stays, and gets the job late.
func TestAWorkerThatLeavesInALullLosesNoJob(t *testing.T) {
	t.Parallel()
	q := &queueLeader{token: "no pop is left unanswered", queued: 1}
	taken := make(chan struct{}, 100)
	r := newRig(t, func(a attempt) string {
		text := q.answer(a)
		if strings.Contains(text, "job") {
			taken <- struct{}{}
		}
		return text
	})
	leaver := r.send("select 1")
	leaver.expect("OK")
	began := time.Now()
	r.server.Lull()
	leaver.send("brpop q 60")
	select {
	case <-taken:
	case <-time.After(time.Minute):
		t.Fatal("no pop has come")
	}
	time.Sleep(200 * time.Millisecond) // A reply that is not held has been written by then.
	leaver.Close()
	skipIfHeldUp(t, began, time.Second)
	r.server.Lull()
	next := r.send("select 1", "brpop q 60")
	next.expect("OK")
	if v, err := next.Replies.Read(); err != nil || len(v.Items) != 2 || v.Items[1].Text != "job" {
		t.Fatalf("the next pop got %v, %v", v, err)
	}
}
