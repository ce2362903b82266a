package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

// silenceBeforeTakeOver is longer than a failover keeps an archive from growing.
const silenceBeforeTakeOver = 10 * time.Second

// checkGone fails if the old cluster is seen to run. If it cannot be seen to be gone either, only the operator's word will do. The archive is nil for a backup.
func checkGone(ctx context.Context, archive *replay.Archive, isStopped bool) error {
	doubt := errors.New("a backup does not say where the old cluster's nodes are")
	if archive != nil {
		var err error
		if doubt, err = lookForWriters(ctx, archive); err != nil {
			return err
		}
	}
	if doubt == nil || isStopped {
		return nil
	}
	return fmt.Errorf("it cannot be checked that the old cluster is gone: %w. If it still runs, both would sell the same seats; "+
		"power off or wipe all its nodes, and those of any standby, and then add --old-is-stopped", doubt)
}

// lookForWriters fails if a node of the archive's cluster answers, or if the archive grows. Either can be true alone, as of a cell without group 0.
func lookForWriters(ctx context.Context, archive *replay.Archive) (doubt, _ error) {
	const advice = "so it may be serving; power its nodes off or wipe them, and run this again"
	addrs, otherSite := archive.Writers()
	ask := func() error {
		var at string
		if at, doubt = operator().Find(ctx, archive.Cluster, addrs); at != "" {
			return fmt.Errorf("the old cluster answers at %s, %s", at, advice)
		}
		return nil
	}
	if err := ask(); err != nil {
		return nil, err
	}
	operator().Progress(fmt.Sprintf("watching the archive for %v, to see that the old cluster has stopped", silenceBeforeTakeOver))
	switch grows, err := archive.Grows(ctx, silenceBeforeTakeOver); {
	case err != nil:
		return nil, err
	case grows:
		return nil, fmt.Errorf("the old cluster is still writing its archive, %s", advice)
	case otherSite != "":
		return fmt.Errorf("it had the standby %s, which may have taken its place, and is better promoted if it has not", otherSite), nil
	case len(addrs) == 0:
		return errors.New("its archive is too old to list its nodes"), nil
	case doubt != nil:
		return doubt, nil
	}
	err := ask() // A node that was restarting also refuses connections.
	return doubt, err
}

// takeOver comes last, so that the old clients never see the cluster empty.
func takeOver(ctx context.Context, addr, oldIDs string) error {
	if err := operator().TakeOver(ctx, addr, oldIDs); err != nil {
		return fmt.Errorf("the data is restored, but the old cluster's clients are not yet served: %w; run 'tappet config URL %s %s'", err, placement.FormerIDSetting, oldIDs)
	}
	fmt.Printf("The cluster now also serves the clients that name cluster %s. Never start that one's nodes again.\n", oldIDs)
	return nil
}
