package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/clusterid"
	"github.com/harrowgate/tappet/internal/pause"
)

// An address may pass to a node of another cluster, where the same seats are free. Such a node refuses a client
// that names its cluster. But dev clusters, and those from before 1.0, need not be named. So the client also checks
// for itself, and sends nothing on a connection until the node has said which cluster it belongs to.

const (
	// A node's id is its number and then its cluster's mark, in hex digits.
	nodeDigits, idDigits = 8, 40

	// seedPatience is how long a client that names no cluster waits for its other seeds, once one has answered.
	seedPatience = time.Second
)

var (
	// errDenied marks a failure to log in that trying again will not mend.
	errDenied = errors.New("access denied")
	// errNotNamed marks the refusal of a node whose cluster the client has not named.
	errNotNamed  = errors.New("turned away")
	errAmbiguous = errors.New("they belong to different clusters; give the URL of the one that is meant")
)

// connect opens a connection to a node of the cluster with the given mark, or of any if that is empty.
func (c *Client) connect(ctx context.Context, addr, mark string) (*connection, error) {
	conn, err := c.open(ctx, addr)
	if err == nil && mark != "" && conn.cluster != mark {
		conn.Close()
		return nil, fmt.Errorf("%s belongs to another cluster than this client's", addr)
	}
	return conn, err
}

// findCluster returns once a seed has let the client in, or it is clear that none will.
func (c *Client) findCluster(ctx context.Context) error {
	for {
		heard := c.greetSeeds(ctx)
		switch {
		case heard.ambiguous:
			return errAmbiguous
		case heard.proven || heard.admitted > heard.denied: // those that deny access may be of the cluster that is meant
			c.cluster = heard.mark
			return nil
		case heard.denied > 0 || heard.notNamed == len(c.options.Addrs):
			return heard.failure
		case !pause.For(ctx, redialPause):
			return fmt.Errorf("%w, after: %v", ctx.Err(), heard.failure)
		}
	}
}

// greetings are what the seeds have said.
type greetings struct {
	mark                       string // of the cluster that admitted the client
	proven                     bool   // that is the cluster which the client names
	ambiguous                  bool   // another cluster admitted it too
	admitted, denied, notNamed int
	failure                    error
}

// greetSeeds connects to all of them at once.
func (c *Client) greetSeeds(ctx context.Context) (heard greetings) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var named string
	if id, _ := clusterid.Split(c.options.Password); id != "" {
		named = clusterid.Mark(id)
	}
	marks, failures := make(chan string, len(c.options.Addrs)), make(chan error, len(c.options.Addrs))
	for _, seed := range c.options.Addrs {
		go func() {
			if conn, err := c.connect(ctx, seed, named); err != nil {
				failures <- err
			} else {
				marks <- conn.cluster
				conn.Close()
			}
		}()
	}

	var impatient <-chan time.Time
	for range c.options.Addrs {
		select {
		case <-impatient:
			return heard
		case mark := <-marks:
			if heard.admitted++; heard.admitted == 1 {
				heard.mark, impatient = mark, time.After(seedPatience)
			}
			if heard.proven, heard.ambiguous = mark == named, mark != heard.mark; heard.proven || heard.ambiguous {
				return heard
			}
		case err := <-failures:
			if heard.denied == 0 {
				heard.failure = err
			}
			if errors.Is(err, errDenied) {
				heard.denied++
			} else if errors.Is(err, errNotNamed) {
				heard.notNamed++
			}
		}
	}
	return heard
}
