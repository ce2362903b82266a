package memory

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// connectAs connects from an address of the numbered client's own.
func connectAs(t *testing.T, client byte, addr string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+client)}}).Dial("tcp", addr)
	e2e.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// crowd has so many clients each send the same bytes, and read for three seconds.
func crowd(t *testing.T, addr string, clients byte, commands []byte) {
	var all sync.WaitGroup
	for i := range clients {
		conn := connectAs(t, i, addr)
		e2e.NoError(t, conn.SetDeadline(time.Now().Add(3*time.Second)))
		all.Go(func() { _, _ = conn.Write(commands) })
		all.Go(func() { _, _ = io.Copy(io.Discard, conn) })
	}
	all.Wait()
}

// The forwarder sends a script's source with each batch.
func TestShortCallsOfALongScriptKeepToTheMemoryBound(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, smallLimitBytes, lab.Config{Nodes: 1, Groups: 2, Plain: true})
	conn, err := resp.Dialer{}.Dial(t.Context(), c.Nodes[0].Plain)
	e2e.NoError(t, err)
	defer conn.Close()
	sha, err := conn.Do(t.Context(), "SCRIPT", "LOAD", "return 1 --"+strings.Repeat("x", 120_000))
	e2e.NoError(t, err)
	var pipeline []byte
	for key := range 20_000 {
		pipeline = resp.AppendCommand(pipeline, "EVALSHA", sha.Text, "1", fmt.Sprint(key))
	}
	crowd(t, c.Nodes[0].Plain, 4, pipeline)
	withinBound("pipelines of EVALSHA")
}

func TestForwardedRepliesOfManyItemsKeepToTheMemoryBound(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, 32<<20, lab.Config{Nodes: 1, Groups: 2, Plain: true})
	for range 60 {
		e2e.AskLeader(t, c, append([]string{"RPUSH", "list"}, slices.Repeat([]string{"a"}, 15_000)...)...)
	}
	read := resp.AppendCommand(nil, "LRANGE", "list", "0", "-1")
	for i := range byte(10) { // Each has its own connection to the leader, which must keep nothing of the reply.
		conn := connectAs(t, i, c.Nodes[0].Plain)
		_, err := conn.Write(resp.AppendCommand(read, "QUIT"))
		e2e.NoError(t, err)
		_, _ = io.Copy(io.Discard, conn)
	}
	crowd(t, c.Nodes[0].Plain, 32, read)
	withinBound("reads of a long list, in turn and at once")
}

func TestRepliesOfScriptsWithNoKeysKeepToTheMemoryBound(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, smallLimitBytes, lab.Config{Nodes: 1, Groups: 2})
	command := resp.AppendCommand(nil, "EVAL", "local s, t = ('x'):rep(1e6), {} for i = 1, 16 do t[i] = s end return t", "0")
	for range 300 {
		_, err := e2e.Connect(t, c.Nodes[0].Addr).Write(command)
		e2e.NoError(t, err)
		time.Sleep(10 * time.Millisecond)
	}
	withinBound("300 replies that nobody reads")
}
