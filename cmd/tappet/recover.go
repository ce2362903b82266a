package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/replay"
	"github.com/harrowgate/tappet/internal/ops/rescue"
)

func init() {
	var acceptLoss bool
	var options rescue.Options
	var backups []string
	var archivePlace string
	var keys place.SecretKeys
	cmd := &cobra.Command{
		Use:   "recover URL",
		Short: "Bring back the groups that have lost their majority for good",
		Long: `Founds each such group again on nodes that are up, with the newest copy of each slot that
a surviving log or the backup has. The other groups serve meanwhile. The lost nodes are removed,
and can never rejoin with their data. Erase their directories, since several that start out of reach of
the rest would serve their old data. Give the URL with the address of a node that is up.

This can lose acknowledged writes, so first try to bring the nodes back. Without --accept-loss the
command only says what it would do. It leaves alone any group of which a majority still answers.

Make sure that the lost nodes are destroyed or powered off. Three that are only cut off are still
a majority, and would go on selling the same seats.

A cluster needs three nodes. If fewer are left, first start new ones with --join. If the command
is interrupted, run it again.`,
		Args: needs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, where := range backups {
				if where != "" {
					options.Backups = append(options.Backups, backup.Location{Where: where, Keys: keys})
				}
			}
			var remains *replay.Remains
			if archivePlace != "" {
				var err error
				if remains, err = readRemains(cmd.Context(), args[0], archivePlace, keys); err != nil {
					return fmt.Errorf("%w (nothing was changed)", err)
				}
				defer remains.Close()
				options.Backups = append(options.Backups, remains.Sources()...)
			}
			plan, err := rescue.MakePlan(cmd.Context(), operator(), args[0], options)
			if err != nil {
				return fmt.Errorf("%w (nothing was changed)", err)
			}
			var doubt error
			if plan.Print(os.Stdout); remains != nil {
				doubt = printTorn(remains, plan)
			}
			if !acceptLoss {
				return errors.New("nothing was changed; to do this, run the command again with --accept-loss")
			}
			if err := plan.Run(cmd.Context()); err != nil {
				return err
			}
			if plan.AwaitsRestore() {
				fmt.Println("The groups have a majority again, but the cluster's restore is unfinished. Run 'tappet restore' again, with the same backup.")
				return doubt
			}
			fmt.Println("The groups serve again. The cluster now rebuilds their other replicas; see 'tappet status'.")
			return doubt
		},
	}
	// This is what makes the command act. It is off because acknowledged writes can be lost. Give it once you have read the plan. See journal/recover.md.
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "carry the plan out, although it can lose acknowledged writes")
	cmd.Flags().StringArrayVar(&backups, "backup", nil, "the `place` of a backup, for the slots of which no log has a later copy; may be repeated")
	cmd.Flags().StringSliceVar(&options.GiveUp, "give-up", nil, "the `names` of nodes that are gone for good, for which the command would wait")
	// This lets the standby copy older data over its own. It is off because that may be the last copy; give it if this site's other groups have more to lose. See journal/bugs/3225-recover-erased-the-standbys-copy.md.
	cmd.Flags().BoolVar(&options.OverwriteStandby, "overwrite-standby", false, "if the command asks: give up the writes that only the standby has")
	cmd.Flags().IntSliceVar(&options.Refill, "refill", nil, "if the command asks: the `groups` whose logs are empty because they missed the cluster's restore")
	cmd.Flags().IntSliceVar(&options.Keep, "keep-empty", nil, "if the command asks: the `groups` whose logs are empty because their keys were deleted")
	cmd.Flags().StringVar(&archivePlace, "archive", "", "the `place` of the cluster's continuous archive, which is used like a backup of its last second")
	addKeyFileFlag(cmd, &keys)
	root.AddCommand(cmd)
}

func readRemains(ctx context.Context, addr, where string, keys place.SecretKeys) (*replay.Remains, error) {
	a, err := openArchive(ctx, where, keys)
	if err != nil {
		return nil, err
	}
	o, err := operator().Overview(ctx, addr)
	if err != nil {
		return nil, err
	}
	if o.Cluster != a.Cluster {
		return nil, fmt.Errorf("%s is the archive of cluster %s, and this one is %s", where, a.Cluster, o.Cluster)
	}
	return a.Remains(ctx, func() []archive.Unlisted {
		all, err := rescue.AskUnlisted(ctx, operator(), o)
		if err != nil {
			fmt.Printf("A node has not said what it last stored: %v\n", err)
		}
		return all
	})
}

// printTorn returns an error if the list may lack some. While group 0 serves, the manifests show all that the survivors store.
func printTorn(remains *replay.Remains, plan *rescue.Plan) error {
	lines := remains.Torn(plan.Lost())
	fmt.Printf("\nThe archive shows %d parts of writes across groups that are left in half.\n", len(lines))
	for _, line := range lines {
		fmt.Println("  " + line)
	}
	unread := remains.Unread(plan.Lost())
	if !plan.LosesMap() || len(unread) == 0 {
		return nil
	}
	doubt := fmt.Errorf("the archive lacks the logs of groups %v since the loss, so the list of writes that are left in half may lack some of theirs", unread)
	fmt.Printf("Warning: %v.\n", doubt)
	return exitError{3, doubt}
}
