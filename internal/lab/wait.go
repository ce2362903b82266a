package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	pollEvery = 25 * time.Millisecond
	// waitMax bounds a wait whose context has no earlier deadline.
	waitMax = 2 * time.Minute
)

// WaitServing returns once every running node is ready and every group has answered a read.
func (c *Cluster) WaitServing(ctx context.Context) error {
	for _, n := range c.Nodes {
		if !n.Running() && n.Crashed() == nil {
			continue // it was ended on purpose
		}
		if err := n.Await(ctx, n.Ready); err != nil {
			return err
		}
	}
	if c.config.founded && c.isInAPair(ctx) { // It may be the site that serves no clients.
		return nil
	}
	return c.readEveryGroup(ctx)
}

func (c *Cluster) isInAPair(ctx context.Context) bool {
	o, err := admin.Admin{Dialer: resp.Dialer(c.Login)}.Overview(ctx, c.Nodes[0].Addr)
	return err == nil && o.Standby != nil
}

func (c *Cluster) readEveryGroup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, waitMax)
	defer cancel()
	store, err := client.Dial(ctx, c.ClientOptions())
	if err != nil {
		return err
	}
	defer store.Close()
	// Groups own runs of slots of equal length, so a key in each half of a run reaches them all.
	stride := placement.Slots / c.config.Groups / 2
	asked := map[int]bool{}
	var reads errgroup.Group
	reads.SetLimit(256)
	for i := 0; len(asked) < (placement.Slots+stride-1)/stride; i++ {
		key := "probe:" + strconv.Itoa(i)
		if stretch := int(placement.Slot([]byte(key))) / stride; !asked[stretch] {
			asked[stretch] = true
			reads.Go(func() error {
				_, _, err := store.Get(ctx, key)
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return errors.Join(fmt.Errorf("not every group serves: %w", err), c.Crashed())
	}
	return nil
}

func (c *Cluster) waitListening(ctx context.Context, nodes []*Node) error {
	for _, n := range nodes {
		if err := n.Await(ctx, n.listening); err != nil {
			return err
		}
	}
	return nil
}

// Await calls probe until it returns nil. It gives up when the process or the context ends.
func (p *Process) Await(ctx context.Context, probe func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, waitMax)
	defer cancel()
	var last error
	for p.Running() {
		err := probe(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			last = err
		}
		if !pause.For(ctx, pollEvery) {
			return fmt.Errorf("waiting for %s: %w", p.Name, errors.Join(ctx.Err(), last))
		}
	}
	if err := p.Crashed(); err != nil {
		return err
	}
	return fmt.Errorf("%s is not running", p.Name)
}

func (n *Node) listening(ctx context.Context) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

// Ready asks the node's /readyz.
func (n *Node) Ready(ctx context.Context) error {
	_, err := n.Fetch(ctx, "/readyz")
	return err
}

// Fetch returns a page from the node's HTTP port. Any status but 200 is an error.
func (n *Node) Fetch(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", path, response.Status, strings.TrimSpace(string(page)))
	}
	return page, err
}
