package front

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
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

func TestOneTurnOfTheStoreIsGivenOneRound(t *testing.T) {
	const round = int(roundWork / commandWork)
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	r.stuck.Store(true)
	u := r.dial()
	go io.WriteString(u, strings.Repeat("INCR foo\r\n", 3*round))
	await(t, "it has had its round", func() bool { return seen() >= round })
	r.dial().play("INCR b -> 1")
	if seen() != round+1 {
		t.Errorf("the store was given %d commands", seen())
	}
	r.stuck.Store(false)
	await(t, "the rest follow", func() bool { return seen() == 3*round+1 })
	release()
}

func TestDeepPipelinesShareOneWindow(t *testing.T) {
	const hogs, window = 20, int(windowWork / commandWork)
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	defer release()
	users := make([]user, hogs)
	for i := range users {
		users[i] = r.dial()
		users[i].send(strings.Repeat("INCR foo\r\n", 100))
	}
	await(t, "all are busy", func() bool { return r.busy.Load() == hogs })
	for _, u := range users {
		go io.WriteString(u, strings.Repeat("INCR foo\r\n", window))
	}
	await(t, "the window is full", func() bool { return seen() >= window })
	r.dial().play("INCR b -> 1")
	if seen() > window+hogs+1 {
		t.Errorf("%d commands are in flight", seen())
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

func TestHeavyCommandsAreSlowedAndKeepTheirOrder(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	go io.WriteString(u, strings.Repeat(encode("SET", "k", bigValue)+encode("MGET", "k", "k", "k")+"DEL k\r\n", 3))
	value := `"` + bigValue + `"`
	for range 3 {
		u.expect("OK", "["+value+" "+value+" "+value+"]", "1")
	}
	if r.Stats().Slowed < 3 {
		t.Errorf("%d were slowed", r.Stats().Slowed)
	}
}

func TestThePacerSharesItsTimeEvenly(t *testing.T) {
	l := &loop{server: new(Server)}
	prices := map[*conn]time.Duration{{loop: l}: 100 * time.Millisecond, {loop: l}: time.Millisecond, {loop: l}: 50 * time.Microsecond}
	spent := map[*conn]time.Duration{}
	const lasts = time.Minute
	for now := time.Duration(0); now < lasts; now += 100 * time.Microsecond {
		l.pacer.pay(now, heavyShare)
		for c, price := range prices {
			for c.afford(ordinaryWork + price) {
				spent[c] += price
			}
			if !c.afford(ordinaryWork) {
				t.Fatal("an ordinary command waits")
			}
		}
	}
	for c, price := range prices {
		if fair := lasts / heavyShare / 3; (spent[c] - fair).Abs() > fair/20 {
			t.Errorf("commands of %v got %v, not %v", price, spent[c], fair)
		}
	}
}

func TestOneValueIsNotComparedThousandsOfTimes(t *testing.T) {
	u := newRig(t, Config{}).dial()
	keys := slices.Repeat([]string{"k"}, 4000)
	u.send(encode(slices.Concat([]string{"MDELIFEQ", "4000"}, keys, []string{bigValue[:kv.KeyBytesMax]})...))
	u.expect(string(errCompared))
}
