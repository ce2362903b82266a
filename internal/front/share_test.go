package front

import (
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestRecycledCallsKeepNoLargeReplies(t *testing.T) {
	c := loneLoop(Config{}).arrive(1)
	calls, value := make([]*call, 64), []byte(bigValue)
	before := heapBytes(t)
	for i := range calls {
		k := c.newCall()
		k.Reply.Budget = k
		k.Reply.Bulk(value)
		k.release()
		calls[i] = c.newCall() // likely the same one
	}
	if kept := heapBytes(t) - before; kept > 1<<20 {
		t.Errorf("they keep %d MiB, which nothing counts", kept>>20)
	}
	runtime.KeepAlive(calls)
}

// The next command to use one may be a PING, which counts as callBytesMin.
func TestRecycledCallsKeepLittle(t *testing.T) {
	k, value := makeCall(), []byte(bigValue[:1000])
	k.Add(command.Lookup([]byte("echo")), [][]byte{nil, value})
	k.Reply.Bulk(value)
	k.empty()
	if kept := k.HeldBytes() + k.Reply.HeldBytes(); kept > 2*callBytesMin {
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
	const hogs, each = 50, 20 // for each loop
	r := newRig(t, Config{})
	light := r.dial()
	light.play("PING -> PONG")
	heavy, passedBy := 0, make(chan int, 1)
	r.setIntercept(func(req *group.Request) bool {
		if req.Caller.(*call).loopIndex != 0 { // The other loops run beside the light user's, and not ahead of it.
			return false
		}
		if !req.Writes() {
			passedBy <- heavy - hogs*each/2
		} else if heavy++; heavy == hogs*each/2 {
			light.send("GET k\r\n")
		}
		return false
	})
	writes := strings.Repeat(encode("SET", "k", bigValue[:60<<10]), each)
	var users []user
	for range loops * hogs {
		users = append(users, r.dial())
	}
	for _, u := range users {
		go io.WriteString(u, writes)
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
	u.expect("ERR the value to compare, counted once for each key, may be at most 8 MiB")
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

// arrive queues a new connection, which has no socket, for the client at 10.0.0.host.
func (l *loop) arrive(host byte) *conn {
	c := &conn{server: l.server, loop: l, origin: origin{source: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 32)}}
	l.open(c)
	c.checkProbation()
	l.enqueue(c)
	return c
}

// regular is a connection that has had a go, and has more to do.
func (l *loop) regular(host byte) *conn {
	c := l.arrive(host)
	c.dequeue()
	c.parent.settleIn()
	c.charged = 0
	l.enqueue(c)
	return c
}

func TestReconnectingDoesNotStarveOthers(t *testing.T) {
	const newcomers = 1000
	l := loneLoop(Config{})
	regular := l.regular(1)
	regular.charge(goTime)
	for range newcomers {
		if l.arrive(1); l.next() == regular {
			return
		}
	}
	t.Errorf("%d new connections went ahead of one that had had a single go", newcomers)
}

// Five come for each go, and each leaves after its first.
func TestNewcomersWhoPileUpLeaveOthersAPart(t *testing.T) {
	const goes = 5000
	l := loneLoop(Config{})
	regular, had := l.regular(1), 0
	for range goes {
		for range 5 {
			l.arrive(1)
		}
		c := l.next()
		if c.charge(goTime); c == regular {
			had++
			l.enqueue(c)
		}
	}
	if had < goes/10 || had > goes*9/10 {
		t.Errorf("an open connection had %d of %d goes", had, goes)
	}
}

func TestAClientHasOneShareHoweverManyItsConnections(t *testing.T) {
	const crowd = 500
	l := loneLoop(Config{})
	bystander := l.regular(1)
	for range crowd {
		l.regular(66)
	}
	had := map[*conn]int{}
	for range 2 * 4 * crowd {
		c := l.next()
		c.charge(goTime)
		l.enqueue(c)
		had[c]++
	}
	for c, goes := range had {
		if c == bystander && goes < 4*crowd-1 || c != bystander && (goes < 3 || goes > 5) || len(had) != crowd+1 {
			t.Fatalf("the bystander had %d goes, and one of %d others %d", had[bystander], len(had)-1, goes)
		}
	}
}

func TestUsersAtOneAddressAreDifferentClients(t *testing.T) {
	var users security.Users
	ann := resp.Dialer{Username: "ann", Password: users.Add("ann", security.ReadOnly)}
	bob := resp.Dialer{Username: "bob", Password: users.Add("bob", security.ReadOnly)}
	r := newRig(t, Config{Users: func() *security.Users { return &users }})
	for _, d := range []resp.Dialer{ann, ann, bob} {
		r.dialWith(d).play("PING -> PONG")
	}
	r.connections.mu.Lock()
	defer r.connections.mu.Unlock()
	if clients := len(r.connections.of); clients != 2 {
		t.Errorf("there are %d clients", clients)
	}
}

func TestAConnectionThatWasResetRunsNothing(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	u.play("PING -> PONG")
	thaw := r.first().freeze() // so that it learns of both at once
	u.send("INCR k\r\n")
	u.Conn.Conn.(*net.TCPConn).SetLinger(0)
	u.Close()
	r.awaitRest()
	thaw()
	await(t, "it is closed", func() bool { return r.Stats().Connections == 0 })
	r.dial().play("GET k -> nil")
}

func TestAWideReadIsChargedForItsKeys(t *testing.T) {
	const keys, reads = 400, 50
	r := newRig(t, Config{})
	u := r.dial()
	u.send(strings.Repeat("EXISTS"+strings.Repeat(" k", keys)+"\r\n", reads))
	u.expect(slices.Repeat([]string{"0"}, reads)...)
	if r.stop(); r.turnMax > 2 {
		t.Errorf("one turn was given %d keys", r.turnMax*keys)
	}
}

func TestKeysAreChargedForWhatTheyHaveLatelyCost(t *testing.T) {
	const keys, reads = 60, 50
	r := newRig(t, Config{tick: time.Hour})
	u, read := r.dial(), "MGET"+strings.Repeat(" k", keys)+"\r\n"
	u.send(encode("SET", "k", bigValue[:1<<10]) + read)
	u.expect("OK", `["vvv…`)
	u.send(strings.Repeat(read, reads))
	u.expect(slices.Repeat([]string{`["vvv…`}, reads)...)
	if r.stop(); r.turnMax > 2 {
		t.Errorf("one turn was given %d KiB to copy", r.turnMax*keys)
	}
}

func TestAClientsUnreadRepliesLeaveAnotherRoomForTheLargest(t *testing.T) {
	l := loneLoop(Config{})
	for _, bytes := range []int{1 << 20, 240 << 10, 2 << 10} {
		for range 500 {
			for k := l.arrive(66).newCall(); k.Spend(bytes); {
			}
		}
	}
	if held := l.server.memory.ReplyBytes(); held > 96<<20 {
		t.Errorf("one client holds %d MiB", held>>20)
	}
	if !l.arrive(1).newCall().Spend(reply.BytesMax) {
		t.Error("the other is refused")
	}
}

// Each takes all that it may, and never reads it (B104).
func TestNoNumberOfSlowReadersLeavesAnotherWithoutAModestReply(t *testing.T) {
	l := slowReaders(t, 1000, 64<<10)
	held := 0
	for c := range l.conns {
		held += c.replies.Bytes()
	}
	if counted := l.server.memory.ReplyBytes() + l.memory.Held()[budget.Buffers]; counted < held {
		t.Errorf("they hold %d bytes, but the pools count %d", held, counted)
	}
	for c := range l.conns {
		c.pop().release()
		c.countBuffers()
	}
	if l.server.memory.ReplyBytes() != 0 || l.memory.Held()[budget.Buffers] != 0 {
		t.Errorf("once all is written, the pools count %d and %d bytes", l.server.memory.ReplyBytes(), l.memory.Held()[budget.Buffers])
	}
}

func TestSlowReadersLeaveAnotherALargeReply(t *testing.T) {
	known.Bug(t, 104, `slow readers hold`)
	slowReaders(t, 200, 1<<20)
}

func slowReaders(t *testing.T, clients, otherBytes int) *loop {
	l := loneLoop(Config{Log: slog.New(slog.DiscardHandler)})
	other := l.arrive(0)
	for i := range clients {
		for range 4 {
			l.connect(origin{source: sourceOfHost(i)}).hoardReplies()
		}
		k := other.newCall()
		if !k.Spend(otherBytes) || l.server.memory.ReplyBytes() > 128<<20 {
			t.Fatalf("%d slow readers hold %d bytes, and the other %d", i+1, l.server.memory.ReplyBytes(), k.replyBytes)
		}
		k.release()
		if dropped := l.server.dropped.Load(); dropped > 0 {
			t.Fatalf("of only %d slow readers, %d are dropped", i+1, dropped)
		}
	}
	return l
}

func TestTheClientThatHoldsTheMostLosesConnections(t *testing.T) {
	r := newRig(t, Config{tick: time.Hour})
	bystander, write := r.dial(), encode("MSET", "k", bigValue, "k", bigValue, "k", bigValue)
	bystander.send(write[:len(write)-1])
	for r.Stats().Dropped < 10 {
		io.WriteString(r.dialFrom(66), write[:1<<20])
	}
	bystander.send(write[len(write)-1:])
	bystander.expect("OK")
}

func TestOneClientCannotTakeTheLastConnections(t *testing.T) {
	r := newRig(t, Config{ConnectionsMax: 2 * connectionParts})
	for range 2*connectionParts - 2 {
		r.dialFrom(66).play("PING -> PONG")
	}
	r.dialFrom(66).expect("ERR max number of clients reached", "EOF")
	await(t, "that one has gone", func() bool { return r.Stats().Connections == 2*connectionParts-2 })
	r.dial().play("PING -> PONG")
	r.dialFrom(2).play("PING -> PONG")
	r.dialFrom(3).expect("ERR max number of clients reached", "EOF")
}

func TestManyClientsCannotTakeTheLastConnections(t *testing.T) {
	const clients, most = 2 * connectionParts, 8 * connectionParts
	r := newRig(t, Config{ConnectionsMax: most})
	for i := range 2 * most {
		u := r.dialFrom(byte(2 + i%clients))
		u.send("PING\r\n")
		u.reply()
	}
	await(t, "some are left", func() bool { return r.Stats().Connections < most })
	r.dial().play("PING -> PONG")
}

// B2140. All of a saturated crowd ask again as soon as they are served, and now and then a go is preempted.
func TestACrowdIsServedInRoundsAndLeavesAPipelineItsPart(t *testing.T) {
	const crowd, rounds, cost = 1000, 100, 15 * time.Microsecond
	l := loneLoop(Config{})
	for range crowd {
		l.regular(1)
	}
	pipeline, pipelineTime := l.regular(1), time.Duration(0)
	pipeline.paused = true
	servedAt := map[*conn]int{}
	for i := range crowd * rounds {
		c := l.next()
		switch waited := i - servedAt[c]; {
		case c == pipeline:
			c.chargeGo(goTime, 50, 0)
			pipelineTime += goTime
		case waited > crowd+10:
			t.Fatalf("a connection waited for %d goes", waited)
		case i%97 == 0:
			c.chargeGo(time.Millisecond, 1, 0)
		default:
			c.chargeGo(cost+time.Duration(i%7)*time.Microsecond, 1, 0)
		}
		servedAt[c] = i
		l.enqueue(c)
	}
	if pipelineTime < rounds*cost || pipelineTime > 2*rounds*cost {
		t.Errorf("the pipeline had %v, and each of the others about %v", pipelineTime, rounds*cost)
	}
}

func TestNobodySavesUpByBeingIdle(t *testing.T) {
	for _, host := range []byte{1, 2} {
		l := loneLoop(Config{})
		idle := l.regular(host)
		idle.dequeue()
		busy := l.regular(1)
		busy.charge(time.Hour)
		l.enqueue(l.next())
		busy.charge(goTime)
		l.enqueue(idle)
		if idle.charge(2 * goTime); l.next() != busy {
			t.Error("one that was idle for an hour may keep the loop for as long")
		}
	}
}

// The loop is saturated by light users, whose goes cost 5 µs.
func TestANewcomerWaitsAboutOneRound(t *testing.T) {
	const crowd, cost = 40_000, 5 * time.Microsecond
	l := loneLoop(Config{})
	for range crowd {
		l.regular(1)
	}
	newcomer := l.arrive(1)
	goes := 0
	for c := l.next(); c != newcomer && goes <= 2*crowd; c = l.next() {
		c.charge(cost)
		l.enqueue(c)
		goes++
	}
	if goes > 2*crowd {
		t.Errorf("its first command still waits after %d goes: %v", goes, time.Duration(goes)*cost)
	}
}
