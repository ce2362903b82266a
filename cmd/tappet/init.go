package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/admin"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// operator is how init, status and node reach a cluster.
func operator() admin.Admin {
	return admin.Admin{Dialer: resp.Dialer(login), Progress: func(line string) { fmt.Fprintln(os.Stderr, line) }}
}

// needs checks the number of arguments; most is -1 for no limit.
func needs(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return exitError{2, errors.New("usage: " + cmd.UseLine())}
		}
		return nil
	}
}

func init() {
	var groups int
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "init ADDRESS...",
		Short: "Found a cluster, once, on nodes that are running and empty",
		Long: `Founds a cluster on the nodes with these client addresses, and waits until every group has
a leader. It changes nothing unless every one of them is empty, so running it again is harmless.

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
