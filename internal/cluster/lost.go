package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is a member's part in F2 of spec/recover.md: it fences the nodes that an operator has given up, and ends if it is one of them.

// versionsSkipped is far more than the versions of the map that a lost group 0 could have made without any survivor hearing of them.
const versionsSkipped = 1000

var errLost = errors.New("the caller was given up by 'tappet recover'")

// Abandon enters a loss in the map, and returns a version that has it.
func (m *Member) Abandon(ctx context.Context, cluster string, loss placement.Loss) (version uint64, _ error) {
	if !slices.Contains(loss.Groups, placement.Meta) {
		changed, err := m.insist(ctx, cluster, controller.Change{Loss: &loss})
		if err != nil {
			return 0, err
		}
		return changed.Version, nil
	}
	if err := m.CheckAddressee(Addressee{Cluster: cluster}); err != nil {
		return 0, err
	}
	for start := time.Now(); ; { // A node that has just started has yet to hear who is up.
		version, err := m.abandonAlone(loss)
		if err == nil || time.Since(start) > refusalGrace || !pause.For(ctx, insistEvery) {
			return version, err
		}
	}
}

// abandonAlone makes the map without group 0.
func (m *Member) abandonAlone(loss placement.Loss) (version uint64, _ error) {
	v := m.lookout()
	if v.leads[placement.Meta].Commits {
		return 0, errors.New("group 0 commits again")
	}
	next := v.Map.Next()
	next.Version += versionsSkipped
	if err := next.Abandon(loss, v.View); err != nil {
		return 0, err
	}
	m.gossip.Offer(next)
	return next.Version, nil
}

// A history is as much of a caller's map as shows whether a recovery has overruled it.
type history struct {
	Version   uint64 `json:"version"`
	Groups    int    `json:"groups"`
	Lost      int    `json:"lost"`
	Recovered int64  `json:"recovered,omitempty"`
}

func historyOf(m *placement.Map) history {
	return history{m.Version, len(m.Groups), len(m.Lost), m.Recovered}
}

// leftBehind reports whether a recovery that the map records has ended the caller's part in the cluster. That is so if it was given up.
// It is also so if its map is from before the recovery, and has nodes or groups that the survivors never heard of: their numbers are used again.
// If each side has been recovered without the other, the later recovery stands.
func leftBehind(ours *placement.Map, h *hello) bool {
	if h.History.Recovered > ours.Recovered {
		return false
	}
	namesake := tip{h.From, h.FromNonce}.contradicts(ours)
	if ours.IsLost(h.From) && !namesake {
		return true
	}
	earlier := h.History.Recovered < ours.Recovered || h.History.Version < ours.Version && h.History.Lost < len(ours.Lost)
	return h.History.Version != 0 && earlier && (namesake || h.Tip.contradicts(ours) || ours.Node(h.Tip.Node) == nil || h.History.Groups > len(ours.Groups))
}

// endIfLost waits to be told that this node was given up. It ends the node at once, before it can be
// part of a majority with other lost ones, and notes that in the record, for a start at which no peer answers.
func (m *Member) endIfLost(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-m.overruled: // A clone could have written that, so it is not noted.
		return Removed{err}
	case <-m.lost:
	}
	fenced := *m.View().Map
	fenced.Lost = append(slices.Clone(fenced.Lost), m.admission.Self)
	if err := writeRecord(m.config.FS, m.config.Dir, m.admission.Self, &fenced); err != nil {
		m.config.Log.Error("cannot note that this node was given up", "reason", err)
	}
	return m.errGivenUp()
}

func (m *Member) errGivenUp() error {
	return Removed{fmt.Errorf("%s was given up by 'tappet recover', and its data is no longer the cluster's; "+
		"to use this machine again, delete %s, but first copy it if you want to look for lost writes", m.config.Name, m.config.Dir)}
}

// Steady returns for how long this node has seen no other go down or come up. One that is down has been silent for at least that long.
func (m *Member) Steady() time.Duration {
	return time.Since(m.opened) - time.Duration(m.peersChanged.Load())
}

func (m *Member) notePeers(before, now *placement.View) {
	if !slices.EqualFunc(before.Peers, now.Peers, func(a, b placement.Presence) bool { return a.Down == b.Down }) {
		m.peersChanged.Store(int64(time.Since(m.opened)))
	}
}

const (
	applicantsMax = 64
	applicantTime = 3 * time.Second // One that waits asks again twice a second.
)

// applicants are the empty directories that have lately asked this node for a place, and have not got one.
type applicants struct {
	mu    sync.Mutex
	asked map[placement.Node]time.Time
}

func (a *applicants) note(c controller.Change) {
	if c.Join == nil || c.Join.ID != 0 || len(a.list()) >= applicantsMax {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.asked == nil {
		a.asked = map[placement.Node]time.Time{}
	}
	a.asked[*c.Join] = time.Now()
}

func (a *applicants) list() []placement.Node {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.asked, func(_ placement.Node, at time.Time) bool { return time.Since(at) > applicantTime })
	return slices.Collect(maps.Keys(a.asked))
}

// Applicants returns the nodes that are waiting for group 0 to let them in.
func (m *Member) Applicants() []placement.Node { return m.applicants.list() }
