package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

func init() {
	var flags copyFlags
	var follow bool
	cmd := &cobra.Command{
		Use:   "import REDIS-URL URL",
		Short: "Copy a running Redis or Valkey into the cluster",
		Long: `Copies every key of a Redis or Valkey, single or cluster, with its expiry, and then reads both sides
again to compare them. It only reads the source. Each database goes to the one with its number, unless --into
says otherwise, and a URL that ends in /N copies only that one. It is safe to interrupt, and to run again.
Keys that the target already has are left as they are, so give --replace and --prune if the source has changed since.

With --follow it goes on copying whatever changes, and shows its lag. To switch over, stop the source's
writers, and then press Enter or send it SIGUSR1. Start the writers on Tappet once it has exited with 0.
Without --follow the import is no snapshot, so for an exact copy stop the source's writers first.

It lists each key that it could not copy, and the exit status is then 1.`,
		Example: `  tappet import --dry-run redis://old:6379 redis://app:tappet-ID@a1:7001
  tappet import --follow --into 'bull:*=1' redis://old:6379 redis://app:tappet-ID@a1:7001`,
		Args: needs(2, 2),
		// The first URL is not the cluster's, so its password must stay out of the login.
		PersistentPreRunE: func(cmd *cobra.Command, args []string) error { return root.PersistentPreRunE(cmd, args[1:]) },
		RunE: func(cmd *cobra.Command, args []string) error {
			source, err := flags.read(args[0])
			switch {
			case err != nil:
				return exitError{2, err}
			case follow && flags.DryRun:
				return exitError{2, errors.New("a dry run writes nothing, so it cannot --follow")}
			case flags.Moves.Highest() >= placement.Databases:
				return exitError{2, errors.New("--into must name one of Tappet's databases, which end at 15")}
			}
			run := importer.Copy.Run
			if follow {
				run = following()
			}
			return flags.run(cmd, args[1], run, func(cluster importer.Side) (_, _ importer.Side) { return source, cluster })
		},
	}
	flags.add(cmd, "source")
	// This keeps the writers' stop to about a second. It is off because the import then never ends by itself. See journal/following.md.
	cmd.Flags().BoolVar(&follow, "follow", false, "keep copying what changes, until Enter or SIGUSR1 says that the writers have stopped")
	// This spares a target that is in use a comparison of all keys during the stop, which takes seconds for each million. It is off because
	// a change to a copy then goes unnoticed. Turn it on if the target's other clients keep to keys of their own. See journal/following.md.
	cmd.Flags().BoolVar(&flags.SharedTarget, "shared-target", false, "with --follow, trust the target's other writers to leave the copies alone, and do not compare all keys again because of them")
	root.AddCommand(cmd)
}

// following returns a run that finishes after a line of input or SIGUSR1.
func following() copier {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	signal.Ignore(syscall.SIGTTIN) // Otherwise the read would stop an import that runs in a shell's background.
	go func() {
		if _, err := bufio.NewReader(os.Stdin).ReadString('\n'); err == nil {
			asked <- syscall.SIGUSR1
		}
	}()
	finish := make(chan struct{})
	go func() {
		<-asked
		close(finish)
	}()
	fmt.Fprintf(os.Stderr, "Once this says that it is following, stop the source's writers, and then press Enter or run: kill -USR1 %d\n", os.Getpid())
	return func(c importer.Copy, ctx context.Context) (importer.Result, error) { return c.Follow(ctx, finish) }
}
