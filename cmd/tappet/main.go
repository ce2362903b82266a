// Command tappet runs, loads, attacks and checks a Tappet cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Each subcommand lives in the file of its name and adds itself to root.
var root = &cobra.Command{
	Use:           "tappet",
	Short:         "A replicated key-value store whose reads are never stale, and the checker that proves it",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// exitError ends the process with a chosen status. A nil err prints nothing.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }

func main() {
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return exitError{2, fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())}
	})
	eachFlag(root, takeCare)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	err := root.ExecuteContext(ctx)
	if err == nil {
		return
	}
	exit := exitError{1, err}
	errors.As(err, &exit)
	if exit.err != nil {
		fmt.Fprintln(os.Stderr, "tappet:", exit.err)
	}
	os.Exit(exit.status)
}
