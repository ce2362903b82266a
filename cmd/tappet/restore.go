package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/ops/backup"
)

func init() {
	var verifyOnly bool
	cmd := &cobra.Command{
		Use:   "restore {ADDRESS | --verify} DIRECTORY",
		Short: "Fill a new, empty cluster from a backup",
		Long: `Fills the cluster that has a node at this client address from a backup. The cluster may have
any number of nodes and groups. It serves no client until all of the backup is in. If this
stops part of the way, run it again: it goes on from there.

Nothing is changed unless all of the backup is sound and the cluster has no keys.
Holds get the time that they had left at the backup, counted from when the restore began.`,
		Args: needs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var m *backup.Manifest
			done := "Restored"
			switch {
			case verifyOnly != (len(args) == 1):
				return exitError{2, errors.New("usage: " + cmd.UseLine())}
			case verifyOnly:
				done = "Verified"
				m, err = backup.Verify(cmd.Context(), args[0], operator().Progress)
			default:
				m, err = backup.Restore(cmd.Context(), operator(), args[0], args[1])
			}
			if err == nil {
				fmt.Printf("%s %s.\n", done, describeBackup(m))
			}
			return err
		},
	}
	// This finds a damaged backup before it is needed, in 0.4 s for 2M seats. It is off because nothing is then restored, and a restore
	// verifies anyway. Turn it on for backups that are kept or were copied. See journal/backups.md.
	cmd.Flags().BoolVar(&verifyOnly, "verify", false, "only check the backup; no cluster is needed")
	root.AddCommand(cmd)
}
