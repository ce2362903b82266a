package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/format"
)

// This build reads a directory whose level it no longer speaks, but its first write there shuts the earlier release out.
// The operator may have meant to restart one node at a time, and would then want to go back. So such a node writes nothing until
// the rest of its cluster has this build too. Only the way back depends on this, since the peer port keeps the builds apart.

const (
	musterEvery = 250 * time.Millisecond
	// absenteesWithin is how long a majority waits for the other nodes, which may be dead for good.
	absenteesWithin = 30 * time.Second
)

// A muster collects the nodes that are known to wait with this build. They tell each other, as their addresses may have changed.
type muster struct {
	mu      sync.Mutex
	waiting map[placement.NodeID]bool
	over    bool // Some node has gone on already.

	objection error     // about the latest peer that was found to serve at the old level
	calmSince time.Time // since when a majority has waited, with no such peer in reach
}

// hear takes in the nodes that a peer knows to be waiting.
func (u *muster) hear(waiting []placement.NodeID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range waiting {
		u.waiting[id] = true
	}
}

func (u *muster) list() []placement.NodeID {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Keys(u.waiting))
}

// takeAnswer takes in what came of calling a peer.
func (u *muster) takeAnswer(addr string, a answer, err error) {
	u.hear(a.Waiting)
	u.mu.Lock()
	defer u.mu.Unlock()
	switch ours := err == nil || a.Tip != (tip{}); {
	case ours && a.Levels.Newest < format.Spoken.Oldest:
		u.objection = fmt.Errorf("the node at %s runs release 1.0 or an earlier one, beside which this release cannot serve. "+
			"Either start this node with its old build again, and upgrade to release 1.1.0 first; or restart every other node with this build too", addr)
	case ours && a.Levels.Oldest < format.Spoken.Oldest && strings.HasPrefix(a.Error, errOtherBuild.Error()):
		u.objection = fmt.Errorf("the node at %s is still at format level %d, at which this release cannot serve. "+
			"Either start this node with release 1.1.0 again, and run 'tappet upgrade finish' first; or restart every other node with this build too", addr, a.Levels.Oldest)
	case err == nil && len(a.Waiting) == 0 || errors.Is(err, errLost):
		u.over = true
	}
}

// obstacle ends a round of calls. It returns nil if the node may go on, and otherwise what it waits for.
func (u *muster) obstacle(in *placement.Map, now time.Time) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	var absent []string
	nodes := slices.DeleteFunc(in.Present(), func(n placement.Node) bool { return in.IsLost(n.ID) })
	for _, n := range nodes {
		if !u.waiting[n.ID] {
			absent = append(absent, n.Name)
		}
	}
	objection := u.objection
	if u.objection = nil; objection != nil || 2*len(absent) >= len(nodes) || u.calmSince.IsZero() {
		u.calmSince = now
	}
	switch {
	case u.over:
		return nil
	case objection != nil:
		return objection
	case len(absent) == 0 || now.Sub(u.calmSince) >= absenteesWithin:
		return nil
	}
	const namesMax = 10
	return fmt.Errorf("it was last at a format level below %d, and waits until these nodes have been started with this build too: %s",
		format.Spoken.Oldest, strings.Join(absent[:min(len(absent), namesMax)], ", "))
}

// awaitMuster returns once the node may write to its directory, and has marked that as one of this release.
func (m *Member) awaitMuster(ctx context.Context, seeds []string) error {
	u := m.muster.Load()
	if u == nil {
		return nil
	}
	tell := rate.Sometimes{Interval: 5 * time.Second}
	for {
		m.callPeers(ctx, m.peersToCall(seeds), u.takeAnswer)
		obstacle := u.obstacle(m.admission.Map, time.Now())
		if obstacle == nil {
			if obstacle = writeRecord(m.config.FS, m.config.Dir, m.admission.Self, m.admission.Map); obstacle == nil {
				break
			} else if !wal.IsShortage(obstacle) {
				return obstacle
			}
		}
		m.waitFor("the node has changed nothing in its directory: %w", obstacle)
		tell.Do(func() {
			m.config.Log.Error("cannot serve yet, and has changed nothing in the directory", "reason", obstacle)
		})
		if !pause.For(ctx, musterEvery) {
			return ctx.Err()
		}
	}
	m.config.Log.Info("raised the directory's format level, so no release before 1.1.0 can open it", "level", m.admission.Map.Level)
	m.muster.Store(nil)
	return nil
}

// waiting returns the nodes that are known to wait with this one, or nil if it does not wait.
func (m *Member) waiting() []placement.NodeID {
	if u := m.muster.Load(); u != nil {
		return u.list()
	}
	return nil
}
