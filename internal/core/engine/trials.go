package engine

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/pace"
)

// Tasks give a group one thread at most, which a rush on one key can fill. But scripts that write nothing need no order,
// so those of one group can be tried on all the threads at once. See spec/trials.md.

const (
	// trialsMin is a crowd. Fewer scripts in a turn run in the usual way.
	trialsMin = 4
	// The trials are dealt out in so many parts, each of which stops once it has had its share of the turn.
	trialParts = 8
)

type trials struct {
	requests []*group.Request
	parts    [trialParts]struct {
		runner command.Runner
		wasted time.Duration
	}
}

// tryScripts takes requests that are about to be submitted, with their estimate, and returns that of the work which is left.
func (e *Engine) tryScripts(requests []*group.Request, estimate pace.Estimate) pace.Estimate {
	if estimate.Scripts == 0 {
		return estimate
	}
	t := &e.trials
	defer func() { t.requests = slices.Delete(t.requests, 0, len(t.requests)) }()
	for _, req := range requests {
		if g := e.Group(req.Group); g != nil && g.PlanTrial(req) && pace.SeemsQuick(req) {
			t.requests = append(t.requests, req)
		}
	}
	if len(t.requests) < trialsMin {
		return estimate
	}
	if e.ParallelWorkMin > 0 && pace.Weigh(t.requests).Scripts >= e.ParallelWorkMin {
		e.World.Parallel(trialParts, e.tryPart)
	} else {
		for i := range trialParts {
			e.tryPart(i)
		}
	}
	for i := range t.parts {
		e.pacer.Overran(t.parts[i].wasted)
	}
	return pace.Weigh(requests)
}

// tryPart may run on any thread.
func (e *Engine) tryPart(i int) {
	all, part := e.trials.requests, &e.trials.parts[i]
	part.runner.WriteAt(e.Map.Level)
	part.wasted = 0
	var took time.Duration
	for _, req := range all[len(all)*i/trialParts : len(all)*(i+1)/trialParts] {
		part.wasted += e.Group(req.Group).Try(req, &part.runner)
		if took += req.Took; took+part.wasted >= pace.TurnTime/trialParts {
			return
		}
	}
}
