package memory

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

const smallLimitBytes = 8 << 20

// untilBurst ends after so long, or once the node is well past its bound, which spares the machine.
func untilBurst(t *testing.T, n *lab.Node, most time.Duration) context.Context {
	ctx, stop := context.WithTimeout(t.Context(), most)
	go func() {
		defer stop()
		for ctx.Err() == nil && n.PeakMemoryBytes() < 2*smallBoundBytes {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return ctx
}

// hitAndRun sends a command on a new connection, resets that, and does so again.
func hitAndRun(ctx context.Context, addr string, atOnce int, command []byte) {
	var all sync.WaitGroup
	for range atOnce {
		all.Go(func() {
			for ctx.Err() == nil {
				conn, err := net.Dial("tcp", addr)
				if err != nil {
					continue
				}
				conn.SetDeadline(time.Now().Add(time.Second))
				conn.Write(command)
				time.Sleep(time.Millisecond) // for the node to take it
				conn.(*net.TCPConn).SetLinger(0)
				conn.Close()
			}
		})
	}
	all.Wait()
}

// The SCANs of connections that have gone must not queue for the one lock without limit, each with its keys.
func TestAbandonedScansKeepToTheMemoryBound(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, smallLimitBytes, lab.Config{Nodes: 1, Groups: 2})
	n := c.Nodes[0]
	conn, err := resp.Dialer{}.Dial(t.Context(), n.Addr)
	e2e.NoError(t, err)
	defer conn.Close()
	for i := range 4000 {
		_, err := conn.Do(t.Context(), "SET", fmt.Sprintf("{train:2027-01-05:london-edinburgh:%04d}:coach:12:seat:%04d", i/100, i), "sold")
		e2e.NoError(t, err)
	}
	scan := resp.AppendCommand(nil, "SCAN", "0", "COUNT", "1000", "MATCH", "*["+strings.Repeat("#", 250)+"]")
	hitAndRun(untilBurst(t, n, 10*time.Second), n.Addr, 8, scan)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := conn.Do(ctx, "SCAN", "0"); err != nil {
		t.Errorf("10 s after the attack had ended, another connection's SCAN still waited: %v", err)
	}
	withinBound("SCANs whose connections were reset")
}

// The unsent end of a reply keeps all of the buffer that it lies in.
func TestNearlyReadRepliesKeepToTheMemoryBound(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, smallLimitBytes, lab.Config{Nodes: 1, Groups: 2})
	n := c.Nodes[0]
	const replyBytes, leftBytes = 8<<20 - 100, 1500 << 10 // the kernel takes about 1.2 MiB of that
	echo := resp.AppendCommand(nil, "ECHO", strings.Repeat("x", replyBytes))
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { // so that the kernels take little of what is left
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10)
		})
	}}
	ctx := untilBurst(t, n, 20*time.Second)
	var all errgroup.Group
	all.SetLimit(4)
	for i := 0; i < 200 && ctx.Err() == nil; i++ {
		all.Go(func() error {
			conn, err := dialer.Dial("tcp", n.Addr)
			if err == nil {
				t.Cleanup(func() { conn.Close() })
				conn.SetDeadline(time.Now().Add(10 * time.Second))
				conn.Write(echo)
				io.CopyN(io.Discard, conn, replyBytes-leftBytes) // the node may close it
			}
			return err
		})
	}
	e2e.NoError(t, all.Wait())
	withinBound("replies that were read nearly to their ends")
}

// Only a client that reads no reply for 10 s is to be closed. This one reads a hundred a second.
func TestASteadyReaderIsNotClosed(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 2})
	conn, err := resp.Dialer{}.Dial(t.Context(), c.Nodes[0].Addr)
	e2e.NoError(t, err)
	defer conn.Close()
	_, err = conn.Do(t.Context(), "SET", "k", strings.Repeat("v", 500))
	e2e.NoError(t, err)
	const commands = 20_000
	go conn.Write([]byte(strings.Repeat("GET k\r\n", commands)))
	for i, start := 0, time.Now(); i < commands; i++ {
		if reply, err := conn.Replies.Read(); err != nil || reply.Kind == resp.Error {
			t.Fatalf("reply %d of %d: %.80s %v", i, commands, reply.Text, err)
		}
		if time.Since(start) < 25*time.Second {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
