package forward

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	rule "github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/front"
)

// nodesPlain is a node's plain address, to which no other node ever vouches.
func nodesPlain() *front.Plain {
	return &front.Plain{Tallying: &front.Tallying{
		Book: tally.NewBook(1, new(sync.Mutex)),
		Node: func() uint64 { return 1 },
		Ask: func(questions []tally.Report, _ time.Time) []tally.Word {
			return slices.Repeat([]tally.Word{tally.Never}, len(questions))
		},
	}}
}

// B3440. A node has died with the push open that made the queue, which is that of job-one.
func TestThePushThatMakesAQueueHoldsUpNoOtherJob(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		isIdle    bool
		job, want string
	}{
		"another job":                     {true, "job-two", "done"},
		"a copy":                          {true, "job-one", "UNCERTAIN"},
		"an SADD that would add a member": {false, "job-two", "UNCERTAIN"},
	} {
		t.Run(name, func(t *testing.T) {
			plain := nodesPlain()
			own, dead := plain.Tallying.Book.Address(1), []tally.Contender{{Rival: tally.Rival{Address: tally.Address{Node: 2, Process: 3}}}}
			var queued atomic.Int64
			r := newRigAt(t, plain, nil, func(a attempt) string {
				adds := strings.Contains(a.commands, "sadd")
				if !strings.Contains(a.commands, command.SpendTallies) && (adds || strings.Contains(a.commands, "job-one")) {
					return "!" + bulk(tally.PutOff(own, tally.Token{7}, adds && c.isIdle, dead))[1:]
				}
				if strings.Contains(a.commands, "lpush") {
					queued.Add(1)
				}
				return "+done\r\n"
			})
			r.send("SELECT 1", "SADD queues new", "LPUSH queue:new "+c.job).expect("OK", "UNCERTAIN", c.want)
			if got := queued.Load(); got > 1 || (got == 1) != (c.want == "done") {
				t.Errorf("the job was queued %d times", got)
			}
		})
	}
}

// B3421. The first connection stays open.
func TestAJobQueuesWriteThatIsResentInAShortStallRunsOnce(t *testing.T) {
	t.Parallel()
	arrived, over, reports := make(chan struct{}, 100), make(chan struct{}), make(chan []rule.Warning, 1000)
	plain := nodesPlain()
	plain.Warn = func(report []rule.Warning) { reports <- report }
	r := newRigAt(t, plain, nil, func(a attempt) string {
		if strings.Contains(a.commands, "incr") {
			arrived <- struct{}{}
			<-over
		}
		return "+done\r\n"
	})
	began := time.Now()
	first := r.send("SELECT 1", "INCR sales")
	<-arrived
	time.Sleep(1200 * time.Millisecond)
	close(over)
	first.expect("OK")
	v, err := first.Replies.Read()
	if skipIfHeldUp(t, began, 2500*time.Millisecond); v.Text != "done" {
		t.Fatalf("the first got %q, %v", v.Text, err)
	}
	var marks []rule.Warning
	for len(marks) == 0 {
		select {
		case report := <-reports:
			marks = slices.DeleteFunc(report, func(w rule.Warning) bool { return w.Mark == 0 })
		case <-time.After(time.Minute):
			t.Fatal("no other node is told of a mark")
		}
	}
	r.send("SELECT 1", "INCR sales").expect("OK", "UNCERTAIN")

	// Another node wakes up, and reads the copy before it reads the warnings.
	other := newRigAt(t, nodesPlain(), nil, done)
	again := other.send("SELECT 1")
	again.expect("OK")
	const pause = 1800 * time.Millisecond
	began = time.Now()
	other.standStill(pause, func() { again.send("INCR sales") })
	time.Sleep(100 * time.Millisecond)
	other.server.HearWarnings(2, marks)
	skipIfHeldUp(t, began, pause+300*time.Millisecond)
	again.expect("UNCERTAIN")
}

// B3592. The original has added every member, so each SADD of the copy would add nothing.
func TestTheCopyOfALongPipelineOfSaddsIsNotRefusedOneAtATime(t *testing.T) {
	t.Parallel()
	const count = 200
	var attempts atomic.Int64
	plain, sent := nodesPlain(), make(chan struct{})
	own, dead := plain.Tallying.Book.Address(1), []tally.Contender{{Rival: tally.Rival{Address: tally.Address{Node: 2, Process: 3}}}}
	r := newRigAt(t, plain, nil, func(a attempt) string {
		if !strings.Contains(a.commands, "sadd") {
			return "+done\r\n"
		}
		attempts.Add(1)
		<-sent
		return "!" + bulk(tally.PutOff(own, tally.Token{7}, true, dead))[1:]
	})
	commands := []string{"SELECT 1"}
	for i := range count {
		commands = append(commands, fmt.Sprint("SADD seen ", i))
	}
	u := r.send(commands...)
	close(sent)
	u.expect("OK")
	u.expect(slices.Repeat([]string{"UNCERTAIN"}, count)...)
	if n := attempts.Load(); n > count/4 {
		t.Errorf("%d writes took %d batches", count, n)
	}
}

// B3594. A job of 200 kB takes several reads, and differs from the stalled one only at its end.
func TestAStalledLongJobHasItsCopyRefusedAndNoOtherJob(t *testing.T) {
	t.Parallel()
	arrived, over := make(chan struct{}, 100), make(chan struct{})
	r := newRigAt(t, nodesPlain(), nil, func(a attempt) string {
		arrived <- struct{}{}
		<-over
		return "+done\r\n"
	})
	push := func(id string) user {
		return r.send("SELECT 1", "SADD queues mail", "LPUSH queue:mail "+strings.Repeat("x", 200_000)+id)
	}
	first := push("1")
	<-arrived
	time.Sleep(1200 * time.Millisecond)
	began := time.Now()
	close(over)
	first.expect("OK", "done", "done")
	other, again := push("2"), push("1")
	skipIfHeldUp(t, began, rule.RestWithin)
	other.expect("OK", "done", "done")
	again.expect("OK", "UNCERTAIN", "UNCERTAIN")
}
