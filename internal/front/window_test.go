package front

import (
	"io"
	"strings"
	"testing"
	"time"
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
			release()
			await(t, "the rest follow", func() bool { return r.Stats().Commands == uint64(hogs*(each+1)+1) })
		})
	}
}

func TestTheFirstMayFillTheWindowAndTheRestGetEvenParts(t *testing.T) {
	const hogs, calls = 4, windowBytes / callWeightMin
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	defer release()
	users := make([]user, hogs)
	for i := range users {
		users[i] = r.dial()
		users[i].send("INCR foo\r\n")
	}
	await(t, "all hold a part", func() bool { return seen() == hogs })
	for i, u := range users {
		go io.WriteString(u, strings.Repeat("INCR foo\r\n", 2*calls))
		want := calls + i*(calls/hogs-1)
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
	r.loop.post(func(in *inbox) { in.finished = append(in.finished, last) })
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
		users[i].send(encode("SET", "foo", bigValue))
	}
	await(t, "some are taken", func() bool { return seen() >= 3 })
	time.Sleep(5 * shortTick)
	if seen() != 3 {
		t.Errorf("%d MiB are in flight", seen())
	}
	u := r.dial()
	u.send(encode("SET", "b", bigValue[:200<<10]))
	u.expect("OK")
	release()
	for _, u := range users {
		u.expect("OK")
	}
}

func TestACrowdOfSmallCallsShutsNobodyOut(t *testing.T) {
	l := newLoop(New(Config{}))
	for range 40_000 {
		(&conn{loop: l}).enterWindow(new(call), largeBytesMin)
	}
	if !l.window.admits(0, windowBytes) || l.largeBytes > 0 {
		t.Error("a command waits for the calls of other connections")
	}
	if l.window.admits(callWeightMin, windowBytes) {
		t.Error("each may have a second call too")
	}
	if !l.isLarge(2 << 10) {
		t.Error("each may have 2 KiB in flight")
	}
}
