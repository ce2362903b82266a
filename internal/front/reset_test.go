package front

import (
	"net"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/front/budget"
)

// A group with no leader holds each request for 2 s. Those of connections that were reset must still count.
func TestCallsOfResetConnectionsStillCount(t *testing.T) {
	r := newRig(t, Config{})
	seen, release := r.stall("k")
	defer release()
	value := string(make([]byte, command.ValueBytesMax))
	for taken := 0; taken < 300 && seen() == taken; taken++ {
		u := r.dial()
		u.SetWriteDeadline(time.Now().Add(time.Second))
		u.Write([]byte(encode("SET", "k", value))) // the node may leave it unread
		for start := time.Now(); seen() == taken && time.Since(start) < time.Second; {
			time.Sleep(time.Millisecond)
		}
		u.Conn.Conn.(*net.TCPConn).SetLinger(0)
		u.Close()
		await(t, "it is closed", func() bool { return r.Stats().Connections == 0 })
	}
	if held := seen() * command.ValueBytesMax; held > budget.CallBytes {
		t.Errorf("one client, with one connection at a time, has %d MiB in flight; the pool is of %d", held>>20, budget.CallBytes>>20)
	}
}
