package sites

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Each of these checks what it can, changes one or two maps, and then only watches. So it may be killed at any step, and run again.

const (
	// caughtUp is how close a standby must be for a switch to begin, or a start to end.
	caughtUp = 1500 * time.Millisecond
	// archivedWithin is a second more than a healthy archive is behind.
	archivedWithin = 2500 * time.Millisecond
	// switchTriesMax is how often a switch is begun, if the primary keeps calling it off.
	switchTriesMax = 3
)

// Start makes an empty cluster the standby of another, and returns once it has caught up.
func Start(ctx context.Context, primary, second *Site) error {
	if err := checkPair(ctx, primary, second, false); err != nil {
		return err
	}
	if second.Site.Turn == 0 {
		if err := checkEmpty(ctx, second); err != nil {
			return err
		}
	}
	return pair(ctx, primary, second, false)
}

// checkEmpty asks each node's engine, since a status may be from before the latest write. A key that comes later is safe too: its group refuses to follow.
func checkEmpty(ctx context.Context, s *Site) error {
	groups, err := s.groups(ctx, func(admin.GroupStatus) bool { return true })
	if err != nil {
		return err
	}
	hasKeys := func(addr string) (has bool) {
		return s.Admin.Call(ctx, addr, "site-has-keys", order{Cluster: s.Cluster}, &has) == nil && has // The statuses speak for a node that is down.
	}
	if slices.ContainsFunc(groups, func(g admin.GroupStatus) bool { return *g.Keys > 0 || g.Restoring }) || slices.ContainsFunc(s.Clients, hasKeys) {
		return errors.New("the second cluster has data, and a standby must begin empty; found a new one with 'tappet init'" + unchanged)
	}
	return nil
}

const unchanged = " (nothing was changed)"

// checkPair fails unless the second site could follow the first.
func checkPair(ctx context.Context, primary, second *Site, erases bool) error {
	paired := primary.Speaker
	var err error
	if paired.Site, err = standby.Paired(primary.Speaker, second.Speaker); err == nil {
		_, err = standby.Following(second.Speaker, paired, erases)
	}
	switch {
	case err != nil:
	case second.Level < primary.Level:
		err = errors.New("the standby is at an earlier format level than the primary; upgrade it first")
	default:
		err = errors.Join(second.Shape.CanKeepFollowing(primary.Shape), checkRoom(ctx, primary, second))
	}
	for _, sites := range [][2]*Site{{second, primary}, {primary, second}} {
		if err == nil {
			err = checkReach(ctx, sites[0], sites[1])
		}
	}
	if err != nil {
		return fmt.Errorf("%w%s", err, unchanged)
	}
	return nil
}

func checkRoom(ctx context.Context, primary, second *Site) error {
	groups, err := primary.groups(ctx, func(admin.GroupStatus) bool { return true })
	if err != nil {
		return err
	}
	var bytes int64
	for _, g := range groups {
		bytes += *g.Bytes
	}
	if second.RoomBytes > 0 && second.RoomBytes < bytes {
		return fmt.Errorf("the second cluster is too small: it has room for %d MiB of data, and the primary has %d MiB; add nodes, or give them a higher --memory-bytes",
			second.RoomBytes>>20, bytes>>20)
	}
	return nil
}

func checkReach(ctx context.Context, from, to *Site) error {
	g, err := from.greet(ctx, to.Cluster, to.Addrs)
	if err == nil && g.Other == nil {
		return fmt.Errorf("cluster %s cannot reach the other's peer ports, %s: %s; open those between the sites, and give both the same credentials", from.Cluster, to.Addrs, g.Failure)
	}
	return err
}

func pair(ctx context.Context, primary, second *Site, erases bool) error {
	if err := primary.order(ctx, func() (placement.Site, error) { return standby.Paired(primary.Speaker, second.Speaker) }); err != nil {
		return err
	}
	turn := second.Site.Turn
	if err := second.order(ctx, func() (placement.Site, error) {
		return standby.Following(second.Speaker, primary.Speaker, erases && second.Site.Turn == turn)
	}); err != nil {
		return err
	}
	if err := second.awaitCaughtUp(ctx); err != nil {
		return err
	}
	return primary.awaitCaughtUp(ctx)
}

// awaitCaughtUp returns once the site has heard that the standby is close behind.
func (s *Site) awaitCaughtUp(ctx context.Context) error {
	turn := s.Site.Turn
	return s.await(ctx, func() (string, bool, error) {
		switch status := s.Status; {
		case s.Site.Turn != turn:
			return "", false, errors.New("the sites' roles have changed meanwhile; see 'tappet standby status'")
		case status == nil || !status.Heard:
			return "", false, nil
		default:
			return "the standby is catching up: " + status.Progress.String(), status.Whole && status.Behind < caughtUp, nil
		}
	})
}

// Stop has a primary do without its standby. One that has been promoted would fence this site, so the operator must vouch for one that is out of reach.
func Stop(ctx context.Context, primary *Site, isGone bool) error {
	if own := primary.Site; own.Role == placement.Primary {
		switch g, err := primary.greet(ctx, own.Other, own.Addrs); {
		case err != nil:
			return err
		case g.Other == nil && !isGone:
			return errors.New("the standby cannot be reached, and if it has been promoted, this site must not go on serving; " +
				"make sure that it has not been, and then add --standby-is-gone" + unchanged)
		case g.Other != nil && (g.Other.Site.Promotion != "" || g.Other.Site.Leads() && g.Other.Site.Era > own.Era):
			return errors.New("the standby has been promoted; use 'tappet standby rejoin'" + unchanged)
		}
	}
	return primary.order(ctx, func() (placement.Site, error) { return standby.Unpaired(primary.Site) })
}

// Switch has a primary and its standby change places, and returns once the second serves. It reports false if they had already.
// With dropsArchive, it does not wait for the primary's archive.
func Switch(ctx context.Context, first, second *Site, dropsArchive bool) (switched bool, _ error) {
	for tries := 0; ; tries++ {
		if err := errors.Join(first.refresh(ctx), second.refresh(ctx)); err != nil {
			return false, err
		}
		switch from, to := first.Site, second.Site; {
		case from.Other != second.Cluster || to.Other != first.Cluster:
			return false, errors.New("the two clusters are not a primary and its standby; see 'tappet standby status' and 'tappet standby start'")
		case from.Role == placement.Standby && to.Leads() && to.Era == from.Era:
			return switched, second.awaitOpen(ctx)
		case to.Role != placement.Standby || from.Role == placement.Fenced || to.Promotion != "":
			return false, errors.New("one of the sites has been promoted; use 'tappet standby rejoin' first")
		case from.Role == placement.Standby && from.Era < to.Era:
			return false, errors.New("the sites are changing places the other way; try again in a few seconds")
		case from.Role == placement.Primary && tries >= switchTriesMax:
			return false, errors.New("the standby did not get the last writes in time, so the switch was called off, and the primary serves again; see 'tappet standby status'")
		case from.Role == placement.Primary:
			if !dropsArchive {
				if err := first.awaitArchived(ctx); err != nil {
					return false, err
				}
			}
			if err := beginSwitch(ctx, first, second); err != nil {
				return false, err
			}
		}
		switched = true
		if err := first.await(ctx, func() (string, bool, error) { return "", first.Site.Role != placement.Yielding, nil }); err != nil {
			return false, err
		}
		if first.Site.Role != placement.Standby {
			continue
		}
		if err := second.await(ctx, func() (string, bool, error) {
			return "the primary has yielded, and the standby has yet to hear of it", second.Site.Era >= first.Site.Era, nil
		}); err != nil {
			return false, fmt.Errorf("%w; neither site serves until the standby opens, and if that is lost, run 'tappet standby promote' on the old primary", err)
		}
	}
}

// awaitArchived returns once the site's archive is close behind, if it has one. Its history ends with a switch, and the nodes drop what they hold for it.
func (s *Site) awaitArchived(ctx context.Context) error {
	began := time.Now()
	return s.await(ctx, func() (string, bool, error) {
		var a *archiving.Overview
		err := s.insist(ctx, func(addr string) error {
			o, err := s.Admin.Overview(ctx, addr)
			a = o.Archive
			return err
		})
		switch {
		case err != nil, a == nil, !a.Through.IsZero() && a.Behind < archivedWithin:
			return "", true, err
		case time.Since(began) < patience/4, time.Since(began) < 2*patience && a.Trouble == "":
			return "waiting for the primary's archive to catch up", false, nil
		}
		return "", false, fmt.Errorf("the primary's archive is behind, and would never get the rest after a switch. %v "+
			"Try again once it has caught up, or give --accept-archive-gap%s", a, unchanged)
	})
}

// beginSwitch stops the primary only if the standby is close behind.
func beginSwitch(ctx context.Context, first, second *Site) error {
	began, turn := time.Now(), first.Site.Turn
	if err := second.await(ctx, func() (string, bool, error) {
		s := second.Status
		switch {
		case second.Site.Role != placement.Standby, s != nil && s.Heard && s.Whole && s.Behind < caughtUp:
			return "", true, nil
		case time.Since(began) < patience/2:
			return "waiting for the standby to catch up", false, nil
		case s == nil:
			return "", false, errors.New("the standby does not say how far it is" + unchanged)
		}
		return "", false, fmt.Errorf("the standby is not close enough for a switch: %v%s", s.Progress, unchanged)
	}); err != nil {
		return err
	}
	return first.order(ctx, func() (placement.Site, error) {
		if first.Site.Turn != turn { // This order has arrived already, or another has.
			return first.Site, nil
		}
		return standby.Yielding(first.Site), nil
	})
}

// Promote has a standby serve in place of a primary that is lost, and returns once it does. The operator may have said that the primary is stopped.
func Promote(ctx context.Context, s *Site, isStopped bool) (placement.Takeover, error) {
	if s.Site.Role != placement.Primary || s.Site.Takeover.At == 0 {
		if err := beginPromotion(ctx, s, isStopped); err != nil {
			return placement.Takeover{}, fmt.Errorf("%w%s", err, unchanged)
		}
	}
	err := s.await(ctx, func() (string, bool, error) {
		if s.Site.Role == placement.Standby && s.Site.Promotion != "" {
			return fmt.Sprintf("waiting until the primary must have stopped by itself, which takes up to %v", s.Shape.Lag), false, nil
		} else if !s.Site.Leads() {
			return "", false, errors.New("the standby was not promoted; see 'tappet standby status', and try again")
		}
		return "", true, nil
	})
	if err == nil {
		err = s.awaitOpen(ctx)
	}
	return s.Site.Takeover, err
}

func beginPromotion(ctx context.Context, s *Site, isStopped bool) error {
	why := placement.OnTimeout
	if isStopped {
		why = placement.OnWord
	}
	if _, err := standby.Promoted(s.Site, why); err != nil || s.Site.Promotion != "" {
		return err
	}
	g, err := s.greet(ctx, s.Site.Other, s.Site.Addrs)
	if err != nil {
		return err
	} else if g.Other != nil {
		return errors.New("the primary can be reached, and both sites would sell the same seats; use 'tappet standby switch', or first stop every node of the primary")
	}
	switch status, err := s.Report(ctx); {
	case err != nil:
		return err
	case status.Heard && !status.Whole:
		return errors.New("the standby has yet to get a whole copy of the primary's data, so it cannot be promoted")
	case !isStopped && s.Shape.Lag == 0:
		return errors.New("the primary cannot be reached, but if it is only cut off, it goes on selling the same seats; " +
			"make sure that all of its nodes are stopped, and then add --primary-is-stopped")
	}
	turn := s.Site.Turn
	return s.order(ctx, func() (placement.Site, error) {
		if s.Site.Turn != turn {
			return s.Site, nil
		}
		return standby.Promoted(s.Site, why)
	})
}
