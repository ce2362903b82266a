package forward

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

func pending(left time.Duration) string {
	return string(resp.Exact.AppendItem(nil, reply.NextTry{Left: left}.Item()))
}

// block returns once a pop waits at a leader that never answers that try. A resend of its token gets the record.
func block(t *testing.T, record string) (*rig, user) {
	var token atomic.Value
	waiting := make(chan struct{}, 100)
	r := newRig(t, func(a attempt) string {
		switch {
		case a.waits:
			token.Store(a.token)
			waiting <- struct{}{}
			return silence
		case a.token == token.Load():
			return record
		}
		return pending(time.Hour)
	})
	u := r.send("BLPOP q 3600")
	<-waiting
	return r, u
}

func TestAStoppingForwarderSettlesItsWaits(t *testing.T) {
	t.Parallel()
	for record, want := range map[string][]string{bulk("job"): {"job", "EOF"}, pending(time.Hour): {"EOF"}} {
		r, u := block(t, record)
		r.stop()
		u.expect(want...)
	}
}

func TestAWaitEndsWhenItsNodeStaysInAMinority(t *testing.T) {
	t.Parallel()
	r, u := block(t, pending(time.Hour))
	r.trouble.Store("CLUSTERDOWN this node is cut off")
	u.expect("CLUSTERDOWN")
}

func TestAWaitIsAnsweredSoonAfterItsTimeoutThoughItsLeaderIsSilent(t *testing.T) {
	t.Parallel()
	known.Bug(t, 720, "i/o timeout")
	r := newRig(t, func(a attempt) string {
		if a.waits {
			return silence
		}
		return pending(100 * time.Millisecond)
	})
	u := r.send("BLPOP q 0.1")
	u.SetDeadline(time.Now().Add(9 * time.Second)) // go-redis gives up 10 s after the timeout.
	u.expect("UNCERTAIN")
}

func TestAWaitThatHasNoItemToLoseIsAnsweredSoonAfterItsTimeout(t *testing.T) {
	t.Parallel()
	for command, answer := range map[string]string{"XREAD BLOCK 100 STREAMS s 0": silence, "BLPOP q 0.1": "-CLUSTERDOWN there is no leader\r\n"} {
		u := newRig(t, func(a attempt) string {
			if a.waits {
				return answer
			}
			return pending(100 * time.Millisecond)
		}).send(command)
		u.SetDeadline(time.Now().Add(9 * time.Second))
		u.expect("CLUSTERDOWN")
	}
}

// popInSilence sends a pop whose leader gives it a job, and is not heard for a while. It does so at once, or once the pop waits.
func popInSilence(t *testing.T, timeout time.Duration, waits bool, silentFor time.Duration) (*rig, user) {
	var token atomic.Value
	taken := make(chan struct{})
	r := newRig(t, func(a attempt) string {
		switch {
		case a.token != "" && a.waits == waits && token.CompareAndSwap(nil, a.token):
			close(taken)
			return silence
		case a.token != token.Load():
			return pending(timeout)
		}
		return bulk("job")
	})
	u := r.send(fmt.Sprint("BLPOP q ", timeout.Seconds()))
	<-taken
	r.unheard.Lock()
	time.AfterFunc(silentFor, r.unheard.Unlock)
	return r, u
}

func TestAPopThatTimesOutInASilenceGetsWhatItTook(t *testing.T) {
	t.Parallel()
	_, u := popInSilence(t, 3*time.Second, true, 12*time.Second)
	u.expect("job")
}

func TestAPopWhoseFirstAttemptMeetsASilenceGetsWhatItTook(t *testing.T) {
	t.Parallel()
	_, u := popInSilence(t, 100*time.Millisecond, false, 12*time.Second)
	u.expect("job")
}

func TestAPopThatTimesOutInALongSilenceGetsWhatItTook(t *testing.T) {
	t.Parallel()
	_, u := popInSilence(t, 100*time.Millisecond, true, 20*time.Second)
	u.expect("job")
}

// popInOutage sends a pop whose try takes a job but gets another answer. Its group is then down for 8 s.
func popInOutage(t *testing.T, answer string) user {
	healedAt := sync.OnceValue(func() time.Time { return time.Now().Add(8 * time.Second) })
	var taken atomic.Bool
	return newRig(t, func(a attempt) string {
		switch {
		case !a.waits:
			return pending(3 * time.Second)
		case !taken.Swap(true):
			return answer
		case time.Now().Before(healedAt()):
			return "-CLUSTERDOWN there is no leader\r\n"
		}
		return bulk("job")
	}).send("BLPOP q 3")
}

func TestAPopWhoseLeaderIsCutOffGetsWhatItTook(t *testing.T) {
	t.Parallel()
	popInOutage(t, "-UNCERTAIN the write may or may not take effect\r\n").expect("job")
}

func TestAPopWhoseLeaderDiesGetsWhatItTook(t *testing.T) {
	t.Parallel()
	popInOutage(t, "this breaks the connection\r\n").expect("job")
}

func TestAPopGetsWhatItTookHoweverLongItsGroupIsDown(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	u := newRig(t, func(a attempt) string {
		switch {
		case a.first:
			return "this breaks the connection\r\n"
		case over.Load():
			return bulk("job")
		}
		return "-CLUSTERDOWN there is no leader\r\n"
	}).send("BLPOP q 0.1")
	time.Sleep(29 * time.Second)
	over.Store(true)
	u.expect("job")
}

func TestAPopThatIsRecalledInASilenceGetsWhatItTook(t *testing.T) {
	t.Parallel()
	r, u := popInSilence(t, time.Hour, true, 12*time.Second)
	r.trouble.Store("CLUSTERDOWN this node is cut off")
	u.expect("job")
}

func TestAForwarderConfirmsThatItHasAPoppedItem(t *testing.T) {
	t.Parallel()
	tokens := make(chan uuid.UUID, 100)
	r := newRig(t, func(a attempt) string {
		tokens <- uuid.MustParse(a.token)
		return bulk("job")
	})
	r.send("BLPOP q 1").expect("job")
	token := <-tokens
	want := command.New(command.Confirm, string(token[:]))
	for end := time.Now().Add(time.Minute); r.confirmed.Load() != string(want.Encoded()); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the leader got %q", r.confirmed.Load())
		}
	}
}

// withFiles runs start under a lower limit on open files. Its test must not be parallel.
func withFiles(t *testing.T, files uint64, start func()) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	start()
}

func TestAWaitIsRefusedIfThereIsNoFileForIt(t *testing.T) {
	const files, forClients = 400, 200
	var r *rig
	outcomes := make(chan string, files)
	withFiles(t, files, func() {
		r = newRig(t, func(a attempt) string {
			if a.waits {
				outcomes <- "waits"
				return silence
			}
			return pending(time.Hour)
		})
	})
	for waiting := 0; 2*waiting <= forClients; waiting++ {
		u := r.send("BLPOP q 3600")
		go func() {
			v, _ := u.Replies.Read()
			outcomes <- v.Text
		}()
		if outcome := <-outcomes; strings.HasPrefix(outcome, "TRYAGAIN") && waiting > forClients/3 {
			r.send("PING").expect("PONG")
			return
		} else if outcome != "waits" {
			t.Fatalf("after %d waits, a client got %q", waiting, outcome)
		}
	}
	t.Fatal("the waits have more files than clients may take")
}
