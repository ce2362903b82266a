package client

import (
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/pause"
)

// lookUpNodes keeps every node's host looked up, until the client closes. Any node may
// become a leader while the name servers are down, and it would then be too late to ask them.
func (c *Client) lookUpNodes() {
	for try, wait := 0, time.Duration(0); pause.For(c.ctx, wait); try++ {
		c.routes.mu.Lock()
		leaders := slices.Clone(c.routes.nodes[len(c.options.Addrs):])
		c.routes.mu.Unlock()
		wait = time.Minute
		if !slices.ContainsFunc(leaders, func(n *node) bool { return tcp.NeedsLookup(n.addr) }) {
			continue
		}
		addrs, err := c.listNodes(leaders[try%len(leaders)].addr)
		if err != nil {
			wait = time.Second
		}
		tcp.Hosts.LookUpAhead(c.ctx, addrs)
	}
}

// listNodes returns the addresses of all nodes that one knows of, including those that lead nothing.
func (c *Client) listNodes(addr string) (addrs []string, _ error) {
	conn, err := c.connect(c.ctx, addr, c.cluster)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(c.options.Timeout))
	if _, err := conn.Write(resp.AppendCommand(nil, "CLUSTER", "NODES")); err != nil {
		return nil, err
	}
	var answer reply
	if err := answer.read(conn.from, 0); err != nil {
		return nil, err
	}
	if answer.kind != '$' {
		return nil, answer.refusal()
	}
	for line := range strings.Lines(answer.text) { // each begins "ID HOST:PORT@"
		_, rest, _ := strings.Cut(line, " ")
		listed, _, _ := strings.Cut(rest, "@")
		addrs = append(addrs, listed)
	}
	return addrs, nil
}
