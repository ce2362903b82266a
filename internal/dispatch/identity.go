package dispatch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/net/clusterid"
)

// An address may pass to a node of another cluster, where the same seats are free. Such a node refuses a client
// that names its cluster. But dev clusters, and those from before 1.0, need not be named. So the client also checks
// for itself, and sends nothing on a connection until the node has said which cluster it belongs to.

const (
	// A node's id is its number and then its cluster's mark, in hex digits.
	nodeDigits, idDigits = 8, 40

	// This many seeds are greeted first. If they all admit the client, and promptly, the rest are spared.
	sampleSeeds    = 5
	samplePatience = 250 * time.Millisecond
	// seedPatience is how long a client waits for its other seeds, once most have denied it, or one has admitted it without being named.
	// It is counted in ticks, so that a pause of this process is not held against them.
	seedPatience, seedPatienceTicks = time.Second, 10
)

var (
	// ErrDenied marks a failure to log in that trying again will not fix.
	ErrDenied = errors.New("access denied")
	// errNotNamed marks the refusal of a node whose cluster the client has not named.
	errNotNamed  = errors.New("turned away")
	errProxy     = errors.New("is a proxy, and one cannot be put behind another; give the addresses of nodes")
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
	var cause error
	for {
		heard := c.greetSeeds(ctx)
		// A greeting that the deadline has cut short says nothing about why the earlier ones failed.
		if deadline, _ := ctx.Deadline(); cause == nil || time.Now().Before(deadline) {
			cause = heard.failure
		}
		switch {
		case heard.ambiguous:
			return errAmbiguous
		case heard.proven || heard.admitted > heard.denied: // those that deny access may be of the cluster that is meant
			c.cluster = heard.mark
			return nil
		case heard.denied > 0 || heard.hopeless == len(c.options.Addrs):
			return heard.failure
		case !pause.For(ctx, redialPause):
			return fmt.Errorf("%w, after: %v", ctx.Err(), cause)
		}
	}
}

// greetings are what the seeds have said.
type greetings struct {
	mark             string // of the cluster that admitted the client
	proven           bool   // that is the cluster which the client names
	ambiguous        bool   // another cluster admitted it too
	admitted, denied int
	hopeless         int // seeds that would fail in the same way at every try
	failure          error
}

func (g *greetings) addFailure(err error) {
	if g.denied == 0 {
		g.failure = err
	}
	if errors.Is(err, ErrDenied) {
		g.denied++
	} else if errors.Is(err, errNotNamed) || errors.Is(err, errProxy) {
		g.hopeless++
	}
}

func (c *Client) greetSeeds(ctx context.Context) (heard greetings) {
	ctx, cancel := context.WithCancel(ctx)
	sampling, greetAll := context.WithTimeout(ctx, samplePatience)
	defer func() { cancel(); greetAll() }() // in this order, so that those who were spared stay so
	var named string
	if id, _ := clusterid.Split(c.options.Password); id != "" {
		named = clusterid.Mark(id)
	}
	seeds := c.options.Addrs
	marks, failures := make(chan string, len(seeds)), make(chan error, len(seeds))
	for turn, i := range rand.Perm(len(seeds)) {
		go func() {
			if turn >= sampleSeeds {
				<-sampling.Done()
			}
			if ctx.Err() != nil {
				failures <- ctx.Err()
			} else if conn, err := c.connect(ctx, seeds[i], named); err != nil {
				failures <- err
			} else {
				marks <- conn.cluster
				conn.Close()
			}
		}()
	}

	var tick <-chan time.Time
	for owed, ticks := len(seeds), 0; owed > 0 && ticks < seedPatienceTicks; {
		select {
		case <-tick:
			ticks++
		case err := <-failures:
			owed--
			if heard.addFailure(err); tick == nil && heard.denied > len(seeds)/2 {
				tick = time.Tick(seedPatience / seedPatienceTicks)
			}
			greetAll()
		case mark := <-marks:
			owed--
			if heard.admitted++; heard.admitted == 1 {
				heard.mark, tick = mark, time.Tick(seedPatience/seedPatienceTicks)
			}
			heard.proven, heard.ambiguous = mark == named, mark != heard.mark
			if heard.proven || heard.ambiguous || heard.admitted == sampleSeeds && sampling.Err() == nil {
				return heard
			}
		}
	}
	return heard
}
