package forward

import (
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestWhatWaitedBehindACommandThatRanOutOfTimeIsNotBegun(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string { return silence })
	r.send("MSET a 1 b 1", "MSET a 2 b 2", "MGET a b").expect("UNCERTAIN", "NOTDONE", "NOTDONE")
}

func TestOnlyAClientThatTimesAWholePipelineHasALongOneCutShort(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string {
		time.Sleep(50 * time.Millisecond)
		return "+OK\r\n"
	})
	const length = 60
	for library, last := range map[string]string{"go-redis(,go1.26)": "NOTDONE", "redis-py": "OK"} {
		u := r.send(append([]string{"CLIENT SETINFO lib-name " + library}, slices.Repeat([]string{"MSET a 1 b 1"}, length)...)...)
		u.expect(append(make([]string, length), last)...)
	}
}

// Each of these writes takes a round trip of its own, though all are taken at once.
func TestAPipelineOnOneSlotLastsWhileItsCommandsSucceed(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string {
		time.Sleep(50 * time.Millisecond)
		return "+OK\r\n"
	})
	const length = 70
	for library, last := range map[string]string{"go-redis(,go1.26)": "NOTDONE", "redis-py": "OK"} {
		write := "ONCE k " + uuid.Must(uuid.NewV7()).String() + " SET k v"
		u := r.send(append([]string{"CLIENT SETINFO lib-name " + library}, slices.Repeat([]string{write}, length)...)...)
		u.expect(append(make([]string, length), last)...)
	}
}

func TestAPipelineOnOneSlotEndsBeforeANamelessGoRedisResendsIt(t *testing.T) {
	t.Parallel()
	const length = 70
	write := "once k " + uuid.Must(uuid.NewV7()).String() + " set k v"
	newRig(t, func(attempt) string {
		time.Sleep(50 * time.Millisecond)
		return "+OK\r\n"
	}).send(append([]string{"hello 2"}, slices.Repeat([]string{write}, length)...)...).expect(append(make([]string, length), "NOTDONE")...)
}

// go-redis waits for 3 s.
func TestAPipelineOfGoRedisThatIsBeingServedOutlastsTheUsualPatience(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string {
		time.Sleep(100 * time.Millisecond)
		return "*2\r\n_\r\n_\r\n"
	})
	pipeline := func(command string, length int) user {
		return r.send(append([]string{"CLIENT SETINFO lib-name go-redis(,go1.26)"}, slices.Repeat([]string{command}, length)...)...)
	}
	began, u := time.Now(), pipeline("MSET a 1 b 1", 30)
	for range 31 {
		if v, _ := u.Replies.Read(); v.Kind == resp.Error && time.Since(began) < 2300*time.Millisecond {
			t.Fatalf("after %v it got %q", time.Since(began), v.Text)
		}
	}
	u = pipeline("MGET a b", 35)
	for range 36 {
		if v, _ := u.Replies.Read(); v.Kind == resp.Error {
			t.Fatalf("a pipeline that only reads got %q", v.Text)
		}
	}
}

func TestAPipelineOfGoRedisWithNoTimeoutRunsToItsEnd(t *testing.T) {
	t.Parallel()
	known.Bug(t, 940, "NOTDONE|UNCERTAIN")
	r := newRig(t, func(attempt) string {
		time.Sleep(100 * time.Millisecond)
		return "+OK\r\n"
	})
	u := r.send(append([]string{"CLIENT SETINFO lib-name go-redis(,go1.26)"}, slices.Repeat([]string{"MSET a 1 b 1"}, 40)...)...)
	u.expect(slices.Repeat([]string{"OK"}, 41)...)
}

func TestALargeWriteThatIsShutOutRunsOutOfTime(t *testing.T) {
	t.Parallel()
	var late atomic.Bool
	r := newRig(t, func(a attempt) string {
		if late.Load() {
			return "+late\r\n"
		}
		return silence
	})
	var users []user
	for range 12 {
		users = append(users, r.send("SET k "+strings.Repeat("v", 1<<20)))
	}
	defer time.AfterFunc(3*time.Second, func() { late.Store(true) }).Stop()
	for _, u := range users {
		if v, err := u.Replies.Read(); err != nil || v.Text == "late" {
			t.Fatalf("a write got %q, %v", v.Text, err)
		}
	}
}

// Each client sends before those that are to be answered sooner, and the stall ends once the given one has had its error.
func TestEachClientIsGivenAsLongAsSuitsIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ patient, hasty []string }{
		"Celery":              {[]string{"SELECT 1", "LPUSH q job"}, []string{"PING", "INCR n"}},
		"BullMQ":              {[]string{"client setinfo lib-name ioredis", "eval return 1 {q}:stalled"}, []string{"PING", "INCR n"}},
		"Sidekiq":             {[]string{"SELECT 1", "brpop q 0.001"}, []string{"PING", "INCR n"}},
		"Sidekiq's retry":     {[]string{"select 1", "zadd retry 1 job"}, []string{"select 1", "zadd other 1 job"}},
		"redis-rb after info": {[]string{"PING", "INCR n"}, []string{"SELECT 1", "info server", "incr n"}},
		"a pop":               {[]string{"PING", "BLPOP q 30"}, []string{"PING", "INCR n"}},
		"redis-rb":            {[]string{"PING", "INCR n"}, []string{"SELECT 1", "incr n"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arrived, over := make(chan struct{}, 100), make(chan struct{})
			r := newRig(t, func(attempt) string {
				arrived <- struct{}{}
				<-over
				return "+done\r\n"
			})
			patient := r.send(c.patient...)
			<-arrived
			time.Sleep(30 * time.Millisecond)
			r.send(c.hasty...).expect(append(make([]string, len(c.hasty)-1), "UNCERTAIN")...)
			close(over)
			patient.expect("", "done")
		})
	}
}

func TestAWriteThatItsClientGaveUpOnIsNotRunAgain(t *testing.T) {
	t.Parallel()
	var tokens sync.Map
	arrived, over := make(chan struct{}, 100), make(chan struct{})
	r := newRig(t, func(a attempt) string {
		tokens.Store(a.token, a.commands)
		arrived <- struct{}{}
		<-over
		return "+done\r\n"
	})
	hasty := r.send("SELECT 1", "INCR sales")
	hasty.expect("OK")
	<-arrived
	time.Sleep(2 * time.Second)
	hasty.Close()
	again := r.send("SELECT 1")
	again.expect("OK")
	io.WriteString(again, "INCR sales\r\n")
	other := r.send("SELECT 1", "INCR visits")
	other.expect("OK")
	close(over)
	again.expect("UNCERTAIN")
	other.expect("done")
	sales := 0
	for _, commands := range tokens.Range {
		sales += strings.Count(commands.(string), "sales")
	}
	if sales != 1 {
		t.Fatalf("the write was sent with %d tokens", sales)
	}
	io.WriteString(again, "INCR sales\r\n")
	again.expect("done")
}

// The first script roams, so the writes behind it are still unread when the client leaves.
func TestEachWriteThatIoredisResendsIsRunOnce(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{"eval redis.call(ARGV[1]) 1 q:stalled": "done", "eval return 1 {q}:stalled": "UNCERTAIN"} {
		var tokens sync.Map
		arrived, over := make(chan struct{}, 100), make(chan struct{})
		r := newRig(t, func(a attempt) string {
			tokens.Store(a.token, a.commands)
			arrived <- struct{}{}
			<-over
			return "+done\r\n"
		})
		commands := []string{"client setinfo lib-name ioredis", script, "incr sales1", "incr sales2"}
		hasty := r.send(commands...)
		hasty.expect("OK")
		<-arrived
		time.Sleep(4 * time.Second)
		hasty.Close()
		again := r.send(commands[0])
		again.expect("OK")
		io.WriteString(again, strings.Join(commands[1:], "\r\n")+"\r\nincr visits\r\n")
		again.SetDeadline(time.Now().Add(20 * time.Second))
		again.expect("UNCERTAIN a client has just given up")
		close(over)
		again.expect(want, want, "done")
		sales := 0
		for _, commands := range tokens.Range {
			sales += strings.Count(commands.(string), "sales")
		}
		if sales != 2 {
			t.Errorf("behind %q, two writes were sent with %d tokens", script, sales)
		}
	}
}
