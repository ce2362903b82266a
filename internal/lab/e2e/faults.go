package e2e

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

func Hide(t *testing.T, path string) (putBack func()) {
	hidden := filepath.Join(t.TempDir(), "hidden")
	NoError(t, os.Rename(path, hidden))
	return func() { NoError(t, os.Rename(hidden, path)) }
}

// RelayTo returns an address that leads to addr. It shows each command to see before it passes it on.
func RelayTo(t *testing.T, addr string, see func(args []string)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(caller net.Conn) {
		defer caller.Close()
		node, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer node.Close()
		go io.Copy(caller, node)
		for commands := resp.NewReader(caller); ; {
			command, err := commands.Read()
			if err != nil {
				return
			}
			var args []string
			for _, arg := range command.Items {
				args = append(args, arg.Text)
			}
			see(args)
			node.Write(resp.AppendCommand(nil, args...))
		}
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(caller)
		}
	}()
	return listener.Addr().String()
}

func WithFaults(n *lab.Node) { SetFlag(n, "--unsafe-faults", n.Dir+".faults") }

// cuts numbers them, since a node heeds only conditions with a new serial.
var cuts atomic.Int64

// Cut takes the place of any earlier cut from the same nodes.
func Cut(t *testing.T, from, to []*lab.Node) {
	conditions := fault.Conditions{Serial: int(cuts.Add(1))}
	for _, n := range to {
		conditions.Cut = append(conditions.Cut, n.Peer)
	}
	for _, n := range from {
		NoError(t, fault.Impose(n.Dir+".faults", conditions))
	}
}
