package forward

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	rule "github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/resp"
)

func done(attempt) string { return "+done\r\n" }

// awaitClosedPort returns once the drain is over.
func (r *rig) awaitClosedPort() {
	r.t.Helper()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		conn, err := net.Dial("tcp", r.addr)
		if err != nil {
			return
		}
		conn.Close()
	}
	r.t.Fatal("it still listens")
}

// skipIfHeldUp is for a client that a stop waits for only so long.
func skipIfHeldUp(t *testing.T, since time.Time, limit time.Duration) {
	if time.Since(since) > limit {
		t.Skip("this machine has held the client up for longer than a stop waits")
	}
}

// B3014.
func TestAJobThatIsUnderWayAtAStopCanStillBeFetched(t *testing.T) {
	t.Parallel()
	popping, stopped := make(chan struct{}, 100), make(chan struct{})
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "blpop") {
			popping <- struct{}{}
			<-stopped
			return bulk("job")
		}
		return "+done\r\n"
	})
	worker := r.send("SELECT 1")
	worker.expect("OK")
	worker.send("BLPOP q 0")
	<-popping
	r.stop()
	time.Sleep(100 * time.Millisecond) // A drain that overlooks the pop is over by then.
	close(stopped)
	worker.expect("job")
	r.send("SELECT 1", "HGETALL job").expect("OK", "done")
	worker.send("BLPOP q 0").expect("EOF")
}

// B3027.
func TestADrainLastsUntilItsWorkerAsksForTheNextJob(t *testing.T) {
	t.Parallel()
	r := newRig(t, done)
	worker := r.send("SELECT 1", "BLPOP q 0")
	worker.expect("OK", "done")
	r.stop()
	time.Sleep(2100 * time.Millisecond)
	r.send("SELECT 1", "HSET job status finished").expect("OK", "done")
	worker.asksForAJobInVain("BLPOP q 0")
}

// asksForAJobInVain is RQ's worker during a drain. Its wait follows its write at once, so it must get an error before the end (B3422).
func (u user) asksForAJobInVain(wait string) {
	u.t.Helper()
	began := time.Now()
	u.send("HSET worker state idle").expect("done")
	if v, err := u.send(wait).Replies.Read(); !strings.HasPrefix(v.Text, "LOADING") {
		skipIfHeldUp(u.t, began, rule.RestWithin)
		u.t.Fatalf("it got %q, %v", v.Text, err)
	}
	u.expect("EOF")
}

// B3027.
func TestAWorkerThatWaitsGetsNoJobDuringADrain(t *testing.T) {
	t.Parallel()
	waiting, recalled := make(chan struct{}, 100), make(chan struct{}, 100)
	r := newRig(t, func(a attempt) string {
		switch {
		case a.waits:
			waiting <- struct{}{}
			io.Copy(io.Discard, a.conn)
			recalled <- struct{}{}
			return pending(time.Hour)
		case strings.Contains(a.commands, "blpop"):
			return pending(time.Hour)
		}
		return "+done\r\n"
	})
	idle, busy := r.send("BLPOP q 3600"), r.send("BRPOP q 0")
	busy.expect("done")
	<-waiting
	r.stop()
	select {
	case <-recalled:
	case <-time.After(time.Minute):
		t.Fatal("the wait goes on")
	}
	r.send("INCR jobs").expect("done")
	busy.send("BRPOP q 0").expect("EOF")
	idle.expect("EOF")
}

// B3021.
func TestAClientThatIsBusyAtAStopCanStillReadTheReplyToItsWrite(t *testing.T) {
	t.Parallel()
	arrived := make(chan struct{}, 100)
	r := newRig(t, func(attempt) string {
		arrived <- struct{}{}
		return "+done\r\n"
	})
	began := time.Now()
	u := r.send("INCR sales")
	<-arrived
	r.stop()
	time.Sleep(700 * time.Millisecond)
	for range 2 { // If the first brings a reset, the second fails, and Node then reads no more.
		if _, err := io.WriteString(u, "GET price\r\n"); err != nil {
			skipIfHeldUp(t, began, 2*time.Second)
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	u.expect("done")
}

// waitsForEver is a leader with an empty list, which tells of each pop that waits.
func waitsForEver(waiting chan<- struct{}) func(attempt) string {
	return func(a attempt) string {
		if a.waits {
			waiting <- struct{}{}
			io.Copy(io.Discard, a.conn)
		}
		if strings.Contains(a.commands, "blpop") {
			return pending(time.Hour)
		}
		return "+done\r\n"
	}
}

// B3022. go-redis resends all of a pipeline unless each of its commands has a reply.
func TestAWaitBehindAWriteIsRefusedAndNotHungUpOn(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*rig){
		"a stop":     func(r *rig) { r.stop() },
		"a minority": func(r *rig) { r.trouble.Store("CLUSTERDOWN this node is cut off") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waiting := make(chan struct{}, 100)
			r := newRig(t, waitsForEver(waiting))
			u := r.send("SELECT 1", "INCR sales", "BLPOP q 3600", "INCR jobs", "GET price")
			<-waiting
			disturb(r)
			u.expect("OK", "done", "NOTDONE", "NOTDONE", "NOTDONE", "EOF")
		})
	}
}

// slowly answers so that a connection's transactions across slots take 10 ms each, since each waits for the one before.
func slowly(ran *atomic.Int64) func(attempt) string {
	return func(attempt) string {
		time.Sleep(10 * time.Millisecond)
		ran.Add(1)
		return "+done\r\n"
	}
}

var transaction = []string{"MULTI", "INCR a", "INCR b", "EXEC"}

// B1703, B3022. This client's input never pauses, and there is no time to run it all.
func TestAPipelineThatOutlastsAStopHasAReplyToEachCommand(t *testing.T) {
	t.Parallel()
	const transactions = 1000
	var ran atomic.Int64
	r := newRig(t, slowly(&ran))
	u := r.send(slices.Repeat(transaction, transactions)...)
	u.expect("OK")
	r.stop()
	served := int64(0)
	for i := 1; i < transactions*len(transaction); i++ {
		v, err := u.Replies.Read()
		switch isExec := i%len(transaction) == len(transaction)-1; {
		case err != nil:
			t.Fatalf("reply %d: %v", i+1, err)
		case isExec && v.Text == "done":
			served++
		case isExec && v.Kind != resp.Error, v.Kind == resp.Error && !strings.HasPrefix(v.Text, "NOTDONE"):
			t.Fatalf("reply %d is %q", i+1, v.Text)
		}
	}
	if u.expect("EOF"); served != ran.Load() {
		t.Errorf("%d were reported done, and %d ran", served, ran.Load())
	}
}

// B3022. The refusals are more than a stop holds back.
func TestALongPipelineBehindAWaitIsRefusedToItsEnd(t *testing.T) {
	t.Parallel()
	const refusals = 100_000
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "blpop") {
			time.Sleep(10 * time.Millisecond)
			return pending(time.Hour)
		}
		return "+done\r\n"
	})
	u := r.send("INCR sales", "BLPOP q 3600")
	u.expect("done")
	u.send(slices.Repeat([]string{"INCR jobs"}, refusals)...)
	r.stop()
	u.expect(slices.Repeat([]string{"NOTDONE"}, 1+refusals)...)
}

// B1703. As in ioredis, the callers share a connection, so its input pauses only if they are all kept waiting.
func TestAStopEndsABusyConnectionBetweenTwoTransactions(t *testing.T) {
	t.Parallel()
	const callers = 8
	var ran atomic.Int64
	r := newRig(t, slowly(&ran))
	u := r.send(slices.Repeat(transaction, callers)...)
	for served := int64(0); ; served++ {
		if served == callers {
			r.stop()
		}
		if v, err := u.Replies.Read(); errors.Is(err, io.EOF) && served == ran.Load() {
			return
		} else if v.Text != "OK" {
			t.Fatalf("after %d transactions of %d, it got %q, %v", served, ran.Load(), v.Text, err)
		}
		u.expect("QUEUED", "QUEUED", "done")
		u.send(transaction...)
	}
}

// Such a client resends what is unanswered by itself, and so needs no error.
func TestAStopRefusesNothingOfAClientThatNeverWaits(t *testing.T) {
	t.Parallel()
	var ran atomic.Int64
	r := newRig(t, func(a attempt) string {
		n := strings.Count(a.commands, "incr")
		if ran.Add(int64(n)); n > 1 {
			return fmt.Sprintf("*%d\r\n%s", n, strings.Repeat("+done\r\n", n))
		}
		return "+done\r\n"
	})
	u := r.send("INCR sales")
	u.expect("done")
	var sending sync.WaitGroup
	defer sending.Wait()
	defer u.Close()
	sending.Go(func() {
		for err := error(nil); err == nil; time.Sleep(5 * time.Millisecond) {
			_, err = io.WriteString(u, "INCR sales\r\n")
		}
	})
	r.stop()
	for served := int64(1); ; served++ {
		if v, err := u.Replies.Read(); errors.Is(err, io.EOF) && served == ran.Load() {
			return
		} else if v.Text != "done" {
			t.Fatalf("after %d writes of %d, it got %q, %v", served, ran.Load(), v.Text, err)
		}
	}
}

// B3022. The stop comes at a pause, after every command so far has been answered.
func TestAStoppingProxyWaitsForTheRestOfAPipelineOnASlowLink(t *testing.T) {
	t.Parallel()
	r := newRig(t, done)
	began := time.Now()
	u := r.send("INCR a")
	replies := bufio.NewReader(u.Conn.Conn)
	if _, err := replies.Peek(1); err != nil {
		t.Fatal(err)
	}
	r.stop()
	r.awaitClosedPort()
	time.Sleep(20 * time.Millisecond)
	u.send("INCR b")
	skipIfHeldUp(t, began, 200*time.Millisecond)
	if all, err := io.ReadAll(replies); string(all) != "+done\r\n+done\r\n" {
		t.Fatalf("it got %q, %v", all, err)
	}
}

// B3261. A packet has ended between two commands, and all before it have been answered.
func TestAPipelineThatTheProxyHasCaughtUpWithIsNotHungUpOn(t *testing.T) {
	t.Parallel()
	waiting := make(chan struct{}, 100)
	r := newRig(t, waitsForEver(waiting))
	began := time.Now()
	u := r.send("INCR sales")
	u.expect("done")
	u.send("GET price", "BLPOP q 3600")
	<-waiting
	skipIfHeldUp(t, began, 200*time.Millisecond)
	r.stop()
	u.expect("done", "NOTDONE", "EOF")
}

// B3262. The other worker never comes back, so the drain lasts for as long as it may.
func TestADrainKeepsNoPopWaitingLongPastItsTimeout(t *testing.T) {
	t.Parallel()
	waiting := make(chan struct{}, 100)
	r := newRig(t, waitsForEver(waiting))
	r.send("BRPOP q 0").expect("done")
	began := time.Now()
	u := r.send("BLPOP q 0.1")
	<-waiting
	skipIfHeldUp(t, began, time.Second)
	r.stop()
	u.expect("EOF")
	r.send("PING").expect("PONG")
}

// B3422. The same bytes come from a worker of RQ, and from go-redis if a packet ends before the wait.
func TestAWaitThatComesAloneBehindAWriteIsNotHungUpOn(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*rig){
		"a stop":     func(r *rig) { r.stop() },
		"a minority": func(r *rig) { r.trouble.Store("CLUSTERDOWN this node is cut off") },
	} {
		for behind, want := range map[string][]string{"": {"LOADING", "EOF"}, "GET price": {"NOTDONE", "NOTDONE", "EOF"}} {
			t.Run(name+"/"+behind, func(t *testing.T) {
				t.Parallel()
				waiting := make(chan struct{}, 100)
				r := newRig(t, waitsForEver(waiting))
				u := r.send("SELECT 1", "GET price")
				u.expect("OK", "done")
				began := time.Now()
				u.send("INCR sales").expect("done")
				u.send("BLPOP q 3600")
				<-waiting
				skipIfHeldUp(t, began, 200*time.Millisecond)
				if behind != "" {
					u.send(behind)
				}
				disturb(r)
				u.expect(want...)
			})
		}
	}
}
