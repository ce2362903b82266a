package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	finish := &cobra.Command{
		Use:   "finish URL",
		Short: "Raise the cluster's format level, once every node runs the new release",
		Long: `Neighbouring releases serve together, because every node writes the format of the cluster and
not the newest that it knows. So restart the nodes on the new release one at a time. Until you
run this command, any node can go back to the old release in the same way.

This command raises the format level, after which no node can go back. It refuses unless every
node answers and runs the new release. The cluster serves meanwhile, and it is safe to run twice.`,
		Args: needs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, to, err := operator().FinishUpgrade(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			if from == to {
				fmt.Printf("The cluster is already at format level %d, the newest that its nodes speak.\n", to)
			} else {
				fmt.Printf("Raised the format level from %d to %d. No node can go back to an earlier release now.\n", from, to)
			}
			return nil
		},
	}
	root.AddCommand(family("upgrade", "Finish a rolling upgrade", finish))
}
