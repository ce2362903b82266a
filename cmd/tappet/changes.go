package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/ops/changes"
)

func init() {
	follower := &changes.Follower{Out: os.Stdout}
	cmd := &cobra.Command{
		Use:   "changes --cursor FILE URL [ADDRESS...]",
		Short: "Follow every feed of a cluster, as lines of JSON",
		Long: `Prints each change of every feed, in order, and keeps its place in FILE. If FILE does
not exist, it starts from the oldest entries. It waits through failovers, and runs until interrupted.

After a crash it may repeat lines, so drop those whose id you have seen. Append the output to a file:
that is synced before the cursor moves, while a pipe loses what its reader had yet to store.

If changes may have been missed, it exits with an error. That happens if a feed was trimmed before
it was read, or was deleted, or has been restored from a backup.`,
		Example: "  tappet changes --cursor ledger.cursor redis://app:tappet-ID@a1:7001 a2:7001 >> ledger.jsonl",
		Args:    needs(1, -1),
		RunE: func(cmd *cobra.Command, args []string) error {
			addrs, err := readAddresses(args)
			if err != nil {
				return err
			}
			if follower.Cursor == "" {
				return exitError{2, errors.New("give --cursor the file in which to keep the place")}
			}
			if follower.Sync, err = changes.PrepareOutput(os.Stdout); err != nil {
				return err
			}
			store, err := client.Dial(cmd.Context(), client.Options{Addrs: addrs, TLS: login.TLS, Username: login.Username, Password: login.Password})
			if err != nil {
				return err
			}
			defer store.Close()
			follower.Store = store
			follower.Warn = func(err error) { fmt.Fprintf(cmd.ErrOrStderr(), "trying again: %v\n", err) }
			return follower.Run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&follower.Cursor, "cursor", "", "file that keeps each feed's position")
	// This keeps the output going. It is off because a ledger would then be wrong with nobody told. Turn it on if whatever reads the lines acts on gaps. See journal/feeds.md.
	cmd.Flags().BoolVar(&follower.SkipGaps, "skip-gaps", false, `at a gap, print a line with the op "gap" and go on`)
	root.AddCommand(cmd)
}
