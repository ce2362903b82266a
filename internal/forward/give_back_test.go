package forward

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
)

// A queueLeader has one job. The first pop takes it, if takes is set, and gets no answer.
type queueLeader struct {
	takes    bool
	refusals int // So many pushes find the node full.

	mu     sync.Mutex
	token  string
	queued int
	popped chan struct{}
}

func (q *queueLeader) answer(a attempt) string {
	q.mu.Lock()
	defer q.mu.Unlock()
	push := command.New("rpush", "q", "job")
	job := "*2\r\n" + bulk("q") + bulk("job")
	switch {
	case q.token == "":
		if q.token = a.token; q.takes {
			q.queued--
		}
		close(q.popped)
		return silence
	case strings.Contains(a.commands, command.Void) && q.takes:
		return ":0\r\n"
	case strings.Contains(a.commands, command.Void):
		return ":1\r\n"
	case a.token == q.token && q.takes:
		return job
	case a.commands == string(push.Encoded()) && q.refusals > 0:
		q.refusals--
		return "-OOM the node is full\r\n"
	case a.commands == string(push.Encoded()):
		q.queued++
		return ":1\r\n"
	case q.queued > 0:
		q.queued--
		return job
	}
	return pending(time.Minute)
}

// B1614.
func TestTheItemOfAPopWhoseClientTimedOutReachesItsNextPop(t *testing.T) {
	t.Parallel()
	for name, q := range map[string]*queueLeader{"it was taken": {takes: true}, "the node is full for a while": {takes: true, refusals: 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q.queued, q.popped = 1, make(chan struct{})
			r := newRig(t, q.answer)
			hasty := r.send("select 1", "brpop q 2")
			<-q.popped
			hasty.Close()
			next := r.send("select 1", "brpop q 60")
			next.expect("OK")
			if v, err := next.Replies.Read(); err != nil || len(v.Items) != 2 || v.Items[1].Text != "job" {
				t.Fatalf("the next pop got %v, %v", v, err)
			}
		})
	}
}

func TestAPopThatNeverRanIsNotSentForAClientThatHasLeft(t *testing.T) {
	t.Parallel()
	q, again := &queueLeader{queued: 1, popped: make(chan struct{})}, make(chan attempt, 10)
	r := newRig(t, func(a attempt) string {
		if !a.first && strings.Contains(a.commands, "brpop") {
			again <- a
		}
		return q.answer(a)
	})
	hasty := r.send("brpop q 2")
	<-q.popped
	hasty.Close()
	for end := time.Now().Add(time.Minute); r.confirmed.Load() == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the pop's token was never settled")
		}
	}
	if len(again) > 0 {
		t.Fatalf("the leader got %+v", <-again)
	}
}

// B3018. The INCR's group has no leader until the worker has left.
func TestAPopBehindASlowCommandIsGivenBackIfItsClientHasLeft(t *testing.T) {
	t.Parallel()
	for _, stays := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(stays.String(), func(t *testing.T) {
			t.Parallel()
			var hasLeader atomic.Bool
			ran := make(chan string, 100)
			worker := newRig(t, func(a attempt) string {
				switch {
				case strings.Contains(a.commands, "blpop"):
					ran <- "pop"
					return "*2\r\n" + bulk("q") + bulk("job")
				case strings.Contains(a.commands, "lpush"):
					ran <- "push"
				case strings.Contains(a.commands, "incr") && !hasLeader.Load():
					return "-CLUSTERDOWN there is no leader\r\n"
				}
				return ":0\r\n"
			}).send("INCR done", "BLPOP q 5")
			await := func(want string) {
				for got, end := "", time.After(20*time.Second); got != want; {
					select {
					case got = <-ran:
					case <-end:
						t.Fatal("the leader got no", want)
					}
				}
			}
			await("pop")
			time.Sleep(stays)
			worker.Close()
			time.Sleep(200 * time.Millisecond)
			hasLeader.Store(true)
			await("push")
		})
	}
}

// B3016. The pop's user has been made read-only since.
func TestItemsThatMayNotBePushedAreLogged(t *testing.T) {
	t.Parallel()
	q := &queueLeader{takes: true, popped: make(chan struct{})}
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "rpush") {
			return "-NOPERM this user is read-only\r\n"
		}
		return q.answer(a)
	})
	hasty := r.send("select 1", "brpop q 2")
	<-q.popped
	hasty.Close()
	r.awaitLog(`database=1 command="[rpush q job]"`)
}

// B2043.
func TestAForwarderThatStopsWithAPopInDoubtLogsHowToFetchItsItem(t *testing.T) {
	t.Parallel()
	tokens := make(chan string, 1000)
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "brpop") {
			tokens <- a.token
		}
		return silence
	})
	r.send("brpop q 0")
	token := <-tokens
	r.stop()
	r.awaitLog(`command="[once q ` + token + ` brpop q 0]"`)
}

// B1821. Another forwarder's batch has come round through this one, and that has gone before the reply is here.
func TestAPopThatHasComeRoundIsWithdrawnUnlessItsClientChoseTheToken(t *testing.T) {
	t.Parallel()
	token, pop := uuid.Must(uuid.NewV7()), command.New("lpop", "q")
	arrived, left, withdrawn := make(chan struct{}, 100), make(chan struct{}), make(chan string, 100)
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, command.Withdraw) {
			withdrawn <- a.commands
			return "*1\r\n:1\r\n"
		}
		arrived <- struct{}{}
		<-left
		return "*3\r\n:0\r\n:7\r\n" + bulk("job")
	})
	for _, c := range []struct {
		token uuid.UUID
		mode  resp.BatchMode
	}{{uuid.Must(uuid.NewV7()), resp.KeepsToken}, {token, 0}} {
		other := r.send()
		other.Write(resp.AppendCommand(nil, "ONCE", "q", c.token.String(), "BATCH", "q", fmt.Sprint(c.mode, " client"), string(pop.Encoded())))
		<-arrived
		began := time.Now()
		other.Close()
		time.Sleep(100 * time.Millisecond)
		left <- struct{}{}
		time.Sleep(100 * time.Millisecond)
		skipIfHeldUp(t, began, 500*time.Millisecond)
	}
	select {
	case got := <-withdrawn:
		if !strings.Contains(got, string(token[:])) || !strings.HasSuffix(got, "job") {
			t.Errorf("the leader got %q", got)
		}
	case <-time.After(time.Minute):
		t.Fatal("the pop was not withdrawn")
	}
}
