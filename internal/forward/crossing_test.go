package forward

import (
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// slowPipeline takes about 1.2 s at a slowRig, in which no reply is late.
var slowPipeline = []string{"INCR sales", "DBSIZE", "DBSIZE", "DBSIZE", "GET {other}last"}

// slowRig counts how often the first write of slowPipeline is sent, and gives the last command that reply.
func slowRig(t *testing.T, last string) (_ *rig, sales *atomic.Int64) {
	sales = new(atomic.Int64)
	return newRig(t, func(a attempt) string {
		switch {
		case strings.Contains(a.commands, "sales"):
			sales.Add(1)
			return "+done\r\n"
		case a.commands == "COUNTKEYS":
			time.Sleep(400 * time.Millisecond)
			return "*2\r\n:0\r\n:0\r\n"
		}
		return bulk(last)
	}), sales
}

func (u user) tcp() *net.TCPConn { return u.Conn.Conn.(*net.TCPConn) }

// B1730. The whole reply has been written, but the client's kernel has no room for it when the client ends its input. No reset comes.
func TestAPipelineWhoseLastReplyHadNotArrivedIsNotRunAgain(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked what has been acknowledged")
	}
	t.Parallel()
	r, _ := slowRig(t, strings.Repeat("v", 300_000))
	hasty := r.send()
	hasty.tcp().SetReadBuffer(32 << 10)
	hasty.send(slowPipeline...).expect("done", "", "", "")
	time.Sleep(300 * time.Millisecond)
	hasty.tcp().CloseWrite()
	r.send(slowPipeline...).expect(errResent)
}

// B1730. A client that uses TLS does the same, with its close_notify.
func TestAResetBehindTheEndOfTheInputShowsThatAReplyWasNotRead(t *testing.T) {
	t.Parallel()
	r, _ := slowRig(t, "v")
	hasty := r.send(slowPipeline...)
	time.Sleep(2500 * time.Millisecond)
	hasty.tcp().CloseWrite()
	time.Sleep(20 * time.Millisecond)
	hasty.Close()
	r.send(slowPipeline...).expect(errResent)
}

func TestAScriptThatRunsASlowPipelineTwiceGetsNoError(t *testing.T) {
	t.Parallel()
	r, sales := slowRig(t, "v")
	for range 2 {
		script := r.send(slowPipeline...)
		script.expect("done", "", "", "", "v")
		script.Close()
	}
	if sales.Load() != 2 {
		t.Fatalf("its write was sent %d times", sales.Load())
	}
}

// Jedis closes every connection in this way.
func TestAScriptThatClosesWithAResetAndRunsAgainGetsNoError(t *testing.T) {
	t.Parallel()
	known.Bug(t, 1931, `reply 1 is "UNCERTAIN`)
	r, _ := slowRig(t, "v")
	for range 2 {
		script := r.send(slowPipeline...)
		script.expect("done", "", "", "", "v")
		script.tcp().SetLinger(0)
		script.Close()
	}
}

// B1830. The client has read every reply so far, so it sends no reset until the next. Its end waits behind the rest of its pipeline.
func TestAPipelineWhoseEndIsStuckWhileItIsServedIsNotRunAgain(t *testing.T) {
	t.Parallel()
	r, sales := slowRig(t, "v")
	pipeline := append(slowPipeline[:1:1], slices.Repeat([]string{"DBSIZE"}, 40_000)...)
	hasty := r.send()
	hasty.tcp().SetWriteBuffer(4 << 20)
	hasty.send(pipeline...).expect("done", "", "", "")
	hasty.Close()
	if r.send(pipeline[:1000]...).expect(errResent); sales.Load() != 1 {
		t.Fatalf("its write was sent %d times", sales.Load())
	}
}

// B1788. The pieces cannot be told from separate calls, of which only the last is resent.
func TestOnlyAClientThatDoesNotWaitForItsRepliesIsCopyingEarlierPieces(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(a attempt) string {
		if strings.Contains(a.commands, "seats") {
			return silence
		}
		return "+done\r\n"
	})
	pieces := []string{"INCR {a}sales", "INCR {b}sales", "INCR {c}sales"}
	hasty := r.send()
	hasty.send(pieces[:2]...).expect("done", "done")
	hasty.send(pieces[2]).expect("done")
	hasty.send("GET seats")
	time.Sleep(time.Second)
	hasty.Close()

	other := r.send()
	other.send(pieces[:2]...).expect("done", "done")
	other.send(pieces[2]).expect("done")
	other.send(pieces[2], "INCR {d}sales").expect("done", "done")

	again := r.send()
	for _, command := range append(pieces, "GET seats") {
		again.send(command)
		time.Sleep(20 * time.Millisecond)
	}
	again.expect(errResent, errResent, errResent)
}
