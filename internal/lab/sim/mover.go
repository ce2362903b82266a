package sim

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/handoff"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A courier stands in for that of package cluster. The mover is the shipped one. It
// runs as a coroutine, which is resumed when the step that it waits for has ended.
type courier struct {
	*process
	route   handoff.Route
	unheard bool // by the node that the last step was meant for
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
}

const stepTimeout, stepPause = 2500 * ms, 50 * ms

// startMovers is called with each view.
func (p *process) startMovers() {
	for _, h := range p.view.Map.Handoffs {
		if !p.view.HasDuty(h) || slices.Contains(p.moving, h) {
			continue
		}
		p.moving = append(p.moving, h)
		c := &courier{process: p}
		resume, stop := iter.Pull(func(suspend func(struct{}) bool) {
			c.suspend = suspend
			c.move(h)
		})
		c.resume, p.sim.atEnd = resume, append(p.sim.atEnd, stop)
		resume()
	}
}

// move uses parts so small that the few keys here take many.
func (c *courier) move(h placement.Handoff) {
	mover := handoff.Mover{Host: c, Handoff: h, PartBytes: oneOf(c.sim.dice, 2<<10, 8<<10, handoff.PartBytes)}
	if c.sim.flooded {
		mover.PartBytes = floodedPartBytes
	}
	for v := c.view; v.HasDuty(h) && c.await(stepPause, func(func()) {}); v = c.view {
		mover.Era = v.Map.Site.Era
		err := mover.Run()
		if c.sim.ended {
			return
		}
		c.sim.note("%v moved %+v: %v", c, h, err)
		if err != nil {
			c.sim.marks["handoff begun again"]++
		}
	}
	c.moving = slices.DeleteFunc(c.moving, func(other placement.Handoff) bool { return other == h })
}

// await starts some work, and waits until that is done or the time is up. It reports false if the run is over.
func (c *courier) await(limit time.Duration, work func(done func())) bool {
	waiting := true
	done := func() {
		if waiting {
			waiting = false
			c.unpaused(0, func() { c.resume() })
		}
	}
	if !c.sim.ended {
		c.sim.after(limit, done)
		work(done)
	}
	return c.suspend(struct{}{})
}

func (c *courier) Random() uint64 { return c.sim.rand.Uint64() }

// Allowance sets no limit, since a scenario chooses the size of its parts.
func (c *courier) Allowance() int { return math.MaxInt }

func (c *courier) AskGiver(step command.Step) (answer handoff.Answer) {
	c.await(time.Hour, func(done func()) {
		c.takeStep(step.Group, step, func(req *group.Request) { answer = handoff.AnswerTo(req); done() })
	})
	if step.Name == command.Survey && answer.Shipment != nil && answer.Given {
		c.sim.marks["handoff resumed after its Give"]++
	} else if step.Name == command.Pace {
		c.sim.marks["writes braked"]++
	} else if step.Name == command.Drop && answer.Verdict == command.Agreed {
		c.sim.marks["slots handed over"]++
		c.mayRepeat(step.Group, step)
	}
	return answer
}

func (c *courier) AskTaker(step command.Step) handoff.Answer {
	s, known := c.sim, c.view.Leaders[step.To]
	leader, first := c.route.Next(c.view, step.To)
	to, via := s.machine(leader), s.machine(first)
	step.Data = bytes.Clone(step.Data)
	var answer *group.Request
	waiting, unheard, plan := true, false, c.view.Map
	bringsMap := c.unheard && plan.Level.StepsCarryMaps()
	c.await(stepTimeout, func(done func()) {
		arrive := func(p *process) {
			if bringsMap {
				p.Offer(plan)
			}
			informed := p.view.HasHeardOf(step.Handoff)
			p.takeStep(step.To, step, func(req *group.Request) {
				s.carryAlong(to, via, c.machine, func(*process) { answer, unheard = req, !informed; done() })
			})
		}
		s.carry(c.machine, via, func(p *process) {
			if first != leader {
				to = s.machine(handoff.Onward(p.engine.Status().Groups, step.To, leader))
			}
			if to == via {
				arrive(p)
			} else {
				s.carry(via, to, arrive)
			}
		})
		c.mayRepeat(step.To, step)
		var watchLeader func()
		watchLeader = func() {
			if c.view.Leaders[step.To] != known {
				done()
			} else if waiting && c.machine.process == c.process {
				s.after(stepPause, watchLeader)
			}
		}
		s.after(stepPause, watchLeader)
	})
	waiting, c.unheard = false, unheard
	s.replayParts(step)
	heard := cmp.Or(answer, new(group.Request))
	verdict := handoff.AnswerTo(heard).Verdict
	if verdict != 0 && via != to {
		s.marks["step went round"]++
	}
	if verdict == 0 && c.route.Failed(answer == nil, heard.Leader) {
		c.await(stepPause, func(func()) {})
	}
	return handoff.AnswerTo(heard)
}

// carryAlong goes directly if via is one of the ends.
func (s *simulation) carryAlong(from, via, to *machine, arrive func(*process)) {
	if via == from || via == to {
		s.carry(from, to, arrive)
	} else {
		s.carry(from, via, func(*process) { s.carry(via, to, arrive) })
	}
}

// mayRepeat sometimes delivers a step again much later, as a process might that was paused.
// The copy waits until a cut link is mended, or it would do the work of a mover that cannot get round.
func (c *courier) mayRepeat(g placement.GroupID, step command.Step) {
	s := c.sim
	var deliver func()
	deliver = func() {
		if leader, _ := s.leader(int(g)); leader != nil && s.link(c.machine, leader).cut {
			s.after(200*ms, deliver)
		} else {
			s.repeat(g, step)
		}
	}
	for s.chance(0.4) {
		s.after(s.upTo(oneOf(s.dice, 10*(s.hop+s.sync), 10*sec)), deliver)
	}
}

// replayParts has a first part of an earlier copy arrive at the worst moment, which is just after a new copy has begun.
func (s *simulation) replayParts(sent command.Step) {
	if sent.Name == command.Part && sent.N == 1 {
		s.firstParts = append(s.firstParts, sent)
	}
	for _, part := range s.firstParts {
		if sent.Name == command.Begin && part.To == sent.To && part.First == sent.First {
			s.repeat(part.To, part)
			return
		}
	}
}

func (s *simulation) repeat(g placement.GroupID, step command.Step) {
	if leader, _ := s.leader(int(g)); leader != nil {
		leader.process.takeStep(g, step, func(*group.Request) {})
	}
}

func (p *process) takeStep(g placement.GroupID, step command.Step, ended func(*group.Request)) {
	req := &group.Request{Group: g, Batch: step.Batch()}
	req.Caller = answered(func() { ended(req) })
	if !p.view.HasHeardOf(step.Handoff) {
		req.Answer(group.Busy, 0)
		return
	}
	p.input(func() { p.engine.Submit(req) })
}
