package dispatch

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/net/tcp"
)

// Routes name only leaders. This file learns of the other nodes before a failure, after which it may be too late.

const (
	// With fewer leaders than this, the failures that a cluster outlasts could leave the client nobody to ask for routes.
	// Dial then waits for the standbys.
	leadersEnough = 3
	// The client keeps so many of the nodes in mind however many lead, since one node may come to lead every group.
	standbysMax = 9
)

// followNodes keeps the standbys up to date, and if asked every node's host looked up, until the client closes.
// Any node may become a leader while the name servers are down.
func (c *Client) followNodes(looksUpHosts bool) {
	for wait := time.Duration(0); pause.For(c.ctx, wait); {
		known := c.routes.known()
		looksUp := looksUpHosts && slices.ContainsFunc(known, func(n *node) bool { return tcp.NeedsLookup(n.addr) })
		fresh := wait == 0 && c.routes.hasStandbys() // Dial has just found them.
		if wait = time.Minute; fresh {
			wait = pauseFor(len(known))
		}
		if !looksUp && (fresh || c.routes.leader(0).isPlain.Load()) {
			continue
		}
		addrs, err := c.routes.listNodes(c.ctx, known[0])
		if err != nil {
			wait = time.Second
		} else if len(addrs) > 0 {
			wait = pauseFor(len(addrs))
		}
		if looksUp {
			tcp.Hosts.LookUpAhead(c.ctx, addrs)
		}
	}
}

// pauseFor returns less time than it takes to replace all of so many nodes.
func pauseFor(nodes int) time.Duration { return min(time.Duration(nodes)*time.Second, time.Minute) }

// needsStandbys is false at a plain address, which stands for the whole cluster.
func (r *routes) needsStandbys() bool {
	leaders := map[*node]bool{}
	for slot := 0; slot < len(r.leaders) && len(leaders) < leadersEnough; slot++ {
		leaders[r.leader(uint16(slot))] = true
	}
	return len(leaders) < leadersEnough && !r.leader(0).isPlain.Load()
}

// findStandbys asks the node that has just given the routes. Should that fail, they are found later.
func (r *routes) findStandbys(ctx context.Context, from *node) {
	if r.needsStandbys() {
		ctx, cancel := context.WithTimeout(ctx, seedPatience)
		defer cancel()
		_, _ = r.listNodes(ctx, from)
	}
}

// listNodes returns the addresses of all nodes that one knows of, including those that lead nothing. It takes the standbys from them.
func (r *routes) listNodes(ctx context.Context, from *node) (addrs []string, _ error) {
	listed, failed := make(chan string, 1), make(chan error, 1)
	from.routesLink().ask(time.Now(), func(answer *Reply, err error) {
		switch {
		case err != nil:
			failed <- err
		case answer.kind == '$':
			listed <- answer.text
		case from.isPlain.Load():
			listed <- ""
		default:
			failed <- answer.refusal()
		}
	}, "CLUSTER", "NODES")
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-failed:
		return nil, err
	case text := <-listed:
		for line := range strings.Lines(text) { // Each begins "ID HOST:PORT@".
			_, rest, _ := strings.Cut(line, " ")
			addr, _, _ := strings.Cut(rest, "@")
			if colon := strings.LastIndexByte(addr, ':'); colon >= 0 {
				addrs = append(addrs, from.neighbour(addr[:colon], addr[colon+1:]))
			}
		}
	}
	if len(addrs) > 0 {
		r.keepStandbys(addrs)
	}
	return addrs, nil
}

func (r *routes) hasStandbys() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.standbys) > 0
}

func (r *routes) keepStandbys(addrs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.standbys = r.standbys[:0]
	for _, i := range rand.Perm(len(addrs))[:min(len(addrs), standbysMax)] {
		n := r.node(addrs[i])
		if r.standbys = append(r.standbys, n); !slices.Contains(r.nodes, n) {
			r.nodes = append(r.nodes, n)
		}
	}
}
