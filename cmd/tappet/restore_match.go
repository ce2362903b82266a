package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/importer"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

// matchFlags are those of a restore into a cluster that serves.
type matchFlags struct {
	pattern         *string
	changedUntil    moment
	dryRun, replace bool
}

func (f *matchFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Func("match", "write only the keys that fit this `pattern`, in every database, into a cluster that may be serving", func(text string) error {
		f.pattern = &text
		return nil
	})
	flags.Func("changed-until", "with --match: take only the keys whose last change lies between --at and this `time`", f.changedUntil.set)
	// These two are off so that a restore does its work and destroys nothing. There is no gain to measure. See journal/restoring.md.
	flags.BoolVar(&f.dryRun, "dry-run", false, "with --match: write nothing, and list the keys that would be written")
	flags.BoolVar(&f.replace, "replace", false, "with --match: overwrite the keys for which the cluster has another value")
}

func (f *restoreFlags) checkMatch() error {
	switch {
	case f.pattern == nil && (f.changedUntil.given || f.dryRun || f.replace):
		return errors.New("--changed-until, --dry-run and --replace need --match; give --match '*' for all keys")
	case f.pattern != nil && *f.pattern == "":
		return errors.New("the pattern is empty; give --match '*' for all keys")
	case f.pattern != nil && f.verifyOnly:
		return errors.New("--verify checks all keys, so it takes no --match; use --dry-run")
	case f.changedUntil.given && !f.at.given:
		return errors.New("--changed-until needs --at, and the continuous archive")
	}
	return nil
}

// putBack needs the archive and the cut only for --changed-until.
func (f *matchFlags) putBack(ctx context.Context, addr string, from backup.Source, archive *replay.Archive, cut *replay.Cut) error {
	cluster, err := client.Dial(ctx, client.Options{Addrs: []string{addr}, TLS: login.TLS, Username: login.Username, Password: login.Password})
	if err != nil {
		return err
	}
	defer cluster.Close()
	selection := replay.Selection{Pattern: []byte(*f.pattern)}
	if f.changedUntil.given {
		until, err := f.changedUntil.in(ctx, archive)
		if err == nil {
			selection.Changes, err = archive.Changes(ctx, selection.Pattern, cut, until)
		}
		if err != nil {
			return fmt.Errorf("%w (nothing was changed)", err)
		}
	}
	var fates [importer.Fates]int64
	p := &importer.PutBack{Client: cluster, DryRun: f.dryRun, Replace: f.replace, Tell: func(database int, key string, fate importer.Fate, why string) {
		if fates[fate]++; fate == importer.Refused {
			fmt.Printf("db%d %.200q: %s\n", database, key, why)
		} else if verb := verbs[fate]; f.dryRun && verb != "" {
			fmt.Printf("db%d %.200q: would be %s\n", database, key, verb)
		}
	}}
	passed, err := selection.PutBack(ctx, from, p, operator().Progress)
	written := fates[importer.Created] + fates[importer.Replaced]
	switch {
	case err != nil && fates == [importer.Fates]int64{} || err != nil && f.dryRun:
		return err
	case err != nil:
		return fmt.Errorf("the restore is unfinished after %s keys: %w; run this command again to go on with it", humanize.Comma(written), err)
	case f.dryRun:
		fmt.Printf("Nothing was written. %s keys would be put back.\n", humanize.Comma(written))
	default:
		fmt.Printf("Put back %s keys, one by one. If a command wrote several keys, only some of them may be back.\n", humanize.Comma(written))
	}
	printFates(fates, passed, selection.Changes)
	if fates[importer.Refused] > 0 {
		return exitError{status: 1}
	}
	return nil
}

var verbs = [importer.Fates]string{importer.Created: "created", importer.Replaced: "replaced"}

func printFates(fates [importer.Fates]int64, passed replay.Passed, changes *replay.Changes) {
	for _, row := range []struct {
		keys int64
		what string
	}{
		{fates[importer.Created], "were missing"},
		{fates[importer.Replaced], "had other values, which are replaced"},
		{fates[importer.Same], "are the same in the cluster"},
		{fates[importer.Differs], "have other values in the cluster, which stay; --replace overwrites them"},
		{passed.Unchanged, "did not change between the two times"},
		{passed.ChangedLater + fates[importer.ChangedLater], "changed later, and stay as they are"},
		{fates[importer.Expired], "would have expired by now"},
		{passed.Feeds, "are the streams of feeds, which are never put back"},
		{fates[importer.Refused], "could not be written, as listed above"},
	} {
		if row.keys > 0 {
			fmt.Printf("%12s %s\n", humanize.Comma(row.keys), row.what)
		}
	}
	if changes == nil {
		return
	}
	for _, gap := range changes.Gaps {
		fmt.Printf("The archive lacks changes from %s to %s.\n", replay.FormatTime(gap.From), replay.FormatTime(gap.Until))
	}
	fmt.Printf("The archive's changes end at %s. If it lacks a key's last delete, that key may be among those put back.\n", replay.FormatTime(changes.Known))
}
