package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

func init() {
	root.AddCommand(family("archive", "Look into the continuous archive", archiveStatus(), archiveHistory()))
}

func openArchive(ctx context.Context, where string, keys place.SecretKeys) (*replay.Archive, error) {
	p, err := place.Open(where)
	if err != nil {
		return nil, err
	}
	a, err := replay.Open(ctx, p, keys, operator().Progress)
	if err == nil && a.Flaws() != nil {
		operator().Progress(fmt.Sprintf("warning: %v", a.Flaws()))
	}
	return a, err
}

func archiveStatus() *cobra.Command {
	return &cobra.Command{
		Use:   "status PLACE",
		Short: "List the times that can be restored, and any gaps",
		Long:  "Lists the times that the archive can restore. It needs neither the cluster nor the secret key.\nIf there are none, or if the end of some history cannot be read, the exit status is 1.",
		Args:  needs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a, err := openArchive(cmd.Context(), args[0], place.SecretKeys{})
			if err != nil {
				return err
			}
			fmt.Printf("This is the archive of cluster %s, signed by %s.\n", a.Cluster, a.Signer)
			spans, err := a.Spans(cmd.Context())
			if err != nil {
				return err
			}
			for i, s := range spans {
				if i == 0 || s.Key != spans[i-1].Key {
					fmt.Printf("key         %s\n", cmp.Or(s.Key, place.NoKey))
				}
				if i > 0 && s.From.After(spans[i-1].To) {
					printTimes("gap", spans[i-1].To, s.From)
				}
				printTimes("restorable", s.From, s.To)
			}
			latest, err := a.Latest(cmd.Context())
			if err == nil {
				fmt.Printf("The latest state is %v old.\n", max(time.Since(latest.Time), 0).Round(100*time.Millisecond))
			}
			return cmp.Or(err, a.Flaws())
		},
	}
}

func printTimes(what string, from, to time.Time) {
	fmt.Printf("%-10s  %-24s to %-24s  %v\n", what, replay.FormatTime(from), replay.FormatTime(to), to.Sub(from).Round(100*time.Millisecond))
}

func archiveHistory() *cobra.Command {
	var keys place.SecretKeys
	var times replay.Times
	var database uint8
	cmd := &cobra.Command{
		Use:   "history PLACE KEY",
		Short: "List the changes of a key, to find the time to restore",
		Long: `Lists each change of the key, after the last time that can be restored without that change.
So give that time to 'tappet restore --at'. An expiry is no change.

It reads all of the cluster's log between the two times, so for a busy cluster give --from.`,
		Args: needs(2, 2),
		// A key may look like a URL.
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return root.PersistentPreRunE(cmd, nil) },
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case database >= placement.Databases:
				return exitError{2, errors.New("--db must name one of Tappet's databases, which end at 15")}
			case !times.Until.IsZero() && times.Until.Before(times.From):
				return exitError{2, errors.New("--until must be later than --from")}
			}
			a, err := openArchive(cmd.Context(), args[0], keys)
			if err != nil {
				return err
			}
			covered, err := a.History(cmd.Context(), placement.Database(database), []byte(args[1]), times, func(line string) { fmt.Println(line) })
			if err == nil {
				operator().Progress(fmt.Sprintf("That is all from %s to %s.", replay.FormatTime(covered.From), replay.FormatTime(covered.Until)))
			}
			return err
		},
	}
	timeInto := func(t *time.Time) func(string) error {
		return func(text string) (err error) {
			*t, err = replay.ParseTime(text)
			return err
		}
	}
	cmd.Flags().Func("from", "begin at this `time`, and not where the archive does", timeInto(&times.From))
	cmd.Flags().Func("until", "end at this `time`, and not where the archive does", timeInto(&times.Until))
	cmd.Flags().Uint8Var(&database, "db", 0, "the key's database")
	addKeyFileFlag(cmd, &keys)
	return cmd
}

// A moment is the value of a flag that names a cut: a time, or the word latest.
type moment struct {
	given bool
	time  *time.Time // It is nil for the latest.
}

func (m *moment) set(text string) error {
	if *m = (moment{given: true}); text == "latest" {
		return nil
	}
	t, err := replay.ParseTime(text)
	m.time = &t
	return err
}

func (m moment) in(ctx context.Context, a *replay.Archive) (*replay.Cut, error) {
	if m.time == nil {
		return a.Latest(ctx)
	}
	return a.At(ctx, *m.time)
}
