package sim

import (
	"math/rand/v2"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// crew stands for the threads on which a busy node runs its groups side by side.
type crew struct {
	gathered []*group.Request // These are the clients' requests of this turn.
	locked   bool
	shuffler *rand.Rand // It is apart from the run's dice, so that sharing out a turn changes no fault.
}

func (p *process) submit(req *group.Request) {
	if p.sim.sideBySide {
		p.gathered = append(p.gathered, req)
	} else {
		p.engine.Submit(req)
	}
}

// submitGathered adds a request for a group that does not exist, since the engine shares a turn out only if it has several groups.
func (p *process) submitGathered() {
	if requests := p.gathered; len(requests) > 0 {
		p.gathered = nil
		stray := &group.Request{Group: ^placement.GroupID(0), Batch: command.New("get", "stray"), Caller: answered(func() {})}
		p.engine.Submit(append([]*group.Request{stray}, requests...)...)
	}
}

// Parallel runs the tasks one after another, in an order that the seed decides.
func (p *process) Parallel(n int, task func(int)) {
	if p.shuffler == nil {
		p.shuffler = rand.New(rand.NewPCG(p.sim.seed, uint64(p.sim.now)))
	}
	if n > 1 {
		p.mark("ran groups side by side")
	}
	for _, i := range p.shuffler.Perm(n) {
		task(i)
	}
}

func (p *process) Lock() {
	if p.locked {
		p.sim.violated("%v waits for a lock that it holds", p)
	}
	p.locked = true
}

func (p *process) Unlock() { p.locked = false }
