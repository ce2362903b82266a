package e2e

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/relay"
	"github.com/harrowgate/tappet/internal/resp"
)

func Hide(t *testing.T, path string) (putBack func()) {
	hidden := filepath.Join(t.TempDir(), "hidden")
	NoError(t, os.Rename(path, hidden))
	return func() { NoError(t, os.Rename(hidden, path)) }
}

// RelayTo returns an address that leads to addr. It shows each command to see before it passes it on.
func RelayTo(t *testing.T, addr string, see func(args []string)) string {
	return FilterTo(t, addr, func(args []string) bool {
		see(args)
		return true
	})
}

// FilterTo is like RelayTo, but a command that pass refuses ends its connection, and is not passed on.
func FilterTo(t *testing.T, addr string, pass func(args []string) bool) string {
	filter := func(node io.Writer, caller io.Reader) {
		for commands := resp.NewReader(caller); ; {
			command, err := commands.Read()
			if err != nil {
				return
			}
			var args []string
			for _, arg := range command.Items {
				args = append(args, arg.Text)
			}
			if !pass(args) {
				return
			}
			node.Write(resp.AppendCommand(nil, args...))
		}
	}
	listener, err := relay.Start(addr, func(net.Addr) (requests, replies relay.Pump) { return filter, relay.Copy })
	NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

// WithFaults is the lab.Config.Prepare of a cluster whose nodes are to suffer faults.
func WithFaults(n *lab.Node) { n.AcceptFaults() }

func Cut(t *testing.T, from, to []*lab.Node) { NoError(t, lab.Cut(from, to)) }
