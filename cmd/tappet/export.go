package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/importer"

	"github.com/harrowgate/tappet/internal/dispatch"
)

func init() {
	var flags copyFlags
	cmd := &cobra.Command{
		Use:   "export URL REDIS-URL",
		Short: "Copy the cluster into a running Redis or Valkey",
		Long: `Copies every key into a Redis or Valkey, single or cluster, with its expiry, and then reads both sides
again to compare them. It only reads the cluster. Each database goes to the one with its number, unless --into
says otherwise, and a REDIS-URL that ends in /N gets only that one. It is safe to interrupt, and to run again.
Keys that the target already has are left as they are, so give --replace and --prune if the source has changed since.

The export is no snapshot, so for an exact copy stop the cluster's writers first.

It lists each key that it could not copy, and the exit status is then 1.`,
		Example: "  tappet export redis://app:tappet-ID@a1:7001 redis://other:6379",
		Args:    needs(2, 2),
		// The second URL is not the cluster's, so its password must stay out of the login.
		PersistentPreRunE: func(cmd *cobra.Command, args []string) error { return root.PersistentPreRunE(cmd, args[:1]) },
		RunE: func(cmd *cobra.Command, args []string) error {
			target, err := flags.read(args[1])
			if err != nil {
				return exitError{2, err}
			}
			return flags.run(cmd, args[0], importer.Copy.Run, func(cluster importer.Side) (_, _ importer.Side) { return cluster, target })
		},
	}
	flags.add(cmd, "target")
	root.AddCommand(cmd)
}

// checkReader is for the login of an export. A scan shows only the keys that its user may read, and says nothing of the others.
func checkReader(ctx context.Context, cluster *client.Client) (notes []string, _ error) {
	greeting, err := (*dispatch.Client)(cluster).Greeting(ctx)
	if err != nil || greeting.Role == "" { // A cluster without users names no role.
		return nil, err
	}
	switch rights, err := security.ParseRights(greeting.Role); {
	case err != nil || rights.Limits.AllowsAllKeys():
		return nil, err
	case !rights.Limits.AllowsAnyKey():
		return nil, fmt.Errorf("the login is %s, and may read no key; export as a read-only user", greeting.Role)
	}
	return []string{fmt.Sprintf("The login is %s, so any other keys are left out.", greeting.Role)}, nil
}
