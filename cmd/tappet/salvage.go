package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/ops/salvage"
)

func init() {
	var options salvage.Options
	cmd := &cobra.Command{
		Use:   "salvage NODE-DIRECTORY... BACKUP",
		Short: "Make a backup from the directories of stopped nodes",
		Long: `Reads the directories of a stopped cluster, or copies that were made after it stopped, and
writes a backup into a new directory. It changes none of them. Restore the backup into a new
cluster, and never start the old nodes again.

Give every directory that you have. The backup holds every acknowledged write if each group has
current replicas on at least half of its voters, and otherwise the command refuses. If a group
has no more than that, only the nodes' witnesses can show that none is an older copy. Without
them the backup is made, but is called unproven.`,
		Args: needs(2, -1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkNewPath(args[len(args)-1]); err != nil {
				return err
			}
			options.Progress = operator().Progress
			m, err := salvage.Salvage(cmd.Context(), args[:len(args)-1], args[len(args)-1], options)
			if errors.Is(err, salvage.ErrTooFew) {
				return fmt.Errorf("%w.\nGive more of the nodes' directories, or --accept-loss to save what these have", err)
			} else if err != nil {
				return err
			}
			announceBackup(m)
			if m.Unproven != "" {
				fmt.Printf("The backup can be restored, but it is unproven: %s.\n", m.Unproven)
			} else if options.Fenced {
				fmt.Println("The backup has what this site had. It lacks the other site's later writes.")
			} else {
				fmt.Println("The backup has every write that was acknowledged before these nodes stopped, or their directories were copied.")
			}
			return nil
		},
	}
	cmd.Flags().StringArrayVar(&options.WitnessDirs, "witness-dir", nil, "a node's witness directory, if it ran on this machine since the last reboot; may be repeated")
	// This saves what a minority holds; there is no gain to measure. It is off because seats that were sold may then be free again.
	// Turn it on only when the other directories are gone for good. See journal/salvage.md.
	cmd.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "make the backup even if acknowledged writes may be missing from it")
	// This reads a site that has been replaced. It is off because restoring that would undo the other site's sales. See journal/standby.md.
	cmd.Flags().BoolVar(&options.Fenced, "fenced", false, "read a site that is fenced or is a standby, although the other may have later writes")
	addSealFlag(cmd, &options.SealTo)
	root.AddCommand(cmd)
}
