package front

import (
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/budget"
)

func TestHeavyUsersShareOneWindowAndALightOnePasses(t *testing.T) {
	for name, command := range map[string]string{"small": "INCR foo\r\n", "large": encode("SET", "foo", bigValue[:100<<10])} {
		t.Run(name, func(t *testing.T) {
			const hogs = 20
			weight := max(len(command), callWeightMin)
			r := newRig(t, Config{})
			seen, release := r.stall("foo")
			users := make([]user, hogs)
			for i := range users {
				users[i] = r.dial()
				users[i].send(command)
			}
			await(t, "all hold a part", func() bool { return seen() == hogs })
			each := windowBytes / weight
			for _, u := range users {
				go io.WriteString(u, strings.Repeat(command, each))
			}
			await(t, "the window is full", func() bool { return seen()*weight >= windowBytes })
			r.dial().play("INCR b -> 1")
			time.Sleep(5 * shortTick)
			if inFlight := seen() * weight; inFlight > 2*windowBytes+hogs*weight {
				t.Errorf("%d bytes are in flight", inFlight)
			}
			r.runsNothing = true
			release()
			await(t, "the rest follow", func() bool { return r.Stats().Commands == uint64(hogs*(each+1)+1) })
		})
	}
}

func TestTheFirstMayFillTheWindowAndLeavesRoomForTheRest(t *testing.T) {
	const calls = windowBytes / callWeightMin
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	defer release()
	want := 0
	// A second connection of its own gets a little. Another client gets half of what is left.
	for _, next := range []struct {
		host  byte
		calls int
	}{{1, calls}, {1, 126}, {2, calls/2 - 63}} {
		go io.WriteString(r.dialFrom(next.host), strings.Repeat("INCR foo\r\n", 2*calls))
		want += next.calls
		await(t, "it has its part", func() bool { return seen() >= want })
		if r.awaitRest(); seen() != want {
			t.Fatalf("%d calls are in flight, not %d", seen(), want)
		}
	}
}

func TestAnyAnswerMakesRoomThoughTheFirstIsStalled(t *testing.T) {
	const calls = windowBytes / callWeightMin
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	defer release()
	go io.WriteString(r.dial(), strings.Repeat("INCR foo\r\n", calls+1))
	await(t, "the window is full", func() bool { return seen() == calls })
	r.awaitRest()
	r.mu.Lock()
	last := r.held[calls-1].Caller.(*call)
	r.held = r.held[:calls-1]
	r.mu.Unlock()
	last.conn.loop.post(func(in *inbox) { in.finished = append(in.finished, last) })
	await(t, "another is taken", func() bool { return seen() > calls })
}

func TestAStalledGroupHoldsUpNoOther(t *testing.T) {
	const crowd, each = 300, 128
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	defer release()
	for range crowd {
		r.dial().send(strings.Repeat("GET foo\r\n", each))
	}
	await(t, "the window is full", func() bool { return seen()*callWeightMin >= windowBytes })
	u := r.dial()
	for _, size := range []int{1, 8 << 10, 1 << 20} {
		u.send(strings.Repeat(encode("SET", "b", bigValue[:size]), 3))
		u.expect("OK", "OK", "OK")
	}
}

func TestLargeCommandsTakeTurnsAndLesserOnesPass(t *testing.T) {
	const hogs = 20
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	users := make([]user, hogs)
	for i := range users {
		users[i] = r.dial()
		users[i].play("PING -> PONG")
	}
	for _, u := range users {
		go io.WriteString(u, encode("SET", "foo", bigValue))
	}
	await(t, "some are taken", func() bool { return seen() >= 2 })
	time.Sleep(5 * shortTick)
	if seen() != 2 {
		t.Errorf("%d MiB are in flight", seen())
	}
	u := r.dial()
	u.send(encode("SET", "b", bigValue[:200<<10]))
	u.expect("OK")
	u.send(encode("SET", "foo", bigValue[:64<<10]))
	await(t, "a lesser one for the same group is taken", func() bool { return seen() == 4 })
	release()
	for _, u := range users {
		u.expect("OK")
	}
}

func TestALargeCommandNeedNotHaveAGroup(t *testing.T) {
	large := strings.Repeat(bigValue, 3)
	for _, r := range []*rig{newRig(t, Config{}), newLoneRig(t, Config{})} {
		u := r.dial()
		u.send(encode("FIRST", large) + encode("SET", "k", large) + "PING\r\n")
		u.expect("ERR wrong number of arguments…", "ERR…", "PONG")
	}
}

// newCrowdedLoop has so many connections that all commands over largeBytesMin are large.
func newCrowdedLoop() *loop {
	l := loneLoop(Config{})
	l.memory.Add(budget.Sockets, windowBytes/largeBytesMin)
	return l
}

// fill has the connection take calls of that weight for a group while it may, and counts them.
func (c *conn) fill(group placement.GroupID, weight, most int) (taken int) {
	large := c.loop.isLarge(weight)
	for c.group = group; taken < most && c.hasRoomInWindow() && (!large || c.claimRoom(weight)); taken++ {
		k := c.newCall()
		k.lane, k.weight, k.large = group, weight, large
		k.countWeight(+1)
		c.leaveWindow()
	}
	return taken
}

func TestACrowdOfSmallCallsShutsNobodyOut(t *testing.T) {
	l := loneLoop(Config{})
	for range 40_000 {
		l.arrive(1).fill(1, largeBytesMin, 1)
	}
	if taken := l.arrive(1).fill(1, callWeightMin, 2); taken != 1 {
		t.Errorf("each may have %d more calls", taken)
	}
	large := 0
	for range 40_000 {
		large += l.arrive(1).fill(1, 2<<10, 1)
	}
	if large != windowBytes/(2<<10) {
		t.Errorf("%d calls of 2 KiB are in flight", large)
	}
}

func TestAClientsConnectionsLeaveAnotherRoomInTheWindows(t *testing.T) {
	for _, weight := range []int{callWeightMin, 16 << 10} {
		l := newCrowdedLoop()
		held := 0
		for i := range 500 {
			held += weight * l.arrive(66).fill(placement.GroupID(i%12), weight, math.MaxInt)
		}
		if bystander := weight * l.arrive(1).fill(1, weight, math.MaxInt); held > 3<<20 || bystander < windowBytes/4 {
			t.Errorf("500 connections have %d bytes in flight, and another client's one %d", held, bystander)
		}
	}
}

func TestACrowdOfSingleCallsLeavesOtherClientsAPipeline(t *testing.T) {
	l := loneLoop(Config{})
	for range 6000 {
		l.arrive(66).fill(1, largeBytesMin, 1)
	}
	crowd := l.memory.Held()[budget.SmallWindow]
	if taken := l.arrive(1).fill(1, callWeightMin, math.MaxInt); taken < 1000 {
		t.Errorf("another client may have %d calls", taken)
	}
	for host := range byte(250) {
		l.arrive(host).fill(1, callWeightMin, math.MaxInt)
	}
	if others := l.memory.Held()[budget.SmallWindow] - crowd; others > 2*windowBytes {
		t.Errorf("250 clients add %d bytes to a full window", others)
	}
}

func TestLargeWritesForAStalledGroupHoldUpNoOther(t *testing.T) {
	l := newCrowdedLoop()
	for range 500 {
		l.arrive(1).fill(1, 2<<10, math.MaxInt)
	}
	if l.arrive(1).fill(2, 2<<10, 5) != 5 || l.arrive(1).fill(3, 1<<20, 2) != 1 {
		t.Fatal("one group has filled the window")
	}
	// Now that three have, each other group has a try once they have stalled.
	for group := placement.GroupID(4); group < 10; group++ {
		c := l.arrive(1)
		if c.fill(group, 1<<20, 2) != 0 {
			t.Fatal("the window bounds nothing")
		}
		if l.now += stallTime; c.fill(1, 1<<20, 2) != 0 || c.fill(group, 1<<20, 2) != 1 {
			t.Fatalf("group %d has not had one try", group)
		}
	}
}

func TestOtherGroupsShareAWindowBesideAHugeCommand(t *testing.T) {
	const huge, weight = 8 << 20, 16 << 10
	l := newCrowdedLoop()
	l.arrive(1).fill(1, huge, 1)
	if l.arrive(1).fill(1, weight, 1) != 0 || l.arrive(1).fill(2, huge, 1) != 0 {
		t.Fatal("its own group, or another huge command, was let in")
	}
	if got := l.arrive(1).fill(2, weight, 10) + l.arrive(1).fill(3, weight, math.MaxInt); got != windowBytes/weight {
		t.Errorf("%d commands of other groups were let in", got)
	}
}

func TestOnlyAsManyAreWokenAsThereIsRoomFor(t *testing.T) {
	const weight = 16 << 10
	l := newCrowdedLoop()
	l.arrive(66).fill(1, weight, windowBytes/weight-10)
	l.next()
	var all []*conn
	for _, host := range append(slices.Repeat([]byte{66}, 500), 1) {
		all = append(all, l.shutOut(host, 1, weight))
	}
	first, other := all[0], all[500]
	l.unblock()
	if waiting := slices.DeleteFunc(all, func(c *conn) bool { return c.waiter.inLine == nil }); len(waiting) != 490 || first.place == 0 || other.place == 0 {
		t.Errorf("%d still wait; the first and the other client's are at %d and %d", len(waiting), first.place, other.place)
	}
}

// shutOut is a new connection that waits with a large command.
func (l *loop) shutOut(host byte, group placement.GroupID, weight int) *conn {
	c := l.arrive(host)
	c.dequeue()
	c.group, c.shutOut = group, weight
	c.block()
	return c
}

// The quickest of many tries is compared, so a busy machine makes no difference.
func TestACrowdThatWaitsForTheWindowCostsATurnNothing(t *testing.T) {
	cost := func(crowd int) time.Duration {
		l, least := newCrowdedLoop(), time.Hour
		l.arrive(66).fill(1, 16<<10, math.MaxInt)
		for range crowd {
			l.shutOut(66, 1, 2<<10)
		}
		for range 200 {
			start := time.Now()
			l.unblock()
			least = min(least, time.Since(start))
		}
		return least
	}
	if few, many := cost(100), cost(40_000); many > 20*few+10*time.Microsecond {
		t.Errorf("each part of a turn spends %v on 100 that wait, and %v on 40,000", few, many)
	}
}

func TestAWaitingConnectionIsInTheLineOfItsLatestCommand(t *testing.T) {
	l := newCrowdedLoop()
	l.arrive(66).fill(1, 16<<10, math.MaxInt)
	stalled, moved := l.shutOut(66, 1, 2<<10), l.shutOut(66, 1, 2<<10)
	moved.group = 2
	moved.block()
	if l.unblock(); stalled.place != 0 || moved.place == 0 {
		t.Errorf("the one for the stalled group is at %d, and the other at %d", stalled.place, moved.place)
	}
}

func TestALargeWriteIsWokenWhenOthersStall(t *testing.T) {
	r := newRig(t, Config{tick: 10 * shortTick})
	seen, release := r.stall("foo")
	defer release()
	r.dial().send(encode(append([]string{"MSET"}, slices.Repeat([]string{"foo", bigValue}, 7)...)...))
	await(t, "the window is full", func() bool { return seen() == 1 })
	u := r.dial()
	u.send(strings.Repeat(encode("SET", "b", bigValue), 3))
	u.expect("OK", "OK", "OK")
}

// Each comes when the others have taken all that they may.
func TestNoNumberOfClientsOverfillsAPool(t *testing.T) {
	l := loneLoop(Config{})
	for i := range 2000 {
		c := l.arrive(byte(i / 8))
		for c.hasRoomForCall() {
			c.hold(budget.Calls, callBytesMin)
		}
		for k := c.newCall(); k.Spend(2 << 10); {
		}
	}
	if l.memory.Held()[budget.Calls] > 64<<20+2000*callBytesMin || l.server.memory.ReplyBytes() > 128<<20 {
		t.Errorf("they hold %v", l.memory.Held())
	}
}

// A SCAN lasts as long as it asks group after group. Beside one that filled the window, writes passed one at a time: here for 100 s.
func TestAPaddedScanHoldsUpNoLargeWrites(t *testing.T) {
	const writers, roundTrip = 200, 500 * time.Millisecond
	r := newRig(t, Config{})
	r.setIntercept(func(req *group.Request) bool {
		if k, ok := req.Caller.(*call); ok {
			req.Outcome = group.Done
			req.Reply.OK()
			time.AfterFunc(roundTrip, func() { k.conn.loop.post(func(in *inbox) { in.finished = append(in.finished, k) }) })
		} else {
			r.held = append(r.held, req)
		}
		return true
	})
	defer r.config.Pollers.Wake()
	defer r.setIntercept(nil)
	users := make([]user, writers)
	for i := range users {
		users[i] = r.dial()
		users[i].play("PING -> PONG")
	}
	reader := r.dial()
	reader.send(encode("SCAN", "0", "TYPE", strings.Repeat(bigValue, 7)))
	await(t, "the SCAN is taken", func() bool { return r.Stats().Commands > writers })
	for _, u := range users {
		u.send(encode("SET", "b", bigValue[:16<<10]))
	}
	await(t, "every write is answered", func() bool { return r.Stats().Writes.Count == writers })
	for _, u := range users {
		u.expect("OK")
	}
	reader.expect("ERR the 'scan' command may be at most 64 KiB")
	reader.send(encode("SCAN", "0", "TYPE", bigValue[:64<<10]))
	reader.expect("ERR the 'scan' command may be at most 64 KiB")
}

func TestAClientThatCostTheStoreMoreGoesLater(t *testing.T) {
	for costly := range 2 {
		l := loneLoop(Config{})
		conns := []*conn{l.arrive(1), l.arrive(2)}
		k := conns[costly].newCall()
		k.Took = 50 * time.Millisecond
		k.Answered(nil)
		if l.next() == conns[costly] {
			t.Errorf("client %d goes first", costly+1)
		}
	}
}
