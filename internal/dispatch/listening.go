package dispatch

import (
	"context"
	"net"
	"sort"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file has what a forwarder needs in order to listen for messages.

// AnsweredBy describes the address that has answered a call which is done.
func (call *Call) AnsweredBy() (addr string, isPlain, isWayRound bool) {
	n := call.answeredBy
	return n.addr, n.isPlain.Load(), n.isWayRound.Load()
}

// RangeOf returns the slots that are believed to share a group with one.
func (c *Client) RangeOf(slot uint16) placement.SlotRange {
	first := c.routes.group(slot)
	more := sort.Search(placement.Slots-1-int(slot), func(i int) bool { return c.routes.group(slot+1+uint16(i)) != first })
	return placement.SlotRange{First: min(first, slot), Last: slot + uint16(more)}
}

// ClusterAddrs returns every address that the client has heard of, other than plain ones.
func (c *Client) ClusterAddrs() (addrs []string) {
	c.routes.mu.Lock()
	defer c.routes.mu.Unlock()
	for addr, n := range c.routes.byAddr {
		if !n.isPlain.Load() && !n.isWayRound.Load() {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// Connect returns a new connection to a node of the client's cluster, which has logged in.
func (c *Client) Connect(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := c.connect(ctx, addr, c.cluster)
	if err != nil {
		return nil, err
	}
	return conn.Conn, nil
}

// Group returns the first slot of the group that is believed to have a slot.
func (c *Client) Group(slot uint16) uint16 { return c.routes.group(slot) }
