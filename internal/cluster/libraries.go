package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/libraries"
)

// This file finishes a change to the libraries of functions whose sender has stopped (L8 of spec/functions.md).
// A node has no login, so its steps travel as those of a handoff do.

const (
	// Calls must be seen waiting twice, so far apart. A sender that lives has usually finished by then.
	catalogCheckEvery = 250 * time.Millisecond
	catalogStepTries  = 4
)

var errNoHolding = errors.New("a group has not answered")

func (m *Member) finishCatalogChanges(ctx context.Context) {
	for waited := false; pause.Until(ctx, pause.Beat(catalogCheckEvery)); {
		waits := slices.ContainsFunc(m.store.Status().Groups, func(g group.Status) bool { return g.AwaitsCatalog })
		if waits && waited {
			if err := libraries.Finish(catalogCourier{m, ctx}); err != nil {
				m.config.Log.Debug("calls of functions wait for a change that cannot yet be finished", "reason", err)
			}
			waits = false
		}
		waited = waits
	}
}

// A catalogCourier is libraries.Groups for a node.
type catalogCourier struct {
	*Member
	ctx context.Context
}

func (c catalogCourier) Ranges() (all []placement.SlotRange, _ error) {
	table := c.View().Slots
	for first := uint16(0); first < placement.Slots; first = all[len(all)-1].Last + 1 {
		all = append(all, placement.SlotRange{First: first, Last: table.RangeOf(first).Last})
	}
	return all, nil
}

func (c catalogCourier) Ask(step libraries.Step) (libraries.Holding, error) {
	carrier := &courier{Member: c.Member, ctx: c.ctx}
	defer carrier.line.HangUp()
	sent := sentStep{Catalog: &step}
	sent.To = c.View().Slots.GroupOf(step.First)
	for range catalogStepTries {
		answer := carrier.send(sent)
		if answer.Holding != nil {
			return *answer.Holding, nil
		}
		carrier.failed(answer)
	}
	return libraries.Holding{}, errNoHolding
}

func (m *Member) takeCatalogStep(ctx context.Context, to placement.GroupID, step libraries.Step) stepAnswer {
	req := &group.Request{Group: to, Batch: step.Batch()}
	if step.Name != command.ShowCatalog && step.Name != command.OfferCatalog || m.submit(ctx, req) != nil {
		return stepAnswer{}
	}
	if req.Outcome != group.Done || req.Reply.Err != command.OK || req.Reply.First().Kind == reply.Error {
		return stepAnswer{Leader: req.Leader}
	}
	return stepAnswer{Holding: new(step.HoldingIn(&req.Reply.Values))}
}
