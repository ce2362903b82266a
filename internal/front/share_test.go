package front

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/net/poll"
)

func TestRecycledCallsKeepNoLargeReplies(t *testing.T) {
	c := &conn{loop: &loop{server: new(Server)}}
	calls, value := make([]*call, 64), []byte(bigValue)
	before := heapBytes(t)
	for i := range calls {
		k := c.newCall(asValue)
		k.Reply.Budget = k
		k.Reply.Add(value, true)
		k.release()
		calls[i] = c.newCall(asValue) // likely the same one
	}
	if kept := heapBytes(t) - before; kept > 1<<20 {
		t.Errorf("they keep %d MiB, which nothing counts", kept>>20)
	}
	runtime.KeepAlive(calls)
}

// The next command to use one may be a PING, which counts as callBytesMin.
func TestRecycledCallsKeepLittle(t *testing.T) {
	k, value := &call{}, []byte(bigValue[:1000])
	k.Op = append(k.Op, value...)
	k.Reply.Add(value, true)
	k.release()
	if kept := cap(k.Op) + k.Reply.HeldBytes(); kept > 2*callBytesMin {
		t.Errorf("it keeps %d bytes", kept)
	}
}

func TestATurnIsBoundedAndShared(t *testing.T) {
	const hogs, each = 20, 5000
	r := newRig(t, Config{})
	users := make([]user, hogs)
	for i := range users {
		users[i] = r.dial()
		users[i].play("PING -> PONG")
	}
	had, begun := map[uint64]int{}, 0
	r.setIntercept(func(req *group.Request) bool {
		if had[req.Session]++; had[req.Session] == each && begun == 0 {
			begun = len(had)
		}
		return false
	})
	r.mu.Lock() // so that it all waits for one turn
	for _, u := range users {
		u.send(strings.Repeat("GET k\r\n", each))
	}
	r.mu.Unlock()
	await(t, "all have run", func() bool { return r.Stats().Commands == hogs*(each+1) })
	r.stop()
	if part := int(goTime/(callBytesMin*byteTime)) + 2; r.turnMax > 2*part {
		t.Errorf("one turn was given %d commands", r.turnMax)
	}
	if begun != hogs {
		t.Errorf("one had finished when only %d had begun", begun)
	}
}

func TestALightUserDoesNotQueueBehindHeavyOnes(t *testing.T) {
	const hogs, each = 50, 20
	r := newRig(t, Config{})
	light := r.dial()
	light.play("PING -> PONG")
	heavy, passedBy := 0, make(chan int, 1)
	r.setIntercept(func(req *group.Request) bool {
		if !req.Op.Writes() {
			passedBy <- heavy - hogs*each/2
		} else if heavy++; heavy == hogs*each/2 {
			light.send("GET k\r\n")
		}
		return false
	})
	writes := strings.Repeat(encode("SET", "k", bigValue[:60<<10]), each)
	for range hogs {
		go io.WriteString(r.dial(), writes)
	}
	if passed := <-passedBy; passed > hogs/5 {
		t.Errorf("a read waited for %d large writes", passed)
	}
}

func TestAWaitCountsFromArrival(t *testing.T) {
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	u := r.dial()
	u.send("GET foo\r\nDBSIZE\r\nINCR b\r\n") // the last is not taken until the others have ended
	await(t, "the first is held", func() bool { return seen() == 1 })
	time.Sleep(5 * shortTick)
	release()
	u.expect("nil", "0", "1")
	r.stop()
	if waited := r.Stats().Writes.Seconds; waited < (5 * shortTick).Seconds() {
		t.Errorf("the write is said to have waited %v s", waited)
	}
}

func TestRepliesThatNobodyReadsLeaveRoomForOthers(t *testing.T) {
	r := newRig(t, Config{tick: time.Hour})
	innocent := r.dial()
	innocent.send(encode("SET", "b", bigValue) + encode("SET", "coach", bigValue[:100<<10]))
	innocent.expect("OK", "OK")
	seen, release := r.stall("foo")
	defer release()
	const hogs, each = 10, 40
	for range hogs {
		r.dial().send("GET foo\r\n" + strings.Repeat("GET b\r\n", each))
	}
	await(t, "they hold all that they may", func() bool { return seen() >= 3*each })
	innocent.send(strings.Repeat("GET coach\r\n", 2))
	innocent.expect(`"vvv…`, `"vvv…`)
}

func TestHeavyCommandsKeepTheirOrder(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	go io.WriteString(u, strings.Repeat(encode("SET", "k", bigValue)+encode("MGET", "k", "k", "k")+"DEL k\r\n", 3))
	value := `"` + bigValue + `"`
	for range 3 {
		u.expect("OK", "["+value+" "+value+" "+value+"]", "1")
	}
}

func TestOneValueIsNotComparedThousandsOfTimes(t *testing.T) {
	u := newRig(t, Config{}).dial()
	keys := slices.Repeat([]string{"k"}, 4000)
	u.send(encode(slices.Concat([]string{"MDELIFEQ", "4000"}, keys, []string{bigValue[:kv.KeyBytesMax]})...))
	u.expect(string(errCompared))
}

// Each record of TLS is a read of its own, and the kernel hands over thousands at once.
func TestSmallRecordsDoNotLengthenATurn(t *testing.T) {
	const records = 2000
	node, login := newCredentials(t)
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users})
	u := r.dialWith(login)
	u.play("PING -> PONG")
	r.mu.Lock() // so that it all waits for one turn
	for range records {
		u.send("GET k\r\n")
	}
	r.mu.Unlock()
	u.expect(slices.Repeat([]string{"nil"}, records)...)
	r.stop()
	if part := int(goTime/(callBytesMin*byteTime)) + 2; r.turnMax > 2*part {
		t.Errorf("one turn was given %d commands", r.turnMax)
	}
}

func TestReconnectingDoesNotStarveOthers(t *testing.T) {
	const newcomers = 1000
	l := newLoop(New(Config{}))
	regular := &conn{loop: l}
	regular.charge(goTime)
	l.enqueue(regular)
	for range newcomers {
		(&conn{server: l.server, loop: l, socket: poll.Wrap(nil)}).start()
		c := l.next()
		if c == regular {
			return
		}
		c.dequeue()
		l.floor = max(l.floor, c.charged)
	}
	t.Errorf("%d new connections went ahead of one that had had a single go", newcomers)
}

func TestNobodySavesUpByBeingIdle(t *testing.T) {
	l := newLoop(New(Config{}))
	busy, idle := &conn{loop: l}, &conn{loop: l}
	l.floor, busy.charged = time.Hour, time.Hour+goTime
	l.enqueue(busy)
	l.enqueue(idle)
	idle.charge(2 * goTime)
	if l.next() != busy {
		t.Error("one that was idle for an hour may keep the loop for as long")
	}
}

func TestWhatIsTakenWhileReplyingIsPending(t *testing.T) {
	s := New(Config{})
	s.loop.batch = []*group.Request{{}}
	if !s.Pending() {
		t.Error("the loop would sleep with a request in hand")
	}
}

// The loop is saturated by light users, whose goes cost 5 µs.
func TestANewcomerWaitsAboutOneRound(t *testing.T) {
	const crowd, cost = 40_000, 5 * time.Microsecond
	l := newLoop(New(Config{}))
	for range crowd {
		l.enqueue(&conn{loop: l})
	}
	newcomer := &conn{server: l.server, loop: l, socket: poll.Wrap(nil)}
	newcomer.start()
	goes := 0
	for c := l.next(); c != newcomer && goes <= 2*crowd; c = l.next() {
		c.dequeue()
		l.floor = max(l.floor, c.charged)
		c.charge(cost)
		l.enqueue(c)
		goes++
	}
	if goes > 2*crowd {
		t.Errorf("its first command still waits after %d goes: %v", goes, time.Duration(goes)*cost)
	}
}
