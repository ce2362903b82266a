package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/ops/backup"
)

func init() {
	var verifyOnly bool
	var from backup.Location
	cmd := &cobra.Command{
		Use:   "restore {URL | --verify} PLACE",
		Short: "Fill a new, empty cluster from a backup",
		Long: `Fills the cluster at the URL from a backup. The cluster may have
any number of nodes and groups. It serves no client until all of the backup is in. If this
stops part of the way, run it again: it goes on from there.

Nothing is changed if the backup is damaged or the cluster has any key.
Holds get the time that they had left at the backup, counted from when the restore began.

With --verify the exit status is 0 if the backup is whole, 1 if it is damaged, and 3 if it is
unproven: undamaged, but not known to have every key. An unproven backup can be restored.`,
		Args: needs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch from.Where = args[len(args)-1]; {
			case verifyOnly != (len(args) == 1):
				return exitError{2, errors.New("usage: " + cmd.UseLine())}
			case verifyOnly:
				return verifyBackup(cmd.Context(), from)
			}
			m, err := backup.Restore(cmd.Context(), operator(), args[0], from)
			if err != nil {
				return err
			}
			fmt.Printf("Restored %s.\n", describeBackup(m))
			if m.Unproven != "" {
				fmt.Printf("That is all that the backup holds, but it is unproven: %s.\n", m.Unproven)
			}
			return nil
		},
	}
	// This finds a damaged backup before it is needed, in 0.4 s for 2M seats. It is off because nothing is then restored, and a restore
	// verifies anyway. Turn it on for backups that are kept or were copied. See journal/backups.md.
	cmd.Flags().BoolVar(&verifyOnly, "verify", false, "only check the backup; no cluster is needed")
	addKeyFileFlag(cmd, &from.Keys)
	root.AddCommand(cmd)
}

func verifyBackup(ctx context.Context, from backup.Source) error {
	m, err := backup.Verify(ctx, from, operator().Progress)
	if errors.Is(err, backup.ErrUnproven) {
		fmt.Printf("Found no damage in %s.\n", describeBackup(m))
		return exitError{3, fmt.Errorf("%w; it can be restored, so keep it until you have taken a new one", err)}
	}
	if err == nil {
		fmt.Printf("Verified %s.\n", describeBackup(m))
	}
	return err
}
