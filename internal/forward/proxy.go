package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
)

// A Proxy is a plain address in a process of its own. It has no data, and no list of users: it asks the cluster about each new login.
type Proxy struct {
	// Cluster says how to reach the cluster. Its login serves only to find the nodes, and no client's request is sent under it.
	Cluster client.Options
	TLS     *security.Port // If set, it is required of every client.
	// Patience is how long a client is kept waiting, unless its login says. With 0, that depends on the request. See package patience.
	Patience time.Duration
	// SubscriberSilence is that of front.Config.
	SubscriberSilence time.Duration
	// Loops is ProxyLoopsFor the process's cores, unless it is set.
	Loops int

	Log   *slog.Logger
	Audit *auditlog.Log // It may be nil.
	// Started, if set, is given the server just before it begins to serve. It must not block.
	Started func(*front.Server)
}

// ProxyLoopsFor returns how many loops a proxy should have on so many cores. They do nearly all of its work.
func ProxyLoopsFor(cores int) int { return min(cores, front.LoopsMax) }

// Serve finds the cluster, and then serves a TCP listener until ctx ends.
func (p Proxy) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	var logins *Logins
	var scout *dispatch.Client
	logins = NewLogins(func() client.Options { // The first nodes may all have been replaced, and the scout's password changed.
		options := p.Cluster
		options.Addrs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(options.Addrs, scout.Addrs(), *logins.addrs.Load()))))
		return options
	})
	logins.owner = dispatch.Proxy
	scout, hasUsers, err := p.meetCluster(ctx, &logins.clock)
	if err != nil {
		return err
	}
	defer scout.Close()
	id, _ := clusterid.Split(p.Cluster.Password)
	plain := &front.Plain{Cluster: func() string { return id }, Trouble: func() string { return "" }, Patience: p.Patience, IsProxy: true}
	config := front.Config{Plain: plain, TLS: p.TLS, Log: p.Log, Audit: p.Audit, AgreedTime: logins.clock.now, DisputesTime: logins.clock.isDisputed}
	config.SubscriberSilence = p.SubscriberSilence
	if hasUsers {
		config.Users, plain.LearnLogin = logins.users.Load, loginLearner(logins)
	}
	s, err := New(config, cmp.Or(p.Loops, ProxyLoopsFor(runtime.GOMAXPROCS(0))), logins)
	if err != nil {
		return err
	}
	poll.NewSeats(len(s.pollers)).Give(s.pollers...)
	if p.Started != nil {
		p.Started(s.Server)
	}
	p.Log.Info("serving", "plain", listener.Addr(), "nodes", len(p.Cluster.Addrs))
	return s.Serve(s.Drain(ctx), listener)
}

// meetCluster has p.Cluster name the cluster that it leads to now, so that no later client can end up at another.
// The client that it returns goes on learning of new nodes.
func (p *Proxy) meetCluster(ctx context.Context, clock *clock) (scout *dispatch.Client, hasUsers bool, _ error) {
	c, err := dispatch.Dial(ctx, dispatch.Options(p.Cluster), dispatch.Proxy)
	if err != nil {
		return nil, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	greeting, err := clock.ask(ctx, c)
	if err != nil {
		c.Close()
		return nil, false, err
	}
	p.Cluster.Addrs, p.Cluster.Password = c.Addrs(), clusterid.Password(greeting.Cluster, "")
	return c, greeting.Role != "", nil
}

// loginTurnMax ends a turn whose question waits for a silent node, and so is no load on the others.
const loginTurnMax = 100 * time.Millisecond

// loginLearner asks about logins in turns, so that strangers with wrong passwords cannot make the proxy flood the nodes. Equal logins share a turn.
func loginLearner(logins *Logins) func(front.Credentials) error {
	turn := make(chan struct{}, 1)
	ask := func(who front.Credentials) error {
		deadline := time.Now().Add(patience)
		select {
		case turn <- struct{}{}:
		case <-time.After(patience):
			return context.DeadlineExceeded
		}
		endTurn := sync.OnceFunc(func() { <-turn })
		defer endTurn()
		defer time.AfterFunc(loginTurnMax, endTurn).Stop()
		if _, err := logins.await(who, deadline); !errors.Is(err, dispatch.ErrDenied) {
			return err
		}
		return nil
	}
	var asking singleflight.Group
	return func(who front.Credentials) error {
		_, err, _ := asking.Do(fmt.Sprintf("%q", who), func() (any, error) { return nil, ask(who) })
		return err
	}
}
