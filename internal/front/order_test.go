package front

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

func answerIfBarred(req *group.Request) bool {
	barred := req.EndIfBarred()
	if barred {
		req.Deliver()
	}
	return barred
}

// busyOnce turns the first request away, and from then on heeds bars as a group does.
func (r *rig) busyOnce() { r.refuseOnce(group.Busy) }

func (r *rig) refuseOnce(outcome group.Outcome) {
	busy := true
	r.setIntercept(func(req *group.Request) bool {
		if !busy {
			return answerIfBarred(req)
		}
		busy = false
		req.Answer(outcome, 0)
		return true
	})
}

func TestAResendIsServedAtOnce(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	for range 200 {
		r.busyOnce()
		u.send("SET k 1\r\nSET other 1\r\nGET k\r\n")
		u.expect("TRYAGAIN…", "OK", "TRYAGAIN…")
		u.send("SET k 1\r\nGET k\r\n")
		u.expect("OK", `"1"`)
	}
}

// The client has begun a command when each error leaves, so it has not paused.
func TestTheRestOfAPipelineIsBarredThoughTheErrorHasLeft(t *testing.T) {
	r := newRig(t, Config{})
	r.busyOnce()
	u := r.dial()
	u.send("SET k 1\r\nGET")
	for range 3 {
		u.expect("TRYAGAIN…")
		u.send(" k\r\nGET")
	}
	u.send(" k\r\n")
	u.expect("TRYAGAIN…", "TRYAGAIN…")
	u.play("GET k -> nil")
}

// A long pipeline is turned away in parts, and the group's answer may change between them. Here it has
// done so before either error has left. A client would resend the parts to two nodes at once.
func TestRequestsThatWaitTogetherAreSentToOneNode(t *testing.T) {
	for _, outcome := range []group.Outcome{group.CutOff, group.Unavailable} {
		r := newRig(t, Config{})
		var first *group.Request
		r.setIntercept(func(req *group.Request) bool {
			if first == nil {
				first = req
			} else {
				first.Answer(outcome, 2)
				req.Answer(group.Moved, 3)
			}
			return true
		})
		u := r.dial()
		u.send("GET k\r\nINCR k\r\n")
		if read, write := u.reply(), u.reply(); read != write {
			t.Errorf("the pipeline is split: the GET got %s, and the INCR %s", read, write)
		}
	}
}

func TestABarKeepsItsFirstErrorUntilAPause(t *testing.T) {
	r := newRig(t, Config{})
	leader := placement.NodeID(2)
	r.setIntercept(func(req *group.Request) bool {
		if !answerIfBarred(req) {
			req.Answer(group.Moved, leader)
			leader = 3
		}
		return true
	})
	u := r.dial()
	u.send("GET foo\r\nINCR")
	u.expect("MOVED 12182 10.0.0.2:7001")
	u.send(" foo\r\n")
	u.expect("MOVED 12182 10.0.0.2:7001")
	u.play("GET foo -> MOVED 12182 10.0.0.3:7001")
}

// A follower turns each request away by itself, without a look at the bar.
func TestAClientThatNeverPausesIsNotSentToOneNodeForGood(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	leader := placement.NodeID(2)
	r.setIntercept(func(req *group.Request) bool {
		req.Answer(group.Moved, leader)
		leader = 3
		return true
	})
	u := r.dial()
	u.send("GET foo\r\nGET")
	for start := time.Now(); time.Since(start) < 20*time.Second; u.send(" foo\r\nGET") {
		if reply := u.reply(); reply == "EOF" {
			return
		} else if reply != "MOVED 12182 10.0.0.2:7001" {
			t.Fatalf("the pipeline is split: a later command got %s", reply)
		}
	}
	t.Error("it is still sent to the old leader")
}

// UNCERTAIN and OOM neither stand in for an error that clients resend on, nor give way to one.
func TestABarChangesTheMeaningOfNoError(t *testing.T) {
	r := newRig(t, Config{})
	outcomes := []group.Outcome{group.Uncertain, group.Full, group.Unavailable, group.Uncertain, group.Full, group.Busy}
	var waiting []*group.Request
	r.setIntercept(func(req *group.Request) bool {
		if waiting = append(waiting, req); len(waiting) == len(outcomes) {
			for i, outcome := range outcomes {
				waiting[i].Answer(outcome, 0)
			}
		}
		return true
	})
	u := r.dial()
	u.send(strings.Repeat("INCR k\r\n", len(outcomes)))
	u.expect("UNCERTAIN…", "OOM…", "CLUSTERDOWN…", "UNCERTAIN…", "OOM…", "CLUSTERDOWN…")
}

// The write has run, so it must not be given the error before it. The read has changed nothing, and may be.
func TestAWriteWhoseReplyWasDroppedStaysUncertainUnderABar(t *testing.T) {
	r := newRig(t, Config{})
	var waiting []*group.Request
	r.setIntercept(func(req *group.Request) bool {
		if waiting = append(waiting, req); len(waiting) == 3 {
			waiting[0].Answer(group.Moved, 2)
			for _, ran := range waiting[1:] {
				ran.Reply.Withheld = true
				ran.Answer(group.Done, 0)
			}
		}
		return true
	})
	u := r.dial()
	u.send("GET k\r\nSET k 1 GET\r\nGET k\r\n")
	u.expect("MOVED…", "UNCERTAIN…", "MOVED…")
}

// Each GET is sent with an INCR behind it, and the node is never at the end of a command. It
// must neither keep the client out for good, nor let it in between the two.
func TestAClientThatNeverPausesIsNeitherBarredForGoodNorSplit(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	r.busyOnce()
	u := r.dial()
	u.send("GET k\r\nINCR")
	u.expect("TRYAGAIN…")
	for start := time.Now(); time.Since(start) < 20*time.Second; {
		u.send(" k\r\nGET k\r\nINCR")
		for range 2 {
			if reply := u.reply(); reply == "EOF" {
				r.dial().play("GET k -> nil")
				return
			} else if !strings.HasPrefix(reply, "TRYAGAIN") {
				t.Fatalf("a command behind a GET that was turned away got %.20s", reply)
			}
		}
	}
	t.Error("it is still shut out")
}

// The client sends a command for each reply, and is so far ahead that the node always has some to take.
func TestABusyClientIsLetInAgainOnItsConnection(t *testing.T) {
	const depth = 2000
	r := newRig(t, Config{tick: time.Hour})
	var arrived atomic.Int64
	r.setIntercept(func(req *group.Request) bool {
		if arrived.Add(1) > 1 {
			time.Sleep(time.Microsecond)
			return answerIfBarred(req)
		}
		req.Answer(group.Busy, 0)
		return true
	})
	u := r.dial()
	u.send(strings.Repeat("GET k\r\n", depth))
	for refused := 0; u.reply() != "nil"; refused++ {
		if refused > 10*depth {
			t.Fatalf("it is shut out after %d commands", refused)
		}
		u.send("GET k\r\n")
	}
}

// The node cannot catch up with the client, as the rest is for a group that has stalled.
func TestRepliesDoNotWaitLongForAPause(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	r.setIntercept(func(req *group.Request) bool {
		if req.Writes() {
			req.Answer(group.Busy, 0)
		} else {
			r.held = append(r.held, req)
		}
		return true
	})
	defer r.setIntercept(nil)
	u := r.dial()
	u.send("INCR k\r\n" + strings.Repeat("GET k\r\n", resp.PipelineDepthMax+1000))
	u.expect("TRYAGAIN…")
}

// A holder keeps back the last byte that was written, while it is on.
type holder struct {
	net.Conn
	on   bool
	kept []byte
}

func (h *holder) Write(p []byte) (int, error) {
	h.kept = append(h.kept, p...)
	n := len(h.kept)
	if h.on {
		n--
	}
	_, err := h.Conn.Write(h.kept[:n])
	h.kept = h.kept[n:]
	return len(p), err
}

// Each record ends with a command, and the next has begun when the error leaves.
func TestHalfARecordIsNoPause(t *testing.T) {
	node, login := newCredentials(t)
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users})
	wire := &holder{Conn: r.dial()}
	u := r.logInOver(wire, login)
	r.busyOnce()
	wire.on = true
	u.send("GET k\r\n")
	u.send("INCR k\r\n")
	u.expect("TRYAGAIN…")
	wire.on = false
	u.send("PING\r\n")
	u.expect("TRYAGAIN…", "PONG")
}

func TestAPipelineThatBeganBeforeTheClusterIsBarred(t *testing.T) {
	r := newLoneRig(t, Config{})
	r.setIntercept(answerIfBarred)
	u := r.dial()
	u.send("SET k 1\r\nGET")
	u.expect("CLUSTERDOWN")
	r.Attach(r, func() *placement.View { return r.view })
	u.send(" k\r\n")
	u.expect("CLUSTERDOWN this node is starting…")
	u.play("GET k -> nil")
}

// The client pauses after each command, but asks for large values faster than the network brings them. So replies always wait to be sent.
func TestAClientWithABacklogOfRepliesIsLetInAgain(t *testing.T) {
	const depth = 4
	r := newRig(t, Config{tick: time.Hour})
	r.narrow()
	u := r.dial()
	must(t, u.Conn.Conn.(*net.TCPConn).SetReadBuffer(128<<10))
	u.send(encode("SET", "big", bigValue) + strings.Repeat("GET big\r\n", depth))
	u.expect("OK")
	var turnedAway bool
	r.setIntercept(func(req *group.Request) bool {
		if turnedAway || !req.Writes() {
			return answerIfBarred(req)
		}
		turnedAway = true
		req.Answer(group.Busy, 0)
		return true
	})
	u.send("SET k 1\r\n")
	for refused := 0; refused < 10; {
		switch reply := u.reply(); {
		case reply == "OK":
			return
		case strings.HasPrefix(reply, "TRYAGAIN"):
			refused++
			u.send("SET k 1\r\n")
		default:
			u.send("GET big\r\n")
		}
	}
	t.Error("it is still shut out")
}

// go-redis sends a whole batch again if its first reply tells it to, whatever became of the rest.
func TestGoRedisRepeatsNoWriteThatHasRun(t *testing.T) {
	for _, outcome := range []group.Outcome{group.Busy, group.Unavailable} {
		r := newRig(t, Config{})
		stock := redis.NewClusterClient(&redis.ClusterOptions{ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{End: placement.Slots - 1, Nodes: []redis.ClusterNode{{Addr: r.addr}}}}, nil
		}})
		defer stock.Close()
		refusals := 1
		r.setIntercept(func(req *group.Request) bool {
			if refusals == 0 || req.Slot != placement.Slot([]byte("first")) {
				return false
			}
			refusals--
			req.Answer(outcome, 0)
			return true
		})
		pipe := stock.Pipeline()
		pipe.Get(t.Context(), "first")
		get, incr := pipe.Get(t.Context(), "k"), pipe.Incr(t.Context(), "k")
		_, _ = pipe.Exec(t.Context())
		if get.Err() != redis.Nil || incr.Val() != 1 {
			t.Errorf("it got %v, and then %v", get, incr)
		}
	}
}

// A meddler is a network that stops once, just before a batch's INCR, until the node has begun to answer.
// If it loses replies, it breaks once the INCR has been answered too.
type meddler struct {
	net.Conn
	replies      *bufio.Reader
	done         *atomic.Bool
	losesReplies bool
}

func (m meddler) Read(p []byte) (int, error) { return m.replies.Read(p) }

func (m meddler) Write(p []byte) (int, error) {
	cut := bytes.Index(p, []byte("*2\r\n$4\r\nincr"))
	if cut < 0 || m.done.Swap(true) {
		return m.Conn.Write(p)
	}
	_, _ = m.Conn.Write(p[:cut])
	_, _ = m.replies.Peek(1)
	n, err := m.Conn.Write(p[cut:])
	if m.losesReplies {
		_, _ = m.replies.ReadString(':') // the INCR has run
		m.replies.Reset(strings.NewReader(""))
	}
	return cut + n, err
}

func (r *rig) goRedisThroughAMeddler(t *testing.T, losesReplies bool) redis.Pipeliner {
	done := new(atomic.Bool)
	stock := redis.NewClusterClient(&redis.ClusterOptions{
		ReadTimeout: time.Minute, WriteTimeout: time.Minute,
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{End: placement.Slots - 1, Nodes: []redis.ClusterNode{{Addr: r.addr}}}}, nil
		},
		Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
			conn, err := net.Dial(network, addr)
			return meddler{conn, bufio.NewReader(conn), done, losesReplies}, err
		},
	})
	t.Cleanup(func() { stock.Close() })
	return stock.Pipeline()
}

// The node sees one client that sends a pipeline and dies, and another that must see what it wrote.
// No server can do better, which is why stock clients go through the proxy. See package e2e/plain.
func TestAPipelineThatIsSentAgainWithNoTokenIsANewOne(t *testing.T) {
	pipe := newRig(t, Config{}).goRedisThroughAMeddler(t, true)
	get := pipe.Get(t.Context(), "k")
	pipe.Incr(t.Context(), "k")
	if _, _ = pipe.Exec(t.Context()); get.Val() != "1" {
		t.Errorf("the second GET did not see the first INCR: %v", get)
	}
}

// This is the same run, as the program sees it.
func TestAPipelineThatIsSentAgainAfterLostRepliesKeepsItsOrder(t *testing.T) {
	known.Bug(t, 9, "saw the INCR")
	pipe := newRig(t, Config{}).goRedisThroughAMeddler(t, true)
	get := pipe.Get(t.Context(), "k")
	pipe.Incr(t.Context(), "k")
	if _, _ = pipe.Exec(t.Context()); get.Err() == nil {
		t.Errorf("the GET saw the INCR that followed it: %v", get)
	}
}

// The batch's first command fills its last packet, so the node cannot tell it from a lone command.
func TestGoRedisRepeatsNoWriteOfABatchThatIsCutAfterItsFirstCommand(t *testing.T) {
	for outcome, want := range map[group.Outcome]string{
		group.Busy: "TRYAGAIN", group.Unavailable: "CLUSTERDOWN", group.TooLarge: "TRYAGAIN: the links",
	} {
		r := newRig(t, Config{})
		pipe := r.goRedisThroughAMeddler(t, false)
		r.refuseOnce(outcome)
		first := pipe.Set(t.Context(), "first", strings.Repeat("x", 1400), 0)
		incr := pipe.Incr(t.Context(), "k")
		if _, _ = pipe.Exec(t.Context()); incr.Val() != 1 {
			t.Errorf("one INCR of a new key returned %d", incr.Val())
		}
		if err := first.Err(); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("the first command got %v, want %s", err, want)
		}
	}
}

func TestAnErrorLosesItsTextOnlyWhereAWriteMayPassIt(t *testing.T) {
	r := newRig(t, Config{})
	for sent, replies := range map[string][]string{
		"GET k\r\nSET other 1\r\nGET k\r\n": {"TRYAGAIN", "OK", "TRYAGAIN the…"},
		"GET k\r\nSET oth":                  {"TRYAGAIN"},
		strings.Repeat("GET k\r\n", 100):    {"TRYAGAIN", "TRYAGAIN the…"},
		"GET k\r\n":                         {"TRYAGAIN the…"},
		"GET k\r\nSET k 1\r\nGET none\r\n":  {"TRYAGAIN the…", "TRYAGAIN the…", "nil"},
	} {
		r.busyOnce()
		u := r.dial()
		u.send(sent)
		u.expect(replies...)
	}
}

func TestAnIPv6AddressIsNamedAsRedisNamesIt(t *testing.T) {
	r := newLoneRig(t, Config{})
	r.view.Map.Nodes[1].Client = "[::1]:7002"
	r.view = placement.NewView(r.view.Map, 1)
	r.Attach(r, func() *placement.View { return r.view })
	r.setIntercept(func(req *group.Request) bool {
		req.Answer(group.Moved, 2)
		return true
	})
	r.dial().play("GET a -> MOVED 15495 ::1:7002")
}

func TestNoCommandGoesToASlotsNewGroupWhileAnEarlierOneWaitsAtTheOld(t *testing.T) {
	r := newLoneRig(t, Config{})
	var view atomic.Pointer[placement.View]
	view.Store(r.view)
	r.Attach(r, view.Load)
	seen, release := r.stall("foo")
	u := r.dial()
	u.send("INCR foo\r\n")
	await(t, "the first waits", func() bool { return seen() == 1 })

	moved := *r.view.Map
	moved.Slots = placement.EvenSlots(1)
	view.Store(placement.NewView(&moved, 1))
	u.send("INCR foo\r\n")
	await(t, "the second is taken", func() bool { return seen() == 2 })
	release()
	u.expect("1", "2")
	u.play("INCR foo -> 1") // The rig moves no keys, so this shows the new group.
}

func TestAScriptIsBarredThoughTheErrorLeftWhileItWasCompiled(t *testing.T) {
	r := newRig(t, Config{})
	r.busyOnce()
	u := r.dial()
	compiler.run(func() {
		u.send(scripted("SET k 5\r\nEVAL $SOURCE 1 k\r\n"))
		u.expect("TRYAGAIN…")
	})
	u.expect("TRYAGAIN…")
	u.play("GET k -> nil")
}
