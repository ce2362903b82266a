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

	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/security"
)

func TestWhatWaitedBehindACommandThatRanOutOfTimeIsNotBegun(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string { return silence })
	r.send("MSET a 1 b 1", "MSET a 2 b 2", "MGET a b").expect("UNCERTAIN", "NOTDONE", "NOTDONE")
}

// greetings are those of libraries whose timeouts differ. None of them may change what a request is given.
var greetings = []string{asGoRedis, "client setinfo lib-name ioredis", "CLIENT SETINFO lib-name redis-py", "hello 2", "info server", "PING"}

// slowCommands each take a round trip of their own, even if all are taken at once.
func slowCommands() []string {
	return []string{"MSET a 1 b 1", "MGET a b", "once k " + uuid.Must(uuid.NewV7()).String() + " set k v"}
}

// B940.
func TestAPipelineLastsWhileItsCommandsSucceed(t *testing.T) {
	t.Parallel()
	const length = 70
	for _, greeting := range greetings {
		for _, command := range slowCommands() {
			u := newRig(t, func(attempt) string {
				time.Sleep(50 * time.Millisecond)
				return "+OK\r\n"
			}).send(append([]string{greeting}, slices.Repeat([]string{command}, length)...)...)
			defer u.expect(append([]string{""}, slices.Repeat([]string{"OK"}, length)...)...)
		}
	}
}

// Each stall ends once a hasty request, which was sent later, has had its error.
func TestPatienceDependsOnTheSettingsAndTheRequestAlone(t *testing.T) {
	t.Parallel()
	proxy := func() *front.Plain { return &front.Plain{IsProxy: true} }
	node := func(setting time.Duration) func() *front.Plain {
		return func() *front.Plain { return &front.Plain{Patience: setting} }
	}
	users := new(security.Users)
	app, jobs, shop := addUser(users, "app", 0), addUser(users, "jobs", security.Unlimited), addUser(users, "shop", 850*time.Millisecond)
	for name, c := range map[string]struct {
		at             func() *front.Plain
		patient, hasty []string
	}{
		"a numbered database":        {proxy, []string{app, "SELECT 1", "LPUSH q job"}, []string{app, "INCR n"}},
		"in lower case":              {proxy, []string{app, "select 1", "zadd retry 1 job"}, []string{app, "incr n"}},
		"BullMQ under a tag":         {proxy, []string{app, "eval return 1 {q}:stalled"}, []string{app, "eval return 1 {q}:lock"}},
		"a pop":                      {node(0), []string{app, "BLPOP q 30"}, []string{app, "INCR n"}},
		"a database at a node":       {node(0), []string{app, "SELECT 1", "brpop q 0.001"}, []string{app, "SELECT 1", "INCR n"}},
		"BullMQ at a node":           {node(0), []string{jobs, "eval return 1 {q}:stalled"}, []string{app, "eval return 1 {q}:stalled"}},
		"a listener that is patient": {node(5 * time.Second), []string{app, "INCR n"}, []string{shop, "INCR n"}},
		"a login that is hasty":      {proxy, []string{app, "INCR n"}, []string{shop, "SELECT 1", "INCR n"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stalls sync.WaitGroup
			defer stalls.Wait()
			for _, greeting := range greetings {
				arrived, over := make(chan struct{}, 100), make(chan struct{})
				r := newRigAt(t, c.at(), func() *security.Users { return users }, func(a attempt) string {
					if !strings.Contains(a.commands, warmUpKey) {
						arrived <- struct{}{}
						<-over
					}
					return "+done\r\n"
				})
				r.warmUp(c.patient[0])
				r.warmUp(c.hasty[0])
				ask := func(commands []string) func() string {
					u := r.send(slices.Insert(slices.Clone(commands), 1, greeting)...)
					u.expect(make([]string, len(commands))...)
					return func() string {
						v, _ := u.Replies.Read()
						return v.Text
					}
				}
				patient := ask(c.patient)
				<-arrived
				time.Sleep(30 * time.Millisecond)
				hasty := ask(c.hasty)
				stalls.Go(func() {
					first := hasty()
					close(over)
					if second := patient(); !strings.HasPrefix(first, "UNCERTAIN") || second != "done" {
						t.Errorf("after %s, the hasty request got %q, and the patient one %q", greeting, first, second)
					}
				})
			}
		})
	}
}

const warmUpKey = "warm-up"

// warmUp returns once the forwarder has served a login. To meet the cluster counts against a first request's patience, and on a crowded machine can take all of it.
func (r *rig) warmUp(login string) {
	r.t.Helper()
	u := r.send(login)
	for u.expect("OK"); ; {
		v, err := u.send("GET " + warmUpKey).Replies.Read()
		if err != nil {
			r.t.Fatal(err)
		}
		if v.Text == "done" {
			return
		}
	}
}

// addUser returns the command with which the user logs in.
func addUser(users *security.Users, name string, patience time.Duration) string {
	return "AUTH " + name + " " + users.Grant(name, security.Rights{Role: security.Admin, Patience: patience})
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
		again.send(append(commands[1:], "incr visits")...)
		again.SetDeadline(time.Now().Add(20 * time.Second))
		again.expect(errResent)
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
