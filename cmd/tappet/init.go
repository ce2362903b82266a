package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func init() {
	var groups int
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "init ADDRESS...",
		Short: "Found a cluster, once, on nodes that are running and empty",
		Long: `Founds a cluster on the nodes with these client addresses, and waits until every group can
commit. It changes nothing unless every one of them is empty, and none has heard of a cluster
that it may have belonged to. Run it by hand, never from a start script: wiped nodes that are
cut off from their cluster look just like new ones, and would serve as a second, empty cluster
until the first reaches them.

The number of groups cannot be changed later. Choose about 12 for each node that the cluster
will ever have, and at least 2.`,
		Args: needs(1, -1),
		RunE: func(cmd *cobra.Command, addrs []string) error {
			if groups < 1 || groups > placement.GroupsMax {
				return exitError{2, fmt.Errorf("--groups must be from 1 to %d", placement.GroupsMax)}
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			m, err := operator().Init(ctx, addrs, groups)
			if err == nil {
				fmt.Printf("Founded cluster %s: %d nodes, %d groups of %d replicas.\n", m.Cluster, len(m.Nodes), groups, len(m.Groups[1].Members))
			}
			return err
		},
	}
	cmd.Flags().IntVar(&groups, "groups", 60, "number of Raft groups that share the keys")
	cmd.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the groups")
	root.AddCommand(cmd)
}
