package front

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
)

// lonePlainConn returns both ends of a connection to a plain address. Nothing runs its loop.
func lonePlainConn(t *testing.T) (*conn, net.Conn) {
	accepted, client := socketPair(t)
	return lonePlainConnOn(t, accepted), client
}

func socketPair(t *testing.T) (*net.TCPConn, net.Conn) {
	port := tcptest.Listen(t)
	client, err := net.Dial("tcp", port.Addr().String())
	must(t, err)
	t.Cleanup(func() { client.Close() })
	accepted, err := port.Accept()
	must(t, err)
	return accepted.(*net.TCPConn), client
}

func lonePlainConnOn(t *testing.T, accepted net.Conn) *conn {
	c := loneLoop(Config{Plain: new(Plain), Log: slog.New(slog.DiscardHandler)}).connect(origin{})
	c.socket = poll.Wrap(accepted)
	must(t, c.socket.Detach())
	t.Cleanup(c.socket.Release)
	c.stream = c.socket
	return c
}

// B3601.
func TestAPipelineThatTookSeveralGoesEndsWithItsLastCommand(t *testing.T) {
	c, client := lonePlainConn(t)
	io.WriteString(client, "QUIET\r\nQUIET\r\nQUIET\r\n")
	await(t, "it has arrived", c.socket.HasInput)
	c.expectInput()
	if c.read(0); !c.paused {
		t.Fatal("one go took it all")
	}
	for c.paused {
		c.read(0)
	}
	if c.expectInput(); !c.afterPause {
		t.Error("the next input would pass for more of it")
	}
}

// B3602.
func TestAClientThatLeavesBeforeTheRestOfItsPipelineIsReadLeavesAMark(t *testing.T) {
	for _, isRest := range []bool{true, false} {
		c, _ := lonePlainConn(t)
		c.step(patience.Event{Kind: patience.Input, Paused: true, Bytes: []byte("write")})
		c.step(patience.Event{Kind: patience.Take, Write: 1, Since: c.loop.now})
		c.step(patience.Event{Kind: patience.Reply, Write: 1, Succeeded: true})
		if c.readable = isRest; !isRest {
			c.expectInput()
		}
		c.loop.now += time.Second
		if c.noteLeaving(false); c.server.config.Plain.marks.IsEmpty() == isRest {
			t.Errorf("with input that is its rest (%v), the marks are wrong", isRest)
		}
	}
}

// B3666.
func TestAWriteThatWaitsKeepsTheTimeThatItLayUnread(t *testing.T) {
	c, _ := lonePlainConn(t)
	c.loop.now += time.Minute
	c.inAt, c.missed = c.loop.now, time.Second
	k := c.newCall()
	c.loop.add(&k.Batch, commands["incr"].Row, [][]byte{[]byte("incr"), []byte("k")})
	c.missed = 0 // The end of its input has been read since.
	if c.noteLeaving(false); k.judge(false) != patience.Gone {
		t.Error("it may run, though its client has given up")
	}
}

// B3626.
func TestAConnectionThatIsLongOwedAReplyIsProbedPatiently(t *testing.T) {
	accepted, _ := socketPair(t)
	same, err := accepted.File()
	must(t, err)
	defer same.Close()
	c := lonePlainConnOn(t, accepted)
	c.push(c.newCall())
	c.loop.now += time.Second
	c.checkPatience()
	if probes, err := unix.GetsockoptInt(int(same.Fd()), unix.IPPROTO_TCP, unix.TCP_KEEPCNT); probes < 100 {
		t.Errorf("it gets %d probes (%v)", probes, err)
	}
}

// B3605.
func TestAWriteIsDatedFromBeforeAShortHiccup(t *testing.T) {
	c, _ := lonePlainConn(t)
	c.loop.now += time.Minute
	c.inAt, c.lagged = c.loop.now, 300*time.Millisecond
	k := c.newCall()
	c.loop.add(&k.Batch, commands["incr"].Row, [][]byte{[]byte("incr"), []byte("k")})
	k.judge(false)
	c.push(k)
	c.loop.now += time.Second - c.lagged
	if c.noteLeaving(false); c.server.config.Plain.marks.IsEmpty() {
		t.Error("a client that has waited for a second leaves no mark")
	}
}
