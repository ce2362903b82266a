package rescue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

const (
	surveyEvery     = 200 * time.Millisecond
	mapPatience     = 30 * time.Second
	copyPatience    = 30 * time.Minute // A large group takes minutes to save, and then to copy.
	refoundedAtOnce = 3                // A source holds a second copy of each.
	// termsSkipped is far more than the elections that lost nodes could have held unseen, so the new history outranks all of theirs (F3).
	termsSkipped = 1 << 16
	// termsPerLoss is a multiple of what command.RankedCopy keeps of a term, so skipping them does not reorder a handoff's copies.
	termsPerLoss = 1 << 20
)

// Run carries the plan out, and returns once the groups serve. If it fails, a new plan goes on from there.
func (p *Plan) Run(ctx context.Context) error {
	err := p.refound(ctx)
	if err == nil && len(p.refilled) > 0 {
		p.backup.Learn(p.survey.newest.Cluster, p.ledgers())
		err = p.backup.Into(ctx, p.admin, p.addr, p.table, p.refilled, p.filled)
	}
	if err != nil {
		return fmt.Errorf("the recovery is unfinished: %w; keep the lost nodes off, and run this command again", err)
	}
	return p.errStranded()
}

// AwaitsRestore reports whether the cluster stays closed after the plan has been carried out, until its restore is run again.
func (p *Plan) AwaitsRestore() bool {
	for g, in := range p.survey.inventories {
		if in != nil && p.restore.eraOf(in) == during && p.survey.commits(placement.GroupID(g)) {
			return true
		}
	}
	return p.restore.unfinished
}

func (p *Plan) refound(ctx context.Context) error {
	if p.loss.IsEmpty() {
		return nil
	}
	if wait := p.survey.tokensAhead(); wait > 0 {
		if p.admin.Progress != nil {
			p.admin.Progress(fmt.Sprintf("waiting %s, so that no write across groups can run twice", wait.Round(time.Second)))
		}
		if !pause.For(ctx, wait) {
			return ctx.Err()
		}
	}
	s, err := p.fence(ctx)
	if err != nil {
		return err
	}
	patient := p.admin
	patient.Timeout = copyPatience
	encoded := s.newest.Encode()
	var calls errgroup.Group
	calls.SetLimit(refoundedAtOnce)
	for _, g := range p.loss.Groups {
		calls.Go(func() error {
			if _, hasMajority := consensus.Missed(s.survivors(g)); hasMajority { // another run has got here first
				return nil
			}
			if err := p.checkSameSlots(ctx, s, g); err != nil {
				return err
			}
			term := s.termAfter(max(p.survey.heard.Groups[g].Term, s.source(g).Replica.Term))
			order := refounding{rules: ourRules, Refounding: consensus.Refound(g, s.newest.Groups[g], s.survivors(g), term), Fitting: p.fitting(g), Map: encoded, Now: s.now()}
			order.Addressee = cluster.Addressee{Cluster: s.newest.Cluster, Node: order.Source.Node()}
			return patient.Call(ctx, s.addrOf(order.Node), "refound", order, nil)
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	_, err = p.await(ctx, copyPatience, func(s *survey) error {
		stopped := slices.DeleteFunc(slices.Clone(p.loss.Groups), s.commits)
		for _, g := range stopped {
			if _, hasMajority := consensus.Missed(s.survivors(g)); !hasMajority {
				return final{fmt.Errorf("group %d has lost more nodes, or has changed by itself", g)}
			}
		}
		if len(stopped) > 0 {
			return fmt.Errorf("%d of %d groups have yet to be copied to a majority", len(stopped), len(p.loss.Groups))
		}
		return nil
	})
	return err
}

// termAfter returns a term above all of a group's earlier ones, given the highest that is known (F3). Gossip forgets terms when every node restarts.
// But the map keeps its list of lost nodes, which grows before a group is founded yet again.
func (s *survey) termAfter(known uint64) uint64 {
	term := known + termsSkipped
	return max(term, uint64(len(s.newest.Lost))*termsPerLoss+term%termsPerLoss)
}

// tokensAhead returns how long it is until no token that the lost nodes may have run is dated in the future, where F8 would miss it.
// That matters only if another group may still have its part of the write.
func (s *survey) tokensAhead() time.Duration {
	if !slices.ContainsFunc(s.inventories, func(in *kv.Inventory) bool { return in != nil && in.Crossed }) {
		return 0
	}
	return kv.RetryWindowMillis*time.Millisecond - time.Since(s.silentSince)
}

func (p *Plan) fitting(g placement.GroupID) kv.Fitting {
	f := kv.Fitting{Slots: p.table, Settled: p.settled}
	if slices.Contains(p.refilled, g) {
		f.Backup, f.Kept = p.backup.ID(), p.kept[g]
		f.Outcomes = p.backup.Awaited(p.survey.newest.Cluster, g, p.ledgers())
	} else if slices.Contains(p.reclosed, g) {
		f.Backup = p.restore.backup
	} else {
		f.Record = p.restore.recordFor(p.survey.inventories[g])
	}
	return f
}

// ledgers returns what the logs that go on have of the writes that were under way in the backups (F13).
func (p *Plan) ledgers() backup.Ledgers {
	ledgers := backup.Ledgers{}
	for i, in := range p.survey.inventories {
		if g := placement.GroupID(i); in != nil && in.Ledger != nil && (p.kept[g] != nil || !slices.Contains(p.loss.Groups, g)) {
			ledgers[g] = in.Ledger
		}
	}
	return ledgers
}

// checkSameSlots makes sure that the plan still fits a group's newest log. A leader that has lost its majority may add entries, and then give them up.
func (p *Plan) checkSameSlots(ctx context.Context, now *survey, g placement.GroupID) error {
	if now.source(g).Replica.End == p.survey.source(g).Replica.End {
		return nil
	}
	was := p.survey.inventories[g]
	is, err := now.askInventory(ctx, p.admin, g)
	if err != nil || was == is || was != nil && is != nil && slices.Equal(was.Tenures, is.Tenures) && was.Restoration.Closed == is.Restoration.Closed {
		return err
	}
	return fmt.Errorf("the survivors of group %d have changed", g)
}

// fence is F2. It returns a survey in which every node has the new map, and the groups' new members have replicas.
func (p *Plan) fence(ctx context.Context) (*survey, error) {
	before := p.survey
	var informed placement.NodeID
	for _, n := range slices.Backward(before.heard.Nodes) {
		if before.versions[n.ID] == before.newest.Version {
			informed = n.ID
		}
	}
	var version uint64
	p.loss.At = before.now()
	if err := p.admin.Call(ctx, before.addrOf(informed), "abandon", abandonment{ourRules, before.newest.Cluster, p.loss}, &version); err != nil {
		return nil, err
	}
	return p.await(ctx, mapPatience, func(s *survey) error {
		for node, saved := range s.versions {
			if saved < version {
				return fmt.Errorf("%s has yet to save the new map", s.newest.Node(node).Name)
			}
		}
		for _, n := range s.newest.Present() {
			if wasUp := before.isUp(n.ID) || before.newest.Node(n.ID) == nil; wasUp && !s.isUp(n.ID) {
				return fmt.Errorf("%s is not up", n.Name)
			}
		}
		for _, g := range p.loss.Groups {
			for _, node := range s.newest.Groups[g].Members {
				if s.isUp(node) && !slices.ContainsFunc(s.replicas[g], func(r group.Survivor) bool { return r.Replica.ID.Node() == node }) {
					return fmt.Errorf("%s has no replica of group %d yet", s.newest.Node(node).Name, g)
				}
			}
		}
		return nil
	})
}

// A final error is one for which it is no use waiting.
type final struct{ error }

// await takes surveys until one is ready.
func (p *Plan) await(ctx context.Context, patience time.Duration, ready func(*survey) error) (*survey, error) {
	var said string
	for start := time.Now(); ; {
		s, err := takeSurvey(ctx, p.admin, p.addr)
		if err == nil {
			err = ready(s)
		}
		if err == nil || errors.As(err, new(final)) || time.Since(start) > patience || !pause.For(ctx, surveyEvery) {
			return s, err
		}
		if err.Error() != said && time.Since(start) > time.Second && p.admin.Progress != nil {
			said = err.Error()
			p.admin.Progress(said)
		}
	}
}
