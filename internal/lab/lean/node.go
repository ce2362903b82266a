package lean

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/resp"
)

// WAIT blocks its connection. So writes that wait for replicas have so many connections of
// their own, and all that have gathered when one comes free share one WAIT.
const waitingConns = 4

// A node is a line's connections to one server.
type node struct {
	line     *Line
	addr     string
	silentAt time.Time      // It was last found to be silent.
	conns    []*conn        // Each call takes any of these.
	waiting  []*conn        // These are for writes that wait.
	gathered []*client.Call // Such writes, until one of those is free.
}

func newNode(l *Line, addr string) *node {
	n := &node{line: l, addr: addr}
	for range max(1, l.options.Connections) {
		n.conns = append(n.conns, &conn{node: n})
	}
	for l.options.WaitFor > 0 && len(n.waiting) < waitingConns {
		n.waiting = append(n.waiting, &conn{node: n, waits: true})
	}
	return n
}

func (n *node) queue(call *client.Call) {
	if call.Kind != client.Get && len(n.waiting) > 0 {
		n.gathered = append(n.gathered, call)
	} else {
		n.conns[rand.N(len(n.conns))].queue(call)
	}
}

func (n *node) queueGathered() {
	free := slices.IndexFunc(n.waiting, func(c *conn) bool { return len(c.calls) == 0 })
	if free < 0 {
		return
	}
	c := n.waiting[free]
	for _, call := range n.gathered {
		c.queue(call)
	}
	n.gathered = n.gathered[:0]
	if len(c.calls) > 0 {
		c.out = resp.AppendCommand(c.out, "WAIT", strconv.Itoa(n.line.options.WaitFor), "0")
	}
}
