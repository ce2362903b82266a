package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func init() {
	var groups int
	cmd := &cobra.Command{
		Use:   "split --groups N URL",
		Short: "Raise the number of groups of a serving cluster",
		Long: `Adds groups until the cluster has N, gives each an even share of the slots, and waits until
that is done. The cluster serves meanwhile. Slots are copied ahead, so their clients wait only
for a moment, and are then redirected. Idle groups will not merge below N.

The cluster carries on with the work if this command is interrupted, or if nodes fail. Run it
again to go on watching.`,
		Args: needs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if groups < 1 || groups > placement.GroupsMax {
				return exitError{2, fmt.Errorf("--groups must be from 1 to %d", placement.GroupsMax)}
			}
			if err := operator().Split(cmd.Context(), args[0], groups); err != nil {
				return err
			}
			fmt.Printf("The cluster has %d groups, and no slots are moving.\n", groups)
			return nil
		},
	}
	cmd.Flags().IntVar(&groups, "groups", 0, "the number of groups that the cluster is to have")
	root.AddCommand(cmd)
}
