package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/typed"
)

func init() {
	help := `Prints every setting of the cluster with its value, or only the value of the named one. With a
value, it first changes that setting. A change takes effect on all nodes without a restart, and
outlasts one. The value "default" undoes it.

Settings:`
	for _, s := range placement.AllSettings {
		help += fmt.Sprintf("\n  %-14s %s", s.Name, s.Help)
	}
	var acceptLoss bool
	cmd := &cobra.Command{
		Use:   "config URL [NAME [VALUE]]",
		Short: "Show or change a setting of the whole cluster",
		Long:  help,
		Args:  needs(1, 3),
		RunE:  func(cmd *cobra.Command, args []string) error { return configure(cmd, args, acceptLoss) },
	}
	// This ends an archive whose place has failed for good. It is off because the writes that the nodes hold for that archive are then dropped.
	// Give it if the place cannot be mended. See journal/bugs/3036-off-dropped-the-last-writes.md.
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "turn the archive off, or change its key, although it lacks the latest writes")
	root.AddCommand(cmd)
}

func configure(cmd *cobra.Command, args []string, acceptLoss bool) error {
	var set *controller.Assignment
	if len(args) == 3 {
		set = &controller.Assignment{Name: typed.Trim(args[1]), Value: typed.Trim(args[2])}
		if err := place.CheckNoSecret(set.Value); err != nil { // It would go to a node.
			return err
		}
	}
	settings, err := operator().ConfigureAs(cmd.Context(), args[0], cluster.Configure{Set: set, AcceptLoss: acceptLoss})
	if err != nil {
		return err
	}
	if len(args) == 1 {
		for _, s := range placement.AllSettings {
			fmt.Println(s.Name, s.Get(settings))
		}
		return nil
	}
	named, err := placement.FindSetting(typed.Trim(args[1]))
	if err != nil {
		return err
	}
	fmt.Println(named.Get(settings))
	return nil
}
