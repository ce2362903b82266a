package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// An address may pass to a node of another cluster, where the same seats are free. So a client
// chooses its cluster once, and sends nothing on a connection until the node has said that it is of that one.

const (
	// A node's id is its number and then its cluster's mark, in hex digits.
	nodeDigits, idDigits = 8, 40

	// This many seeds are asked first. If they all agree, and promptly, the rest are spared.
	sampleSeeds    = 5
	samplePatience = 250 * time.Millisecond
	// pollPatience is how long the other seeds get once one has answered, unless most agree sooner.
	pollPatience = time.Second
)

// connect opens a connection to a node of the client's cluster.
func (c *Client) connect(addr string) (*connection, error) {
	conn, err := c.open(c.ctx, addr)
	if err == nil && conn.cluster != c.cluster {
		conn.Close()
		return nil, fmt.Errorf("%s belongs to another cluster than this client first reached; if that one is gone for good, dial anew", addr)
	}
	return conn, err
}

// chooseCluster polls the seeds until one cluster has more of them than any other. Those that deny
// access name no cluster, but may all be of the one that is meant, so they count as one.
func (c *Client) chooseCluster(ctx context.Context) error {
	for {
		votes, denials, err := c.pollSeeds(ctx)
		ranked := slices.SortedFunc(maps.Keys(votes), func(a, b string) int { return votes[b] - votes[a] })
		switch {
		case len(ranked) > 1 && votes[ranked[0]] == votes[ranked[1]]:
			return errors.New("they belong to different clusters; give the addresses of one")
		case len(ranked) > 0 && votes[ranked[0]] > denials:
			c.cluster = ranked[0]
			return nil
		case denials > 0:
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %v", ctx.Err(), err)
		case <-time.After(redialPause):
		}
	}
}

// pollSeeds counts the seeds by their clusters, and those that deny access. It says why one of the rest did not answer.
func (c *Client) pollSeeds(ctx context.Context) (votes map[string]int, denials int, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type vote struct {
		cluster string
		err     error
	}
	seeds := c.options.Addrs
	unasked, cast := rand.Perm(len(seeds)), make(chan vote, len(seeds))
	ask := func(more int) {
		for _, i := range unasked[:more] {
			go func() {
				conn, err := c.open(ctx, seeds[i])
				if err != nil {
					cast <- vote{err: err}
					return
				}
				cast <- vote{cluster: conn.cluster}
				conn.Close()
			}()
		}
		unasked = unasked[more:]
	}
	ask(min(len(seeds), sampleSeeds))

	votes = map[string]int{}
	var closing <-chan time.Time
	for heard, slow := 0, time.After(samplePatience); heard < len(seeds); {
		select {
		case <-closing:
			return votes, denials, failure
		case <-slow:
			ask(len(unasked))
		case v := <-cast:
			if heard++; v.err == nil {
				votes[v.cluster]++
			} else if errors.Is(v.err, errDenied) {
				denials, failure = denials+1, v.err
			} else if failure == nil {
				failure = v.err
			}
			unanimous := votes[v.cluster] == heard
			if 2*votes[v.cluster] > len(seeds) || unanimous && heard == sampleSeeds {
				return votes, denials, failure
			}
			if !unanimous {
				ask(len(unasked))
			}
			if closing == nil && len(votes) > 0 {
				closing = time.After(pollPatience)
			}
		}
	}
	return votes, denials, failure
}
