package queues

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestEveryCommandThatBlocksIsWokenAndTimesOut(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, send := range s.ways() {
		s.ask("DEL {q}s")
		s.ask("XGROUP CREATE {q}s g $ MKSTREAM")
		for _, c := range [][3]string{
			{"BLPOP {q}0 {q}l %s", "RPUSH {q}l a", "{q}l a"},
			{"BRPOP {q}l %s", "EVAL redis.call('rpush',KEYS[1],'a') 1 {q}l", "{q}l a"},
			{"BLMOVE {q}l {q}m LEFT RIGHT %s", "LPUSH {q}l a", "a"},
			{"BRPOPLPUSH {q}l {q}m %s", "RENAME {q}m {q}l", "a"},
			{"BLMPOP %s 1 {q}l LEFT COUNT 5", "LMOVE {q}m {q}l LEFT LEFT", "{q}l a"},
			{"BZPOPMIN {q}z %s", "ZADD {q}z 1.5 a", "{q}z a 1.5"},
			{"BZMPOP %s 1 {q}z MAX COUNT 2", "ZADD {q}z 1 a 2 b", "{q}z b 2 a 1"},
			{"XREADGROUP GROUP g c BLOCK %[2]s STREAMS {q}s >", "XADD {q}s 1 f v", "{q}s 1-0 f v"},
			{"XREAD BLOCK %[2]s STREAMS {q}0 {q}s $ $", "XADD {q}s 2 f v", "{q}s 2-0 f v"},
		} {
			form := strings.Replace(c[0], "%s", "%[1]s", 1)
			expect := s.start(send, fmt.Sprintf(form, "0", "0"))
			s.awaitBlocked(1)
			s.ask(c[1])
			expect(c[2])

			began := time.Now()
			s.start(send, fmt.Sprintf(form, "0.05", "50"))("")
			if took := time.Since(began); took < 50*time.Millisecond {
				t.Errorf("%s timed out after %v", c[0], took)
			}
		}
		s.start(send, "EVAL return(redis.call('blpop',KEYS[1],0)) 1 {q}l")("")
	}
}

func TestClientsKeepTheirPlacesForLongerThanATokenLasts(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	var pops, reads []func(string)
	for _, send := range s.ways() {
		pops = append(pops, s.start(send, "BLPOP {q}l 0"))
		s.awaitBlocked(len(pops))
		time.Sleep(time.Second)
	}
	for _, send := range s.ways() {
		reads = append(reads, s.start(send, "XREAD BLOCK 0 STREAMS {q}s $"))
	}
	time.Sleep(31 * time.Second)
	s.awaitBlocked(len(pops) + len(reads))
	s.ask("RPUSH {q}l 0 1 2 3 4")
	s.ask("XADD {q}s 1 f v")
	for i := range pops {
		pops[i](fmt.Sprint("{q}l ", i))
		reads[i]("{q}s 1-0 f v")
	}
}

func TestHangingUpEndsTheWait(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, send := range s.ways() {
		ctx, hangUp := context.WithCancel(t.Context())
		go send(ctx, "BLPOP {q}l 0")
		s.awaitBlocked(1)
		hangUp()
		s.awaitBlocked(0)
	}
	for _, addr := range []string{s.leader().Addr, s.proxy.Addr} {
		conn := e2e.Connect(t, addr)
		fmt.Fprint(conn, "BLPOP {q}l 0\r\nRPUSH {q}l behind\r\n")
		s.awaitBlocked(1)
		conn.Close()
		s.awaitBlocked(0)
	}
	s.ask("RPUSH {q}l a")
	if got := s.ask("LRANGE {q}l 0 -1"); got != "a" {
		t.Errorf("the list has %q", got)
	}
}

func TestAPipelineWaitsBehindABlockedCommand(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, addr := range []string{s.leader().Addr, s.proxy.Addr} {
		conn := e2e.Connect(t, addr)
		replies := resp.NewReader(conn)
		expect := func(want string) {
			if v, err := replies.Read(); show(v) != want {
				t.Fatalf("got %q and %v, and not %q", show(v), err, want)
			}
		}
		fmt.Fprint(conn, "SET {q}n 1\r\nBLPOP {q}l 0\r\nINCR {q}n\r\n")
		expect("OK")
		s.awaitBlocked(1)
		fmt.Fprint(conn, "GET {q}n\r\n")
		s.ask("SET {q}n 10")
		s.ask("RPUSH {q}l a")
		expect("{q}l a")
		expect("11")
		expect("11")
	}
}

func TestAWaitWithItsOwnTokenIsShortAndRunsOnce(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	once := func(timeout string) string {
		return fmt.Sprint("ONCE {q}l ", uuid.Must(uuid.NewV7()), " BLPOP {q}l ", timeout)
	}
	for _, send := range []sender{s.over(s.leader().Addr), s.over(s.proxy.Addr)} {
		s.start(send, once("0"))("ERR a command with a token may block for at most 20 seconds; repeat it with a new token after each null")
		s.start(send, "BLPOP"+strings.Repeat(" {q}", 1025)+" 0")("ERR a command that blocks may have at most 1024 keys and 64 KiB")
		pop := once("20")
		expect := s.start(send, pop)
		s.awaitBlocked(1)
		s.ask("RPUSH {q}l a b")
		expect("{q}l a")
		s.start(send, pop)("{q}l a")
		s.start(send, "LPOP {q}l 5")("b")
	}
}
