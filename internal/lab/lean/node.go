package lean

import (
	"strconv"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// WAIT blocks its connection. So writes that wait for replicas have so many connections of
// their own, and all that have gathered when one comes free share one WAIT.
const waitingConns = 4

// A node is a line's connections to one server.
type node struct {
	line     *Line
	addr     string
	conns    []*conn        // All but the first are for writes that wait.
	gathered []*client.Call // Such writes, until one of those is free.
}

func newNode(l *Line, addr string) *node {
	n := &node{line: l, addr: addr}
	n.conns = []*conn{{node: n}}
	for l.options.WaitFor > 0 && len(n.conns) <= waitingConns {
		n.conns = append(n.conns, &conn{node: n, waits: true})
	}
	return n
}

func (n *node) queue(call *client.Call) {
	if call.Kind != client.Get && len(n.conns) > 1 {
		n.gathered = append(n.gathered, call)
	} else {
		n.conns[0].queue(call)
	}
}

func (n *node) send() {
	for _, c := range n.conns {
		if c.waits && len(c.calls) == 0 {
			n.queueGathered(c)
		}
		c.send()
	}
}

func (n *node) queueGathered(c *conn) {
	for _, call := range n.gathered {
		c.queue(call)
	}
	n.gathered = n.gathered[:0]
	if len(c.calls) > 0 {
		c.out = resp.AppendCommand(c.out, "WAIT", strconv.Itoa(n.line.options.WaitFor), "0")
	}
}
