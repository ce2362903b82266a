// Package standby tests a pair of sites, on real processes.
package standby

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/standby"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

var rounds = flag.Int("rounds", 3, "how many switches or promotions the tests under load make")

func TestMain(m *testing.M) { e2e.Main(m) }

// A pair is two clusters, whose first is the primary.
type pair struct {
	*testing.T
	primary, standby *lab.Cluster
	// both has the nodes of the two, and the name by which clients know them.
	both *lab.Cluster
}

func startSite(t *testing.T, groups int) *lab.Cluster {
	return e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: groups, MustBeNamed: true, Prepare: e2e.WithFaults})
}

// newPair gives the standby another number of groups than the primary. It is not yet following.
func newPair(t *testing.T) *pair { return pairOf(t, startSite(t, 4), startSite(t, 6)) }

func pairOf(t *testing.T, primary, standby *lab.Cluster) *pair {
	return &pair{t, primary, standby, &lab.Cluster{Nodes: slices.Concat(primary.Nodes, standby.Nodes), Login: primary.Login}}
}

// urlOf leads to a node that is running, if there is one.
func urlOf(c *lab.Cluster) string {
	return c.URL(c.Nodes[max(0, slices.IndexFunc(c.Nodes, (*lab.Node).Running))].Addr)
}

func (p *pair) try(ctx context.Context, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	out, err := p.primary.Tappet(ctx, append([]string{"standby"}, args...)...)
	return string(out), err
}

func (p *pair) run(args ...string) string {
	p.Helper()
	out, err := p.try(p.Context(), args...)
	if err != nil {
		p.Fatal(args, out, err)
	}
	return out
}

func (p *pair) refuses(why string, args ...string) {
	p.Helper()
	e2e.Refuses(p.T, p.primary, why, append([]string{"standby"}, args...)...)
}

// start returns the URL of both sites.
func (p *pair) start() string {
	p.Helper()
	words := strings.Fields(p.run("start", urlOf(p.primary), urlOf(p.standby)))
	return words[len(words)-1]
}

func (p *pair) swap() { p.primary, p.standby = p.standby, p.primary }

func (p *pair) switchOver() {
	p.Helper()
	p.run("switch", urlOf(p.primary), urlOf(p.standby))
	p.swap()
}

func (p *pair) dial() *client.Client {
	p.Helper()
	options := p.both.ClientOptions()
	options.Timeout = 20 * time.Second
	store, err := client.Dial(p.Context(), options)
	e2e.NoError(p, err)
	p.Cleanup(store.Close)
	return store
}

// awaitCut returns once the standby could be promoted with all that has been acknowledged.
func (p *pair) awaitCut() {
	p.Helper()
	began := time.Now()
	e2e.Eventually(p, func() error {
		since := time.Since(began)
		if s := p.status(p.standby); !s.Whole || s.Behind >= since {
			return fmt.Errorf("the standby is at %+v", s)
		}
		return nil
	})
}

// ask sends one command to one node.
func ask(ctx context.Context, c *lab.Cluster, n *lab.Node, args ...string) error {
	return e2e.Attempt(ctx, resp.Dialer(c.Login), n.Addr, args...)
}

// wantClosed fails if any of the site's nodes serves a client.
func (p *pair) wantClosed(c *lab.Cluster, why string) {
	p.Helper()
	for _, n := range c.Nodes {
		e2e.Eventually(p, func() error {
			err := ask(p.Context(), c, n, "GET", "seat")
			if err == nil {
				p.Fatalf("%s serves", n.Name)
			} else if strings.Contains(err.Error(), why) {
				return nil
			}
			return err
		})
	}
}

func kill(c *lab.Cluster) { c.Each((*lab.Node).Kill) }

func (p *pair) restart(c *lab.Cluster) {
	p.Helper()
	for _, n := range c.Nodes {
		e2e.NoError(p, n.Start())
	}
}

// cutLink with false heals it.
func (p *pair) cutLink(cut bool) {
	p.Helper()
	near, far := p.primary.Nodes, p.standby.Nodes
	if cut {
		e2e.Cut(p.T, near, far)
		e2e.Cut(p.T, far, near)
	} else {
		e2e.Cut(p.T, p.both.Nodes, nil)
	}
}

// status is the zero value if the site does not answer.
func (p *pair) status(c *lab.Cluster) (s standby.Status) {
	out, _ := p.try(p.Context(), "status", "--json", urlOf(c)) // It fails if the standby lags, and prints all the same.
	_ = json.Unmarshal([]byte(out), &s)
	return s
}
