package standby

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

// everyType has one command that writes each kind of data, and one that reads it back.
var everyType = []struct{ write, read []any }{
	{[]any{"SET", "string", "ann"}, []any{"GET", "string"}},
	{[]any{"SET", "hold", "bob", "EX", 600}, []any{"SET", "hold", "cy", "NX", "GET"}},
	{[]any{"HSET", "hash", "a", 1, "b", 2}, []any{"HGETALL", "hash"}},
	{[]any{"RPUSH", "list", "x", "y"}, []any{"LRANGE", "list", 0, -1}},
	{[]any{"ZADD", "sorted", 2, "b", 1, "a"}, []any{"ZRANGE", "sorted", 0, -1}},
	{[]any{"XADD", "stream", "*", "seat", 4}, []any{"XRANGE", "stream", "-", "+"}},
	{[]any{"SETRANGE", "large", 900_000, "end"}, []any{"GETRANGE", "large", -5, -1}},
}

func send(t *testing.T, store *client.Client, words []any) string {
	t.Helper()
	reply, err := store.Send(t.Context(), words[0].(string), words[1].(string), words[2:]...)
	e2e.NoError(t, err)
	return fmt.Sprintf("%+v", reply)
}

func readEveryType(t *testing.T, store *client.Client) (all string) {
	t.Helper()
	for _, commands := range everyType {
		all += send(t, store, commands.read) + "\n"
	}
	return all
}

func TestASwitchKeepsEverythingAndClientsFollow(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	seeder := e2e.DialStore(t, p.primary, client.Options{})
	for _, commands := range everyType {
		send(t, seeder, commands.write)
	}
	want := readEveryType(t, seeder)
	url := p.start()
	store, err := client.Dial(t.Context(), client.Options{Addrs: []string{url}})
	e2e.NoError(t, err)
	defer store.Close()
	proxy, err := p.primary.StartProxy(t.Context(), "--patience", "20s", url)
	e2e.NoError(t, err)
	defer proxy.Kill()
	viaProxy, err := resp.Dialer(p.primary.Login).Dial(t.Context(), proxy.Addr)
	e2e.NoError(t, err)
	defer viaProxy.Close()
	p.start()
	p.wantClosed(p.standby, "is a standby")

	for round := range int64(3) {
		if n, err := store.Incr(t.Context(), "rounds"); n != round+1 {
			t.Fatal("the counter is", n, err)
		}
		p.switchOver()
		if got := readEveryType(t, store); got != want {
			t.Fatalf("after the switch:\n%s\nand before:\n%s", got, want)
		}
		if reply, err := viaProxy.Do(t.Context(), "INCR", "proxied"); reply.Int != round+1 {
			t.Fatal("through the proxy, the counter is", reply, err)
		}
		p.wantClosed(p.standby, "is a standby")
		p.run("switch", urlOf(p.standby), urlOf(p.primary)) // It has nothing left to do.
	}
}

func TestTokensAndFeedsOutlastASwitchButNotAPromotion(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.start()
	store := p.dial()
	send(t, store, []any{"FEED", "{t}feed", "PREFIX", "{t}seat"})
	sellOnce := func(token string) (resp.Value, error) {
		leader := e2e.LeaderOf(t, p.primary, "{t}seat")
		conn, err := resp.Dialer(p.primary.Login).Dial(t.Context(), leader.Addr)
		e2e.NoError(t, err)
		defer conn.Close()
		return conn.Do(t.Context(), "ONCE", "{t}seat", token, "INCR", "{t}seat")
	}
	feed := func() string { return send(t, store, []any{"XRANGE", "{t}feed", "-", "+"}) }
	kept, lost := newToken(1), newToken(2)
	_, err := sellOnce(kept)
	e2e.NoError(t, err)
	before := feed()
	p.switchOver()
	if reply, err := sellOnce(kept); reply.Int != 1 || feed() != before {
		t.Fatalf("after a switch the repeat gets %v, %v, and the feed has %s", reply, err, feed())
	}

	p.awaitCut()
	p.cutLink(true)
	_, err = sellOnce(lost)
	e2e.NoError(t, err)
	kill(p.primary)
	p.run("promote", "--primary-is-stopped", urlOf(p.standby))
	p.swap()
	_, err = sellOnce(lost)
	e2e.FailWith(t, err, "UNCERTAIN")
	if reply, err := sellOnce(kept); reply.Int != 1 || !strings.Contains(feed(), "restored") {
		t.Fatalf("after a promotion the repeat gets %v, %v, and the feed has %s", reply, err, feed())
	}
}

func newToken(serial int) string {
	now := time.Now().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", now>>16, now&0xffff, serial)
}

// Each round kills a node of either site, and the command too, at any moment. The cluster splits meanwhile.
func TestSwitchesUnderLoadAndKillsGiveOneValidHistory(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.start()
	dice := rand.New(rand.NewPCG(70, 0))
	upTo := func(d time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(d))) }
	report := e2e.WhileSelling(t, p.both, func() {
		defer keepCounting(t, p.dial())()
		for round := range *rounds {
			if round%5 == 1 {
				_, _ = p.primary.Tappet(timeout(t, 300*time.Millisecond), "split", "--groups", strconv.Itoa(6+round/5), urlOf(p.primary)) // It goes on by itself.
			}
			victim, killAt := p.both.Nodes[dice.IntN(len(p.both.Nodes))], upTo(800*time.Millisecond)
			var killing sync.WaitGroup
			killing.Go(func() { time.Sleep(killAt); victim.Kill() })
			_, _ = p.try(timeout(t, upTo(time.Second)), "switch", urlOf(p.primary), urlOf(p.standby))
			killing.Wait()
			p.switchOver()
			e2e.NoError(t, victim.Start())
			awaitReady(t, victim)
		}
	}, func(plan *load.Plan) { plan.Journeys, plan.Duration = 0.2, 20*time.Minute })
	t.Logf("of %d writes, %d failed, and the slowest took %v. %s", report.Writes.Count(), report.Writes.Failed, report.Writes.P(100), report.FirstError)
}

// keepCounting has commits under way in every group at all times, so that some arrive together with a fence (B2243).
// Each counter has one caller, and must never give the same number again, nor skip one unless a call has failed.
func keepCounting(t *testing.T, store *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var counting sync.WaitGroup
	for i := range 32 {
		counting.Go(func() {
			for last, failed := int64(0), int64(0); ctx.Err() == nil; {
				switch n, err := store.Incr(ctx, fmt.Sprint("counter", i)); {
				case err != nil:
					failed++
				case n <= last || n > last+failed+1:
					t.Errorf("counter %d gave %d after %d, and %d calls are in doubt", i, n, last, failed)
					return
				default:
					last, failed = n, failed-(n-last-1)
				}
			}
		})
	}
	return func() { cancel(); counting.Wait() }
}

func timeout(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func awaitReady(t *testing.T, n *lab.Node) {
	t.Helper()
	e2e.Eventually(t, func() error { return n.Ready(t.Context()) })
}
