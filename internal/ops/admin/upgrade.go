package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/format"
)

// FinishUpgrade raises the cluster's format level to the newest that its nodes speak, once they all speak it.
func (a Admin) FinishUpgrade(ctx context.Context, addr string) (from, to format.Level, _ error) {
	s, err := a.Status(ctx, addr)
	if err != nil {
		return 0, 0, err
	}
	if err := s.checkUpgraded(); err != nil {
		return 0, 0, fmt.Errorf("the cluster stays at format level %d:\n%w", s.Level, err)
	}
	err = a.Call(ctx, addr, "upgrade", cluster.Upgrade{Cluster: s.Cluster, Level: s.newestLevel()}, &to)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, savingMax)
		defer cancel()
		err = each(len(s.Nodes), func(i int) error { return a.awaitSaved(ctx, s.Cluster, s.Nodes[i], to) })
	}
	return s.Level, to, err
}

// savingMax is how long a node gets to hear of a new level and save it.
const savingMax = 20 * time.Second

// awaitSaved waits until the level is in the node's directory, which is all that keeps an earlier release out of it.
func (a Admin) awaitSaved(ctx context.Context, clusterID string, n NodeStatus, level format.Level) error {
	for {
		if o, err := a.Overview(ctx, n.Client); err == nil && o.Cluster == clusterID && o.Level >= level && !o.Unsaved {
			return nil
		}
		if !pause.For(ctx, pollEvery) {
			return fmt.Errorf("the cluster is at format level %d, but %s is not known to have saved that; "+
				"start no earlier release, see to that node, and run this command again", level, n.Name)
		}
	}
}

// newestLevel is the newest that any node is known to speak.
func (s *Status) newestLevel() format.Level {
	newest := s.Level
	for _, n := range s.Nodes {
		newest = max(newest, n.Levels.Newest)
	}
	return newest
}

// checkUpgraded has an error for each node that is not known to speak the newest level.
func (s *Status) checkUpgraded() error {
	var behind []error
	newest := s.newestLevel()
	for _, n := range s.Nodes {
		if n.Error != "" {
			behind = append(behind, fmt.Errorf("%s could not be asked for its release; start it, or remove it (%s)", n.Name, n.Error))
		} else if !n.Levels.Has(newest) {
			behind = append(behind, fmt.Errorf("%s runs %s, which speaks only %v; upgrade it", n.Name, n.Release, n.Levels))
		}
	}
	return errors.Join(behind...)
}

// upgradeNote is a line for people, or nothing if no upgrade is under way.
func (s *Status) upgradeNote() string {
	switch newest := s.newestLevel(); {
	case newest == s.Level:
		return ""
	case slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return !n.Levels.Has(newest) }):
		return "An upgrade is under way: only some nodes are known to run the new release.\n"
	}
	return "Every node runs the new release, and can still go back. Run 'tappet upgrade finish' to use its format.\n"
}
