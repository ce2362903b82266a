package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func init() {
	remove := &cobra.Command{
		Use:   "remove URL NAME",
		Short: "Move every replica off a node, live or dead, and drop it from the cluster",
		Long: `Asks the cluster, through the client address of any member, to remove the named node, and
waits until it has. It refuses if that would leave fewer than three nodes, or a group without a
majority of live ones.

The cluster carries on with the work if this command is interrupted, or if nodes fail. Run it
again to go on watching. A node that is alive ends itself once it is removed.

To replace a node, first start the new one with --join. If that has the old one's name, the old
one leaves by itself. Until it has, the name is refused, and NAME@NUMBER says which is meant.`,
		Args: needs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			left, err := operator().Remove(cmd.Context(), args[0], args[1])
			if err != nil {
				return err
			}
			fmt.Printf("Removed %s; %d nodes are left.\n", args[1], left)
			if left < placement.Replicas {
				fmt.Printf("Groups now have only %d replicas, and survive the loss of %d. They grow back as nodes join.\n", left, (left-1)/2)
			}
			return nil
		},
	}
	var force bool
	vouch := &cobra.Command{
		Use:   "vouch URL",
		Short: "Tell a waiting node that its disk is current",
		Long: `After a reboot, a node does not count until enough of the others show that its disk was not
rolled back. When they cannot, or there are none, this gives your word instead.
Give the cluster's URL with that node's address in it.

Use it only if the disk was not restored from a backup or a snapshot, and loses nothing that
was synced. If that is wrong, acknowledged writes can be lost and a seat can be sold twice.
So they can if the volume is a clone, and its original is ever started again. A directory that
knows that it is a copy takes no word at all; see 'tappet salvage'.

Where the node knows that its disk is damaged, or is not the one that it last ran on, your word
is not taken without --force. That is safe only if this is the node's newest directory, whole,
and nothing has been served since it last ran on it.`,
		Args: needs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			v, err := operator().Vouch(cmd.Context(), args[0], force)
			switch {
			case err != nil:
				return err
			case v.Refused > 0:
				return fmt.Errorf("%s now trusts its disk in %d groups, but not in %d, where it knows that it has lost something, or its files are copies. "+
					"Start the other nodes of those; see 'tappet node vouch --help' if you cannot", args[0], v.Trusted, v.Refused)
			case v.Saving > 0:
				fmt.Printf("%s now trusts its disk in %d groups, and will in %d more once it has saved their snapshots. If it stops before that, vouch again.", args[0], v.Trusted, v.Saving)
			case v.Trusted == 0:
				fmt.Printf("%s did not doubt its disk.", args[0])
			default:
				fmt.Printf("%s now trusts its disk, in %d groups.", args[0], v.Trusted)
			}
			fmt.Printf(" See 'tappet status %s' for anything that still waits.\n", args[0])
			return nil
		},
	}
	// This gets a group serving again where a plain vouch is refused; the time saved was not measured. It is off because a vouch that also
	// cleared known damage once lost a write. Turn it on only as the help above says. See journal/witness.md.
	vouch.Flags().BoolVar(&force, "force", false, "also where the node knows better; this can lose acknowledged writes")
	root.AddCommand(family("node", "Remove a node, or vouch for its disk", remove, vouch))
}
