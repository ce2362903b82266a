package front

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// These tests are about what must hold for all the loops of a server together.

// dialEachLoop is for a rig that has no connections yet. The nth user is in the nth loop.
func (r *rig) dialEachLoop(d resp.Dialer) (users [loops]user) {
	for i, l := range r.loops {
		users[i] = r.dialWith(d)
		users[i].play("CLIENT SETNAME in" + fmt.Sprint(i) + " -> OK")
		if l.population.Load() != 1 {
			r.t.Fatalf("loop %d has %d connections", i, l.population.Load())
		}
	}
	return users
}

// freeze stops a loop between two polls, as a thread that gets no core is stopped.
func (l *loop) freeze() (thaw func()) {
	frozen, thawed := make(chan bool), make(chan bool)
	l.soon(func() { frozen <- true; <-thawed })
	<-frozen
	return sync.OnceFunc(func() { close(thawed) })
}

func TestClientListAndKillReachEveryLoop(t *testing.T) {
	users := newRig(t, Config{}).dialEachLoop(resp.Dialer{})
	for i, u := range users {
		if list := u.ask("CLIENT LIST"); strings.Count(list, "name=in") != loops {
			t.Errorf("loop %d lists %s", i, list)
		}
	}
	users[1].play("CLIENT KILL TYPE normal -> 2")
	users[0].expect("EOF")
	users[2].expect("EOF")
}

func TestStatisticsAddUpOverTheLoops(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	users := r.dialEachLoop(resp.Dialer{})
	for _, u := range users {
		u.play("GET k -> nil\nNOSUCH -> ERR…")
	}
	info := users[1].ask("INFO all")
	for _, want := range []string{"cmdstat_get:calls=3,", "errorstat_ERR:count=3", "keyspace_misses:3", "total_commands_processed:10", "connected_clients:3"} {
		if !strings.Contains(info, want) {
			t.Errorf("INFO lacks %s", want)
		}
	}
	await(t, "the ticks have counted them", func() bool { return r.Usage().Commands["get"].Calls == loops && r.Stats().Reads.Count == loops })
}

func TestStatisticsDoNotFallWhenOneLoopHasStopped(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	users := r.dialEachLoop(resp.Dialer{})
	users[2].play("GET k -> nil")
	await(t, "a tick has counted it", func() bool { return r.Usage().Commands["get"].Calls == 1 })
	r.loops[2].post(func(in *inbox) { in.stopping = true })
	<-r.loops[2].stopped
	if info := users[0].ask("INFO commandstats"); !strings.Contains(info, "cmdstat_get:calls=1,") {
		t.Errorf("INFO says %s", info)
	}
}

func TestTheSlowLogAndTheLogOfRefusalsHaveAllLoops(t *testing.T) {
	var all security.Users
	ann := resp.Dialer{Username: "ann", Password: all.Add("ann", security.Admin)}
	r := newRig(t, Config{Users: func() *security.Users { return &all }})
	r.setIntercept(func(req *group.Request) bool { req.Took = slowTime; return false })
	users := r.dialEachLoop(ann)
	for _, u := range users {
		u.play("GET k -> nil\nAUTH ann wrong -> WRONGPASS…")
	}
	users[2].play("SLOWLOG LEN -> 3")
	if log := users[1].ask("ACL LOG"); !strings.HasPrefix(log, `[["count" 3 `) {
		t.Errorf("ACL LOG is %s", log)
	}
}

func TestTheLoopsShareTheirScripts(t *testing.T) {
	users := newRig(t, Config{}).dialEachLoop(resp.Dialer{})
	sha := strings.Trim(users[0].ask(`SCRIPT LOAD "return 7"`), `"`)
	users[1].play("EVALSHA " + sha + " 1 k -> 7")
	users[2].play("SCRIPT FLUSH -> OK")
	users[1].play("EVALSHA " + sha + " 1 k -> NOSCRIPT…")
}

func TestSubscribersOfEveryLoopHearAMessageAndKeepTheirState(t *testing.T) {
	r := newRig(t, Config{})
	users := r.dialEachLoop(resp.Dialer{})
	for _, u := range users {
		u.play("HELLO 3 -> {…")
		u.listen("0", "sales", "1")
	}
	r.announceSale(1, 4)
	for i, u := range users {
		if got := u.reply(); !strings.Contains(got, "sales") {
			t.Errorf("user %d got %s", i, got)
		}
		u.play(fmt.Sprintf("INCR n -> %d\nCLIENT GETNAME -> \"in%d\"", i+1, i))
	}
	if all := r.first().population.Load(); all != loops {
		t.Errorf("the first loop has %d of them", all)
	}
}

func TestAWideFanOutKeepsItsOrderAndNeedsNoOtherLoop(t *testing.T) {
	r := newRig(t, Config{})
	users := make([]user, 20*pushesPerLoopMin)
	for i := range users {
		users[i] = r.dial()
		users[i].play("HELLO 3 -> {…")
		users[i].listen("0", "sales", "1")
	}
	thaw := r.loops[1].freeze()
	defer thaw()
	users[0].Close()
	for sale := range 20 {
		if r.announceSale(time.Duration(1+sale), 1+sale); sale == 10 {
			thaw()
		}
		want := users[1].reply()
		for _, u := range users[2:] {
			if got := u.reply(); got != want || !strings.Contains(got, "sales") {
				t.Fatalf("one subscriber got %s, and another %s", want, got)
			}
		}
	}
}

func TestABarOutlastsAMoveToAnotherLoop(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dialEachLoop(resp.Dialer{})[1]
	r.setIntercept(func(req *group.Request) bool {
		if !req.EndIfBarred() {
			if !strings.Contains(string(req.Encoded()), "first") {
				return false
			}
			req.End(group.Busy, 0)
		}
		req.Deliver()
		return true
	})
	u.send("HELLO 3\r\nSET k first\r\nLISTEN\r\nSET k second\r\n")
	u.expect("{…", "TRYAGAIN…")
	for !strings.HasPrefix(u.reply(), `"`) { // The reply to LISTEN is a string.
	}
	u.expect("TRYAGAIN…")
	r.dial().play("GET k -> nil")
}

func TestNoLoopKeepsTheLargeWindowToItself(t *testing.T) {
	const each = 12
	r := newRig(t, Config{})
	users, large := r.dialEachLoop(resp.Dialer{}), encode("SET", "k", bigValue)
	held := make(chan *group.Request, loops*each)
	r.setIntercept(func(req *group.Request) bool { held <- req; return true })
	for _, u := range users {
		go io.WriteString(u, strings.Repeat(large, each))
	}
	var order []uint8
	for range loops * each {
		req := <-held
		await(t, "the others wait in line", func() bool {
			r.large.mu.Lock()
			defer r.large.mu.Unlock()
			return len(order) > each || len(r.large.blocked) > 0 && r.large.blocked[0].waiters.Len() == loops
		})
		order = append(order, req.Caller.(*call).loopIndex)
		r.sayOK(req)
	}
	if first := slices.Sorted(slices.Values(order[:2+loops])); len(slices.Compact(first)) != loops {
		t.Errorf("the loops had their turns in the order %v", order)
	}
}

// loopsAtRest returns those of a server that nothing runs.
func loopsAtRest(config Config) []*loop {
	config.Pollers = poll.Pollers{new(poll.Poller), new(poll.Poller), new(poll.Poller)}
	return New(config).loops
}

func TestAClientGainsNoMemoryByUsingSeveralLoops(t *testing.T) {
	hoard := func(all []*loop) (bytes int) {
		for i := range 600 {
			l := all[i%len(all)]
			c := l.arrive(66)
			for c.hasRoomForCall() {
				c.hold(budget.Calls, callBytesMin)
				bytes += callBytesMin
			}
			for k := c.newCall(); k.Spend(2 << 10); {
				bytes += 2 << 10
			}
			l.showHoldings()
		}
		return bytes
	}
	all := loopsAtRest(Config{})
	if several, one := hoard(all), hoard(loopsAtRest(Config{})[:1]); several != one {
		t.Errorf("it holds %d bytes, and %d in one loop", several, one)
	}
}

func TestALoopLeavesSheddingToTheOneThatHasTheLargestClient(t *testing.T) {
	all := loopsAtRest(Config{})
	hog, bystander := all[0].logIn("hog", 1), all[1].logIn("other", 2)
	hog.hold(budget.Buffers, budget.BufferBytes*3/4)
	bystander.hold(budget.Buffers, budget.BufferBytes/2)
	if all[1].shed(); bystander.phase == closed || !all[1].awaitsShedding {
		t.Fatal("the bystander is closed, or its loop goes on taking input")
	}
	all[0].shed()
	if all[1].shed(); hog.phase != closed || bystander.phase == closed || all[1].awaitsShedding {
		t.Error("the hog is still there, or the bystander has paid for it")
	}
}

func TestAClientInEveryLoopLeavesMostOfOneToAClientThatHasNoOther(t *testing.T) {
	const goes = 4000
	all := loopsAtRest(Config{})
	single, had := all[0].regular(1), 0
	for _, l := range all {
		l.regular(66)
		l.showHoldings()
	}
	for range goes {
		c := all[0].next()
		if c.charge(goTime); c == single {
			had++
		}
		all[0].enqueue(c)
	}
	if want := goes * loops / (loops + 1); had < want-2 || had > want+2 {
		t.Errorf("it had %d goes, not %d", had, want)
	}
}

func TestACopyWaitsUntilAnotherLoopHasSeenTheEndOfItsOriginal(t *testing.T) {
	t.Parallel()
	r, forwarded := holdingAll(t)
	users := r.dialEachLoop(resp.Dialer{})
	users[1].send("INCR sales\r\n")
	defer r.sayOK(nextOf(t, forwarded, "sales"))
	time.Sleep(time.Second)

	thaw := r.loops[1].freeze()
	users[1].Close()
	users[2].send("INCR sales\r\n")
	time.Sleep(staleAfter / 4)
	if thaw(); len(forwarded) > 0 {
		r.sayOK(<-forwarded)
	}
	users[2].expect(ErrResent)
}

func TestAWriteAndItsCopyDoNotBothRunAfterOneLoopHasStoodStill(t *testing.T) {
	t.Parallel()
	r := newLoneRig(t, Config{Plain: &Plain{Cluster: func() string { return "test" }, Trouble: func() string { return "" }, IsProxy: true}})
	users := r.dialEachLoop(resp.Dialer{})
	thaw := r.loops[1].freeze()
	users[1].send("INCR sales\r\n")
	time.Sleep(patience.StalledAfter + 300*time.Millisecond)
	users[2].send("INCR sales\r\n")
	time.Sleep(patience.TickEvery)
	thaw()
	if replies := []string{users[1].reply(), users[2].reply()}; !slices.Contains(replies, ErrResent) || !slices.Contains(replies, "1") {
		t.Errorf("they got %q", replies)
	}
}

func TestOneReportHasTheWarningsOfAllLoops(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var lengths []int
	r := newLoneRig(t, Config{Plain: &Plain{Cluster: func() string { return "test" }, Trouble: func() string { return "" }, Warn: func(report []patience.Warning) {
		mu.Lock()
		defer mu.Unlock()
		lengths = append(lengths, len(report))
	}}})
	r.setIntercept(func(req *group.Request) bool { r.held = append(r.held, req); return true })
	defer r.setIntercept(nil)
	for i, u := range r.dialEachLoop(resp.Dialer{}) {
		u.send(fmt.Sprintf("INCRBY k %d\r\nINCR k\r\n", i))
	}
	await(t, "several reports in a row have them all", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(lengths) > 2*loops && slices.Min(lengths[len(lengths)-2*loops:]) == loops
	})
}
