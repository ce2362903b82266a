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

// checkGone fails if a node of the old cluster answers, or if its archive grows. Either can be true alone, as of a cell without group 0.
// If the cluster cannot be seen to be gone either, only the operator's word will do. The archive is nil for a backup.
func checkGone(ctx context.Context, archive *replay.Archive, isStopped bool) error {
	const advice = "so it may be serving; power its nodes off or wipe them, and run this again"
	unlessStopped := func(doubt error) error {
		if doubt == nil || isStopped {
			return nil
		}
		return fmt.Errorf("it cannot be checked that the old cluster is gone: %w. If it still runs, both would sell the same seats; "+
			"power off or wipe all its nodes, and those of any standby, and then add --old-is-stopped", doubt)
	}
	if archive == nil {
		return unlessStopped(errors.New("a backup does not say where its nodes are"))
	}
	ask := func() error {
		addrs, otherSite := archive.Writers()
		switch at, doubt := operator().Find(ctx, archive.Cluster, addrs); {
		case at != "":
			return fmt.Errorf("the old cluster answers at %s, %s", at, advice)
		case otherSite != "":
			return unlessStopped(fmt.Errorf("it had the standby %s, which may have taken its place, and is better promoted if it has not", otherSite))
		case len(addrs) == 0:
			return unlessStopped(errors.New("its archive is too old to list its nodes"))
		default:
			return unlessStopped(doubt)
		}
	}
	if err := ask(); err != nil {
		return err
	}
	operator().Progress(fmt.Sprintf("watching the archive for %v, to see that the old cluster has stopped", silenceBeforeTakeOver))
	switch grows, err := archive.Grows(ctx, silenceBeforeTakeOver); {
	case grows:
		return fmt.Errorf("the old cluster is still writing its archive, %s", advice)
	case err != nil || isStopped:
		return err
	}
	return ask() // A node that was only restarting has refused connections too.
}

// takeOver comes last, so that the old clients never see the cluster empty.
func takeOver(ctx context.Context, addr, oldIDs string) error {
	if err := operator().TakeOver(ctx, addr, oldIDs); err != nil {
		return fmt.Errorf("the data is restored, but the old cluster's clients are not yet served: %w; run 'tappet config URL %s %s'", err, placement.FormerIDSetting, oldIDs)
	}
	fmt.Printf("The cluster now also serves the clients that name cluster %s. Never start that one's nodes again.\n", oldIDs)
	return nil
}
