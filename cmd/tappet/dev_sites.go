package main

import (
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/ops/sites"
	"github.com/harrowgate/tappet/internal/resp"
)

// devStandbyPorts is how far the second site's ports are above the first's.
const devStandbyPorts = 100

// A devRunner runs one cluster until ctx ends, and calls serving once that is up.
type devRunner func(ctx context.Context, config lab.Config, serving func(*lab.Cluster)) error

// devSites runs two clusters, and makes the second the standby of the first unless they are a pair already.
func devSites(ctx context.Context, config lab.Config, run devRunner, serveProxy func(context.Context, *lab.Cluster)) error {
	if each := config.MemoryBytes; each != nil {
		config.MemoryBytes = func(nodes int) int64 { return each(2 * nodes) }
	}
	second := config
	second.Dir, second.Port = filepath.Join(config.Dir, "standby"), config.Port+devStandbyPorts
	running, ctx := errgroup.WithContext(ctx)
	up := [2]chan *lab.Cluster{make(chan *lab.Cluster, 1), make(chan *lab.Cluster, 1)}
	for i, config := range []lab.Config{config, second} {
		running.Go(func() error { return run(ctx, config, func(c *lab.Cluster) { up[i] <- c }) })
	}
	running.Go(func() error {
		var clusters [2]*lab.Cluster
		for i := range up {
			select {
			case clusters[i] = <-up[i]:
			case <-ctx.Done():
				return nil
			}
		}
		if err := pairDevSites(ctx, clusters, serveProxy); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return running.Wait()
}

func pairDevSites(ctx context.Context, clusters [2]*lab.Cluster, serveProxy func(context.Context, *lab.Cluster)) (err error) {
	var at [2]*sites.Site
	for i, c := range clusters {
		a := operator()
		a.Dialer = resp.Dialer(c.Login)
		if at[i], err = sites.Open(ctx, a, c.Nodes[0].Addr); err != nil {
			return err
		}
	}
	if at[1].Site.Role == placement.Alone {
		if err := sites.Start(ctx, at[0], at[1]); err != nil {
			return err
		}
	}
	both := &lab.Cluster{Nodes: append(clusters[0].Nodes[:len(clusters[0].Nodes):len(clusters[0].Nodes)], clusters[1].Nodes...)}
	both.SetID(at[0].Site.Name)
	go serveProxy(ctx, both)
	if !at[0].Site.Leads() {
		at[0], at[1], clusters[0], clusters[1] = at[1], at[0], clusters[1], clusters[0]
	}
	for i, c := range clusters {
		fmt.Printf("The %s site, in %s:\n", at[i].Site.Role, c.Dir)
		printDevNodes(c)
	}
	printPairURL(at[0], at[1])
	fmt.Printf("\nTo try it:\n\n  tappet standby status %[1]s\n  tappet standby switch %[1]s %[2]s\n\n"+
		"Or kill the primary's nodes, and run 'tappet standby promote --primary-is-stopped %[2]s'. Ctrl-C stops both sites.\n",
		clusters[0].Nodes[0].Addr, clusters[1].Nodes[0].Addr)
	return nil
}
