package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	reset := &cobra.Command{
		Use:   "reset URL",
		Short: "Let scripts' TIME go back, after clocks that were ahead have been set right",
		Long: `Scripts that write one key get ever later times. So once the clocks have been set back by over a
second, TIME is refused in the slots that have had a later one, until the clocks reach that again.

This command has those slots forget it, so that they need not wait. Set the clocks right first.
Times that your scripts have stored stay ahead, and may have to be deleted. It changes no key,
and it is safe to run twice.`,
		Args: needs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			slots, err := operator().ResetTime(cmd.Context(), args[0])
			if err != nil {
				return fmt.Errorf("%d slots were reset, but some groups may not have been, so run this again:\n%w", slots, err)
			}
			fmt.Printf("Reset %d slots whose TIME was ahead of the clocks.\n", slots)
			return nil
		},
	}
	root.AddCommand(family("time", "Recover from clocks that were ahead", reset))
}
