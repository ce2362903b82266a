package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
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
	selection := replay.Selection{Pattern: []byte(*f.pattern), List: func(database int, key, what string) { fmt.Printf("db%d %.200q: %s\n", database, key, what) }}
	var isCurrent bool
	if f.changedUntil.given {
		if selection.Changes, isCurrent, err = f.readChanges(ctx, cluster, archive, cut); err != nil {
			return fmt.Errorf("%w (nothing was changed)", err)
		}
	}
	source := &notingSource{Source: from}
	writer := &importer.PutBack{Client: cluster, DryRun: f.dryRun, Replace: f.replace}
	var unclocked error
	writer.Ahead, unclocked = clockOf(ctx, cluster, archive != nil)
	selection.Unclocked = unclocked != nil
	counts, err := selection.PutBack(ctx, source, writer, f.dryRun, operator().Progress)
	written := counts.Fates[importer.Created] + counts.Fates[importer.Replaced]
	switch {
	case err != nil && (counts == replay.Counts{} || f.dryRun):
		return err
	case err != nil:
		return fmt.Errorf("the restore is unfinished after %s keys: %w; run this command again to go on with it", humanize.Comma(written), err)
	case f.dryRun:
		fmt.Printf("Nothing was written. %s keys would be put back.\n", humanize.Comma(written))
	default:
		fmt.Printf("Put back %s keys, one by one. If a command wrote several keys, only some of them may be back.\n", humanize.Comma(written))
	}
	printCounts(counts)
	var doubts []error
	if counts.Undated > 0 && unclocked != nil {
		doubts = append(doubts, fmt.Errorf("%w, so %s keys that expire may have the wrong time left, as listed above", unclocked, humanize.Comma(counts.Undated)))
	} else if counts.Undated > 0 {
		doubts = append(doubts, fmt.Errorf("the backup does not say when its groups were frozen, so %s keys that expire count their time from %s, as listed above; "+
			"some may have expired before", humanize.Comma(counts.Undated), replay.FormatTime(source.Finished)))
	}
	if isCurrent && !f.dryRun && counts.Fates[importer.Created] > 0 {
		if isCurrent, err = checkAfterwards(ctx, cluster, archive, selection); err != nil {
			doubts = append(doubts, err)
		}
	}
	doubts = append(doubts, doubtsAbout(counts, selection.Changes, isCurrent)...)
	if source.Unproven != "" {
		doubts = append(doubts, fmt.Errorf("the backup is unproven: %s", source.Unproven))
	}
	switch {
	case counts.Fates[importer.Refused] > 0:
		return exitError{1, errors.Join(doubts...)}
	case len(doubts) > 0:
		return exitError{3, errors.Join(doubts...)}
	}
	return nil
}

// catchingUpMax is how long the archive may stand still on its way to the present. It is longer than a failover takes.
const catchingUpMax = 10 * time.Second

// readChanges also reports whether the archive has all that was acknowledged before the command began. A refund leaves no other trace.
func (f *matchFlags) readChanges(ctx context.Context, cluster *client.Client, archive *replay.Archive, from *replay.Cut) (_ *replay.Changes, isCurrent bool, _ error) {
	until, err := f.changedUntil.in(ctx, archive)
	if err != nil {
		return nil, false, err
	}
	if archive, isCurrent, err = catchUp(ctx, cluster, archive); err != nil {
		return nil, false, err
	}
	changes, err := archive.Changes(ctx, []byte(*f.pattern), from, until)
	return changes, isCurrent, err
}

// checkAfterwards lists the keys that were refunded while the command ran, and reports whether the archive has caught up to show them all.
func checkAfterwards(ctx context.Context, cluster *client.Client, archive *replay.Archive, s replay.Selection) (isCurrent bool, err error) {
	var keys []importer.SavedKey
	if archive, isCurrent, err = catchUp(ctx, cluster, archive); err == nil {
		keys, err = s.Changes.Overtaken(ctx, archive)
	}
	if err != nil {
		return false, err
	}
	for _, key := range keys {
		s.List(int(placement.DatabaseOf(key.Slot)), key.Name, "was written and deleted while this command ran, perhaps before it was put back")
	}
	if len(keys) > 0 {
		err = fmt.Errorf("%s keys may have been put back after a later deletion, as listed above", humanize.Comma(int64(len(keys))))
	}
	return isCurrent, err
}

// catchUp waits until the archive has all that the cluster has acknowledged by now, and reports whether it does.
func catchUp(ctx context.Context, cluster *client.Client, archive *replay.Archive) (*replay.Archive, bool, error) {
	now, err := timeOf(ctx, cluster)
	if err != nil {
		operator().Progress(fmt.Sprintf("warning: the cluster does not tell its time: %v", err))
		return archive, false, nil
	}
	return archive.Reaching(ctx, now, catchingUpMax)
}

// clockOf returns how far the clock that has dated the source is ahead of this machine's, and an error if that is in doubt.
// An archive is dated by its cluster. A backup is dated by the machine that took it, which is like this one or like the cluster.
func clockOf(ctx context.Context, cluster *client.Client, isArchive bool) (ahead time.Duration, doubt error) {
	const slack = time.Second
	asked := time.Now()
	now, err := timeOf(ctx, cluster)
	if err != nil {
		return 0, fmt.Errorf("the cluster does not tell its time: %w", err)
	}
	least, most := time.Until(now), now.Sub(asked)
	switch ahead = min(max(0, least), most); { // This machine's clock stands unless the answer refutes it.
	case isArchive:
		return ahead, nil
	case ahead.Abs() > slack:
		return 0, fmt.Errorf("this machine's clock and the cluster's are %v apart", ahead.Abs().Round(time.Second))
	}
	return 0, nil
}

// timeOf returns the time by which the cluster dates its archive, which need not be this machine's.
func timeOf(ctx context.Context, cluster *client.Client) (time.Time, error) {
	r := cluster.Do(ctx, client.Command{Kind: client.Other, Keys: []string{"any"}, Args: []string{"TIME"}})
	if err := cmp.Or(r.Err, r.Reply.Err); err != nil {
		return time.Time{}, err
	}
	var seconds, micros int64
	_, err := fmt.Sscan(r.Reply.Items[0].Text+" "+r.Reply.Items[1].Text, &seconds, &micros)
	return time.Unix(seconds, 1000*micros), err
}

// A notingSource keeps the manifest of what it has opened.
type notingSource struct {
	backup.Source
	backup.Manifest
}

func (s *notingSource) Open(ctx context.Context) (*backup.Image, error) {
	image, err := s.Source.Open(ctx)
	if err == nil {
		s.Manifest = image.Manifest
	}
	return image, err
}

func printCounts(c replay.Counts) {
	for _, row := range []struct {
		keys int64
		what string
	}{
		{c.Fates[importer.Created], "were missing"},
		{c.Fates[importer.Replaced], "had other values, which are replaced"},
		{c.Fates[importer.Same], "are the same in the cluster"},
		{c.Fates[importer.Differs], "have other values in the cluster, which stay; --replace overwrites them"},
		{c.Unchanged, "did not change between the two times"},
		{c.New, "were made between the two times, and not deleted"},
		{c.Fates[importer.ChangedLater], "changed later, and stay as they are"},
		{c.Fates[importer.Expired], "would have expired by now"},
		{c.Feeds, "are the streams of feeds, which are never put back"},
		{c.Fates[importer.Refused], "could not be written, as listed above"},
	} {
		if row.keys > 0 {
			fmt.Printf("%12s %s\n", humanize.Comma(row.keys), row.what)
		}
	}
}

// doubtsAbout returns what the operator must check. A key that was replaced after one write needs no doubt, since that write was the damage.
func doubtsAbout(c replay.Counts, changes *replay.Changes, isCurrent bool) (doubts []error) {
	if c.Doubtful > 0 {
		doubts = append(doubts, fmt.Errorf("%s keys lack what was written to them between the two times, as listed above; 'tappet archive history' shows that", humanize.Comma(c.Doubtful)))
	}
	if c.OnEdge > 0 {
		doubts = append(doubts, fmt.Errorf("%s keys changed too close to --changed-until to tell on which side, and stay as they are, as listed above; "+
			"to put them back, give a time that is 2 s later", humanize.Comma(c.OnEdge)))
	}
	if changes == nil || c.Fates[importer.Created] == 0 {
		return doubts
	}
	const risk = "so a key that was written again and deleted then may be among those put back"
	for _, gap := range changes.Gaps {
		doubts = append(doubts, fmt.Errorf("the archive lacks changes from %s to %s, %s", replay.FormatTime(gap.From), replay.FormatTime(gap.Until), risk))
	}
	if !isCurrent {
		doubts = append(doubts, fmt.Errorf("the archive lacks the changes since %s, %s", replay.FormatTime(changes.Known), risk))
	}
	return doubts
}
