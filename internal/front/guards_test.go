package front

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/script"
)

func TestAScriptFromBeforeTheFoundingDoesNotRunAfterIt(t *testing.T) {
	r, id := newLoneRig(t, Config{}), clusterid.New()
	stray := r.dial()
	stray.play(naming(id, "AUTH app THEIRS -> OK"))
	compiler.run(func() {
		stray.send("PING\r\n" + encode("EVAL", "return redis.call('set', KEYS[1], 1)", "1", "k"))
		stray.expect("PONG")
		r.foundAs(id)
	})
	if got := stray.reply(); got == "OK" {
		t.Error("another cluster's client had its write confirmed")
	}
	r.dial().play(naming(id, "AUTH OURS -> OK\nGET k -> nil"))
}

func TestABlockedPopEndsWhenItsUserMayNoLongerWrite(t *testing.T) {
	var writers security.Users
	password := writers.Add("ann", security.ReadWrite)
	var current atomic.Pointer[security.Users]
	current.Store(&writers)
	r := newRig(t, Config{Users: current.Load})
	blocked := make(chan *group.Request, 1)
	r.setIntercept(func(req *group.Request) bool { blocked <- req; return true })
	r.dialWith(resp.Dialer{Username: "ann", Password: password}).send("BLPOP jobs 0\r\n")
	pop := <-blocked
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.intercept, r.held = nil, append(r.held, pop)
	}()

	current.Store(writers.With(security.NewLogin("ann", password), security.Rights{Role: security.ReadOnly}))
	await(t, "the pop was abandoned", func() bool { return pop.Interest.Err() != nil })
}

func TestEachScriptThatATransactionLoadsCountsTowardsItsSize(t *testing.T) {
	u := newRig(t, Config{}).dial()
	u.play("MULTI -> OK")
	for range 80 {
		u.send(encode("SCRIPT", "LOAD", strings.Repeat(" ", 120<<10)))
		u.reply()
	}
	u.play("EXEC -> EXECABORT…")
}

func TestAReplyThatNeedsNoStoreAsksForRoom(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	u.send(encode("SCRIPT", "LOAD", strings.Repeat(" ", 120<<10)))
	sha := u.reply()
	defer r.holdReplies(budget.ReplyBytes)()
	r.dial().play("SCRIPT SHOW " + sha + " -> TRYAGAIN…")
	r.dial().play(`EVAL "return ('x'):rep(1e6)" 0 -> TRYAGAIN…`)
}

func TestAnAnsweredCallLetsGoOfItsScript(t *testing.T) {
	r := newRig(t, Config{})
	seen, release := r.stall("a")
	defer release()
	loader, caller, before := r.dial(), r.dial(), liveBytes()
	caller.send("GET a\r\n") // No later reply can be written.
	for i := range 100 {
		loader.send(encode("SCRIPT", "LOAD", fmt.Sprint("local _ = '", strings.Repeat("x", 120<<10), "' return ", i)))
		caller.send("EVALSHA " + loader.reply() + " 1 {b}\r\n")
		await(t, "the script ran", func() bool { return seen() == i+2 })
	}
	loader.play("SCRIPT FLUSH -> OK")
	if grown := liveBytes() - before; grown > 16<<20 {
		t.Errorf("the calls keep %d MiB", grown>>20)
	}
}

func TestTheCacheKeepsToItsSizeWhateverTheScriptsCompileTo(t *testing.T) {
	names := strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", ""), ",")
	nested := strings.Repeat("function _()", 90) + "_={" + names + "}" + strings.Repeat("end ", 90)
	u, before := newRig(t, Config{}).dial(), liveBytes()
	for i := range 7 {
		u.send(encode("SCRIPT", "LOAD", fmt.Sprint("local ", names, "=", i, " ", strings.Repeat(nested, 80))))
		u.expect(`"…`)
	}
	if grown := liveBytes() - before; grown > script.CacheBytesMax {
		t.Errorf("it holds %d MiB", grown>>20)
	}
}

func liveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
