package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

// restoreFlags say what to restore, and how.
type restoreFlags struct {
	from         backup.Location
	at           moment
	verifyOnly   bool
	takeOver     bool
	oldIsStopped bool
	history      string
	matchFlags
}

func init() {
	var f restoreFlags
	cmd := &cobra.Command{
		Use:   "restore {URL | --verify} PLACE",
		Short: "Fill a new cluster from a backup or the archive, or put some keys back",
		Long: `Fills the new, empty cluster at the URL from a backup, or with --at from the continuous archive.
The cluster may have any number of nodes and groups. It serves no client until all of the data is
in. If this stops part of the way, run it again: it goes on from there.

Nothing is changed if the backup is damaged or the cluster has any key.
Holds get the time that they had left at the backup, counted from when the restore began.

With --match the cluster may be one that serves. The keys that fit the pattern are written into it
one by one, and nothing that it has is replaced without --replace.

With --verify the exit status is 0 if the backup is whole, 1 if it is damaged, and 3 if it is
unproven: undamaged, but not known to have every key. An unproven backup can be restored, and the
status is then 3 too. So it is if --match has done its work, but some keys need checking, or if the
archive could not keep the order of the last writes before the time.`,
		Example: `  tappet restore "$NEW" /backups/monday
  tappet restore --at latest --key-file secret.key "$NEW" s3://bucket/archive
  tappet restore --at 2027-01-09T14:02:59Z --changed-until 2027-01-09T14:04:00Z --match 'ticket:*' "$URL" /mnt/archive`,
		Args: needs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if f.verifyOnly != (len(args) == 1) {
				return exitError{2, errors.New("usage: " + cmd.UseLine())}
			}
			if f.takeOver && (f.verifyOnly || f.pattern != nil) {
				return exitError{2, errors.New("--take-over is only for a restore into a new cluster")}
			}
			if f.oldIsStopped && !f.takeOver || f.history != "" && !f.at.given {
				return exitError{2, errors.New("--old-is-stopped needs --take-over, and --history needs --at")}
			}
			if err := f.checkMatch(); err != nil {
				return exitError{2, err}
			}
			f.from.Where = args[len(args)-1]
			err := f.run(cmd.Context(), args[0])
			if f.verifyOnly && (errors.Is(err, place.ErrUnavailable) || errors.Is(err, place.ErrNeedsKey) || errors.Is(err, place.ErrWrongKey)) {
				return exitError{2, fmt.Errorf("it could not be checked: %w", err)}
			}
			return err
		},
	}
	// This finds a damaged backup before it is needed, in 0.4 s for 2M seats. It is off because nothing is then restored, and a restore
	// verifies anyway. Turn it on for backups that are kept or were copied. See journal/backups.md.
	cmd.Flags().BoolVar(&f.verifyOnly, "verify", false, "only check the backup or the archive; no cluster is needed")
	cmd.Flags().Func("at", "take the archive's state of this `time`, such as 2027-01-09T14:02:59Z, or 'latest'", f.at.set)
	// This spares every program a new URL after a disaster. It is off because the old cluster would serve the same clients, if it still ran.
	// Turn it on once the old nodes are wiped or powered off for good. See journal/restoring.md.
	cmd.Flags().BoolVar(&f.takeOver, "take-over", false, "also serve the clients that name the old cluster, which must be gone for good")
	// This is the operator's word. It is off because nothing else keeps two clusters from serving; give it once the old nodes are powered off. See journal/bugs/3647-a-takeover-that-could-not-check.md.
	cmd.Flags().BoolVar(&f.oldIsStopped, "old-is-stopped", false, "with --take-over, if it asks: your word that no node of the old cluster or its standby is running")
	cmd.Flags().StringVar(&f.history, "history", "", "if the command asks: the `name` of the archive's history in which to look for the time")
	addKeyFileFlag(cmd, &f.from.Keys)
	f.matchFlags.add(cmd)
	root.AddCommand(cmd)
}

func (f *restoreFlags) run(ctx context.Context, addr string) error {
	var from backup.Source = f.from
	var cut *replay.Cut
	var archive *replay.Archive
	if f.at.given || replay.IsAt(ctx, f.from.Where) {
		if !f.at.given && !f.verifyOnly {
			return exitError{2, fmt.Errorf("%s is a continuous archive; say which time you want with --at TIME, or --at latest", f.from.Where)}
		}
		var err error
		if archive, err = openArchive(ctx, f.from.Where, f.from.Keys); err != nil {
			return err
		}
		if f.history != "" {
			if err := archive.Choose(f.history); err != nil {
				return err
			}
		}
		if cut, err = f.at.in(ctx, archive); err != nil {
			return err
		}
		from = cut
	}
	switch {
	case f.verifyOnly && archive != nil && !f.at.given:
		objects, bytes, err := archive.CheckObjects(ctx)
		if err != nil {
			return err
		}
		fmt.Printf("Verified %s pieces and bases, which take %s.\n", humanize.Comma(int64(objects)), humanize.IBytes(uint64(bytes)))
		return verifyBackup(ctx, from)
	case f.verifyOnly:
		return cmp.Or(verifyBackup(ctx, from), checkOrder(cut))
	case f.pattern != nil:
		return f.putBack(ctx, addr, from, archive, cut)
	case f.takeOver:
		if err := checkGone(ctx, archive, f.oldIsStopped); err != nil {
			return fmt.Errorf("%w (nothing was changed)", err)
		}
	}
	if cut != nil { // The archive may grow meanwhile, and then the same flag would name another cut.
		operator().Progress(fmt.Sprintf("restoring the state of %s; if this is interrupted, give that time to --at", cut.Name()))
	}
	loose := checkOrder(cut)
	if loose != nil {
		operator().Progress("warning: " + loose.Error())
	}
	m, err := backup.Restore(ctx, operator(), addr, from)
	if err != nil {
		return err
	}
	fmt.Printf("Restored %s.\n", describeBackup(m))
	oldIDs := strings.Join(append([]string{m.Cluster}, m.FormerIDs...), ",")
	switch {
	case m.Unproven != "" && f.takeOver:
		return exitError{3, fmt.Errorf("that is all that the backup holds, but it is unproven: %s. So the old cluster's clients are not served "+
			"until you run 'tappet config URL %s %s'", m.Unproven, placement.FormerIDSetting, oldIDs)}
	case m.Unproven != "":
		return exitError{3, fmt.Errorf("that is all that the backup holds, but it is unproven: %s", m.Unproven)}
	case f.takeOver:
		return cmp.Or(takeOver(ctx, addr, oldIDs), loose)
	}
	return loose
}

// checkOrder takes nil for a backup.
func checkOrder(cut *replay.Cut) error {
	if cut == nil || !cut.Loose {
		return nil
	}
	return exitError{3, fmt.Errorf("the state of %s is loose, since a node was slow or far from the others: of two writes to different groups between %s and %s, "+
		"it may have only the later one; check those, or look for another time with --verify --at", cut.Name(), replay.FormatTime(cut.Time), replay.FormatTime(cut.Until))}
}

func verifyBackup(ctx context.Context, from backup.Source) error {
	m, err := backup.Verify(ctx, from, operator().Progress)
	if errors.Is(err, backup.ErrUnproven) {
		fmt.Printf("Found no damage in %s.\n", describeBackup(m))
		return exitError{3, fmt.Errorf("%w; it can be restored, so keep it until you have taken a new one", err)}
	}
	if err == nil {
		fmt.Printf("Verified %s.\n", describeBackup(m))
	}
	return err
}
