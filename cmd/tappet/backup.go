package main

import (
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

func init() {
	var partial bool
	var to backup.Location
	cmd := &cobra.Command{
		Use:   "backup URL PLACE",
		Short: "Copy a serving cluster's data into a new directory, or into S3",
		Long: `Copies the data of the cluster at the URL, while it serves. PLACE is a new directory,
or s3://bucket/prefix with the AWS variables in the environment. S3 needs --encrypt-to.

The backup holds every write that was acknowledged before it began. Each slot is copied as it
was at one instant, so no party is torn; different groups' instants differ by at most the time
that the backup takes.

It fails if some group has stopped. With --partial it saves the others, says which it lacks, and
then exits with status 3.`,
		Args: needs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			// All the data passes through a heap of a few megabytes, which Go would collect all the time. Nothing touches these pages.
			defer runtime.KeepAlive(make([]byte, 64<<20))
			if err := checkNewPath(args[1]); err != nil {
				return err
			}
			take := backup.Take
			if partial {
				take = backup.TakePartial
			}
			to.Where = args[1]
			m, err := take(cmd.Context(), operator(), args[0], to)
			if err != nil {
				return err
			}
			announceBackup(m)
			if m.Unproven != "" {
				return exitError{3, fmt.Errorf("the backup is partial: %s", m.Unproven)}
			}
			return nil
		},
	}
	// This saves what a damaged cluster still serves. It is off so that a nightly job never takes part of the data for all of it. See journal/recover.md.
	cmd.Flags().BoolVar(&partial, "partial", false, "leave out the groups that have stopped")
	addSealFlag(cmd, &to.SealTo)
	root.AddCommand(cmd)
}

// checkNewPath is checkPath for an argument.
func checkNewPath(path string) error {
	if err := checkPath(path); err != nil {
		return fmt.Errorf("the directory %q: %w", path, err)
	}
	return nil
}

// announceBackup keeps the word "Saved" for a backup that is known to be whole, as docs/guarantees.md promises.
func announceBackup(m *backup.Manifest) {
	verb := "Saved"
	if m.Unproven != "" {
		verb = "Wrote"
	}
	fmt.Printf("%s %s.\n", verb, describeBackup(m))
}

func describeBackup(m *backup.Manifest) string {
	if m.Archived {
		return fmt.Sprintf("%d keys of cluster %s, as of %s", m.Keys, m.Cluster, replay.FormatTime(m.Finished))
	}
	if m.Salvaged {
		return fmt.Sprintf("%d keys of cluster %s, salvaged from its nodes' directories on %s", m.Keys, m.Cluster, m.Started.Format("2006-01-02 15:04:05 MST"))
	}
	return fmt.Sprintf("%d keys of cluster %s, as of %s and the %v after",
		m.Keys, m.Cluster, m.Started.Format("2006-01-02 15:04:05.000 MST"), m.Finished.Sub(m.Started).Round(time.Millisecond))
}
