package front

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

const shortTick = 20 * time.Millisecond

var bigValue = strings.Repeat("v", command.ValueBytesMax)

func TestOtherGroupsGoOnWhileOneHoldsAnElection(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	seen, release := r.stall("foo")
	u := r.dial()
	const connCallsMax = connCallBytesMax / callBytesMin
	const depth = 3 * connCallsMax / 2
	go io.WriteString(u, "INCR foo\r\n"+strings.Repeat("INCR b\r\n", depth)+"DBSIZE\r\nPING\r\n")
	await(t, "the pipeline is full", func() bool { return seen() >= connCallsMax })
	time.Sleep(2 * patienceTicks * shortTick) // and the wait is not held against the client
	if seen() != connCallsMax {
		t.Errorf("%d commands were taken", seen())
	}
	release()
	u.expect("1")
	for i := range depth {
		u.expect(fmt.Sprint(i + 1))
	}
	u.expect("2", "PONG")
}

func TestOneDeepPipelineIsSlowedDownAndNeverRefused(t *testing.T) {
	r := newRig(t, Config{})
	seen, release := r.stall("n")
	u := r.dial()
	const depth = 3 * resp.PipelineDepthMax
	go io.WriteString(u, strings.Repeat("INCR n\r\n", depth))
	await(t, "the pipeline is full", func() bool { return seen() >= resp.PipelineDepthMax })
	time.Sleep(5 * shortTick)
	if seen() != resp.PipelineDepthMax {
		t.Errorf("the node was given %d commands at once", seen())
	}
	release()
	for i := range depth {
		u.expect(fmt.Sprint(i + 1))
	}
}

func TestCommandsMayArriveInPieces(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	for _, c := range []byte(encode("SET", "k", "v\r\n") + "GET k\n") {
		u.send(string(c))
		time.Sleep(time.Millisecond)
	}
	u.send(encode("SET", "big", bigValue) + encode("GET", "big") + "*2\r\n$3\r\nDEL\r\n$1\r\nk")
	u.Conn.Conn.(*net.TCPConn).CloseWrite()
	u.expect("OK", "\"v\r\n\"", "OK", `"`+bigValue+`"`, "EOF")
	r.dial().play("EXISTS k -> 1")
}

func TestOversizedArgumentsAreRefused(t *testing.T) {
	u := newRig(t, Config{}).dial()
	u.send(encode("SET", "k", bigValue+"v") + encode("GET", bigValue[:kv.KeyBytesMax+1]) + encode("DELIFEQ", "k", bigValue+"v") + "EXISTS k\n")
	u.expect("ERR a value may be at most…", "ERR a key may be at most…", "ERR a value may be at most…", "0")
}

func TestMalformedInputEndsTheConnectionAfterWhatItIsOwed(t *testing.T) {
	r := newRig(t, Config{})
	for bad, want := range map[string]string{
		"*1\r\n+PING\r\n":       "ERR Protocol error: expected '$'",
		"*3000000000\r\n":       "ERR Protocol error: invalid multibulk length",
		"*1\r\n$1000000000\r\n": "ERR Protocol error: invalid bulk length",
		"POST / HTTP/1.1\r\n":   "ERR this port speaks the Redis protocol…",
	} {
		u := r.dial()
		u.send("SET k v\r\n" + bad + "DEL k\r\n" + bigValue)
		u.expect("OK", want, "EOF")
		r.dial().play("EXISTS k -> 1")
	}
}

// tickUntilRefusing keeps time while a client leaves replies unread. Once the server refuses its commands, all the time that
// the client then has passes at once, and the clock stops. So the outcome does not depend on how fast the machine discards them.
func (r *rig) tickUntilRefusing(every time.Duration) {
	for pause.For(r.t.Context(), every) {
		for _, l := range r.loops {
			l.soon(func() {
				for c := range l.conns {
					if c.refusing || len(c.socket.Unsent()) == 0 {
						continue
					}
					if l.tick(); c.refusing {
						for range patienceTicks {
							l.tick()
						}
					}
				}
			})
		}
	}
}

func TestClientThatDoesNotReadIsToldSo(t *testing.T) {
	r := newRig(t, Config{tick: time.Hour})
	go r.tickUntilRefusing(5 * shortTick)
	u := r.dial()
	const sent = 20_000 + aheadBytesMax/4000
	u.send(encode("SET", "k", bigValue[:4000]))
	u.send(strings.Repeat(encode("SET", "k", bigValue[:4000], "GET"), sent)) // blocks until the server gives up
	u.expect("OK")
	for replies := 0; ; replies++ {
		if got := u.reply(); got[0] != '"' {
			if !strings.HasPrefix(got, "ERR closing a connection whose replies were not read") || r.Stats().Commands != uint64(1+replies) {
				t.Fatalf("after %d replies to %d commands: %s", replies, r.Stats().Commands-1, got)
			}
			u.expect(slices.Repeat([]string{got}, sent-replies-1)...)
			break
		}
	}
	u.expect("EOF")
}

// heapBytes waits for a collection during which the server is at rest: one
// keeps all that is allocated while it runs, garbage or not.
func heapBytes(t testing.TB) int {
	var before, after runtime.MemStats
	await(t, "the server is at rest", func() bool {
		runtime.ReadMemStats(&before)
		runtime.GC()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc-before.TotalAlloc < 1<<20
	})
	return int(after.HeapAlloc + after.StackInuse)
}

func TestGreedyClientsHoldBoundedMemory(t *testing.T) {
	refused, dropped := func(s Stats) uint64 { return s.Failed }, func(s Stats) uint64 { return s.Dropped }
	for name, tc := range map[string]struct {
		attack  string
		stopped func(Stats) uint64
	}{
		"unread replies":      {strings.Repeat("GET big\r\n", 100), refused},
		"unfinished commands": {"*2\r\n$4\r\nECHO\r\n$8000000\r\n" + strings.Repeat(bigValue, 7), dropped},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{tick: time.Hour})
			innocent := r.dial()
			innocent.send(encode("SET", "big", bigValue))
			innocent.expect("OK")
			before := heapBytes(t)
			for range 60 {
				io.WriteString(r.dial(), tc.attack)
				innocent.play("PING -> PONG")
			}
			await(t, "some are stopped", func() bool { return tc.stopped(r.Stats()) > 0 })
			if held := heapBytes(t) - before; held > 128<<20+96<<20+32<<20 {
				t.Errorf("they hold %d MiB", held>>20)
			}
			innocent.play("STRLEN big -> 1048576")
		})
	}
}

// awaitRest waits until the node takes no more commands.
func (r *rig) awaitRest() {
	for last := ^uint64(0); last != r.Stats().Commands; time.Sleep(shortTick) {
		last = r.Stats().Commands
	}
}

// Each comes when the others have taken their part, and so finds fewer to share with than there will be.
func TestPipelinesThatMeetAnElectionOneByOneAreNotDropped(t *testing.T) {
	r := newRig(t, Config{tick: time.Hour})
	_, release := r.stall("foo")
	defer release()
	for range 120 {
		go io.WriteString(r.dial(), "GET foo\r\n"+strings.Repeat("GET b\r\n", connCallBytesMax/callBytesMin))
		r.awaitRest()
	}
	if dropped := r.Stats().Dropped; dropped > 0 {
		t.Errorf("%d were dropped", dropped)
	}
}

func TestSmallRepliesBehindAStallAreBounded(t *testing.T) {
	const hogs = 8
	r := newRig(t, Config{tick: time.Hour})
	r.dial().play("MSET {b}1 " + bigValue[:600] + " {b}2 " + bigValue[:390] + " -> OK")
	_, release := r.stall("foo")
	defer release()
	before := heapBytes(t)
	for range hogs {
		go io.WriteString(r.dial(), "GET foo\r\n"+strings.Repeat("MGET {b}1 {b}2\r\n", connCallBytesMax/callBytesMin))
		r.awaitRest()
	}
	if held := heapBytes(t) - before; held > 128<<20 {
		t.Errorf("they hold %d MiB", held>>20)
	}
}

func TestLargeRepliesBehindAStallAreBounded(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	u.send(encode("SET", "b", bigValue))
	u.expect("OK")
	var taken []*group.Request
	r.setIntercept(func(req *group.Request) bool {
		if taken = append(taken, req); len(taken) == 42 { // or the first replies would hold the rest back
			for _, req := range append(taken[1:], taken[0]) {
				r.execute(req)
			}
		}
		return true
	})
	u.send("GET foo\r\n" + strings.Repeat("GET b\r\n", 40) + "GETDEL b\r\n")
	u.expect("nil")
	for i := range 40 {
		if i < budget.ConnReplyBytes/command.ValueBytesMax-1 {
			u.expect(`"vvv…`)
		} else {
			u.expect("TRYAGAIN…")
		}
	}
	u.expect("UNCERTAIN…") // it did delete
}

func TestSlowClientsGoAndIdleOnesStay(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	idle, slow := r.dial(), r.dial()
	slow.send("*2\r\n$4\r\nECHO\r\n$100000\r\n")
	go func() {
		for err := error(nil); err == nil; time.Sleep(shortTick / 2) {
			_, err = slow.Write([]byte{'x'})
		}
	}()
	slow.expect("ERR closing a connection that was too slow…", "EOF")
	await(t, "it is closed", func() bool { return r.Stats().Connections == 1 })
	idle.play("PING -> PONG")
}

// lobbyWithin is that of a process that may open so many files.
func lobbyWithin(t *testing.T, files uint64) *lobby.Lobby {
	var real syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &real))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: real.Max}))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &real)
	return lobby.New(slog.New(slog.DiscardHandler))
}

func TestFloodOfIdleConnectionsLocksNobodyOut(t *testing.T) {
	t.Run("from afar", func(t *testing.T) { floodWithIdleConnections(t, net.IPv4(127, 0, 0, 66)) })
	t.Run("from the user's own address", func(t *testing.T) { floodWithIdleConnections(t, net.IPv4(127, 0, 0, 1)) })
}

func floodWithIdleConnections(t *testing.T, from net.IP) {
	var users security.Users
	ann := resp.Dialer{Username: "ann", Password: users.Add("ann", security.ReadOnly)}
	const files, idle = 400, 500
	r := newRig(t, Config{Users: func() *security.Users { return &users }, ConnectionsMax: 10, Lobby: lobbyWithin(t, files), tick: time.Hour})
	regular := r.dialWith(ann)
	var closed atomic.Int64
	for range idle {
		stranger, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", r.addr)
		must(t, err)
		defer stranger.Close()
		go func() {
			stranger.Read(make([]byte, 1))
			closed.Add(1)
		}()
	}
	await(t, "they have only their share of the files", func() bool { return idle-closed.Load() <= files/4 })
	regular.play("PING -> PONG")
	for range 9 {
		r.dialWith(ann).play("PING -> PONG")
	}
	last := r.dial()
	last.send(encode("AUTH", ann.Username, ann.Password))
	last.expect("ERR max number of clients reached", "EOF")
}

func TestConnectionsAreLimitedWithoutUsersToo(t *testing.T) {
	r := newRig(t, Config{ConnectionsMax: 1})
	first := r.dial()
	r.dial().expect("ERR max number of clients reached", "EOF")
	first.play("PING -> PONG")
}

func TestStoppingAnswersWhatIsInFlight(t *testing.T) {
	r := newRig(t, Config{})
	seen, release := r.stall("k")
	idle, busy := r.dial(), r.dial()
	busy.send("INCR k\r\nINCR k\r\n")
	await(t, "they are in flight", func() bool { return seen() == 2 })
	go r.stop()
	idle.expect("EOF")
	busy.send("INCR k\r\n")
	time.Sleep(2 * patienceTicks * tickStopping)
	release()
	busy.expect("1", "2", "EOF")
}

func TestClientMayLeaveWithCallsInFlight(t *testing.T) {
	r := newRig(t, Config{})
	seen, release := r.stall("foo")
	u := r.dial()
	u.send("SET foo 1\r\nSET b 2\r\nGET foo\r\n")
	await(t, "they are in flight", func() bool { return seen() == 3 })
	u.Conn.Conn.(*net.TCPConn).SetLinger(0)
	u.Close()
	await(t, "it is closed", func() bool { return r.Stats().Connections == 0 })
	next := r.dial() // gets the same descriptor, and must get none of those replies
	next.play("PING -> PONG")
	release()
	next.play(`GET b -> "2"`)
}

func TestAClientThatHalfClosesGetsItsReplies(t *testing.T) {
	r := newRig(t, Config{tick: time.Hour})
	seen, release := r.stall("foo")
	waiting := r.dial()
	go func() {
		io.WriteString(waiting, strings.Repeat(encode("SET", "foo", bigValue), 3)+"STRLEN foo\r\n")
		waiting.Conn.Conn.(*net.TCPConn).CloseWrite()
	}()
	await(t, "the window is full", func() bool { return seen() >= 2 })
	r.awaitRest()
	release()
	waiting.expect("OK", "OK", "OK", "1048576", "EOF")

	// This one's reply is still in the node's kernel when both ends have closed, and so is input that was never run.
	late := r.dial()
	late.send(encode("ECHO", bigValue[:200<<10]) + "QUIT\r\n")
	await(t, "it has quit", func() bool { return r.Stats().Commands == 6 })
	r.awaitRest()
	late.send("PING\r\n")
	late.Conn.Conn.(*net.TCPConn).CloseWrite()
	r.awaitRest()
	late.expect(`"vvv…`, "OK", "EOF")
}

// BenchmarkPipeline counts the state machine and the client's system calls too.
func BenchmarkPipeline(b *testing.B) {
	for _, depth := range []int{1, 100} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) {
			u := newRig(b, Config{}).dial()
			batch := []byte(strings.Repeat(encode("SET", "{train:12}:seat:4", bigValue[:64], "XX", "PX", "600000"), depth))
			replies := make([]byte, depth*len("$-1\r\n"))
			b.ReportAllocs()
			for i := 0; i < b.N; i += depth {
				u.Write(batch)
				if _, err := io.ReadFull(u.Conn, replies); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkIdleConnections(b *testing.B) {
	const count = 5000
	r := newRig(b, Config{})
	for b.Loop() {
		var clients []net.Conn
		before := heapBytes(b)
		for range count {
			c, err := net.Dial("tcp", r.addr)
			must(b, err)
			io.WriteString(c, "GET k\r\n")
			c.Read(make([]byte, 5))
			clients = append(clients, c)
		}
		b.ReportMetric(float64(heapBytes(b)-before)/count, "B/connection,both-ends")
		for _, c := range clients {
			c.Close()
		}
	}
}
