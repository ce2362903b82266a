package sim

import (
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
)

// Some runs have two simulations, as a pair of sites. This file stands in for the agent of package sites. Its standby.Node is the
// shipped one, and each of that one's threads is a coroutine.

// A site is what a simulation has if it is one of a pair.
type site struct {
	other     *simulation
	far       *farLink
	tailBytes int64
	agents    map[*process]*agent
}

// A farLink joins the sites.
type farLink struct {
	delay time.Duration
	cut   bool
	// These are the shares of messages that are lost, and that come again much later.
	loss, repeats float64
}

// addrs returns those that a machine advertises. Only a pair of sites needs any.
func (m *machine) addrs() placement.Addrs {
	if m.sim.site == nil {
		return placement.Addrs{}
	}
	return placement.Addrs{Peer: m.name}
}

type agent struct {
	p       *process
	node    *standby.Node
	status  standby.Status
	running *thread
}

type thread struct {
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
}

func (p *process) startAgent() {
	a := &agent{p: p}
	a.node, p.sim.site.agents[p] = standby.NewNode(a), a
	a.Go(a.node.Run)
}

func (a *agent) View() *placement.View    { return a.p.view }
func (a *agent) Now() time.Duration       { return a.p.Now() }
func (a *agent) Time() int64              { return a.p.clock.read(a.p.sim.now).Wall }
func (a *agent) TailBytes() int64         { return a.p.sim.site.tailBytes }
func (a *agent) Publish(s standby.Status) { a.status = s }

func (a *agent) Go(work func()) {
	t := new(thread)
	resume, stop := iter.Pull(func(suspend func(struct{}) bool) {
		t.suspend = suspend
		work()
	})
	t.resume, a.p.sim.atEnd = resume, append(a.p.sim.atEnd, func() { a.running = t; stop() })
	a.wake(t)
}

func (a *agent) wake(t *thread) {
	a.p.unpaused(0, func() {
		a.running = t
		t.resume()
	})
}

// await starts some work, and waits until that is done. It reports false if the run is over.
func (a *agent) await(work func(done func())) bool {
	t, waiting := a.running, true
	if a.p.sim.ended {
		return false
	}
	work(func() {
		if waiting {
			waiting = false
			a.wake(t)
		}
	})
	return t.suspend(struct{}{})
}

func (a *agent) Sleep(d time.Duration) bool {
	return a.await(func(done func()) { a.p.sim.after(time.Duration(float64(d)/a.p.clock.rate), done) })
}

func (a *agent) Visit(visit func(*engine.Engine)) bool {
	return a.await(func(done func()) { a.p.input(func() { visit(a.p.engine); done() }) })
}

func (a *agent) Submit(requests ...*group.Request) bool {
	return len(requests) == 0 || a.await(func(done func()) {
		left := len(requests)
		for _, req := range requests {
			req.Caller = answered(func() {
				if left--; left == 0 {
					done()
				}
			})
		}
		a.p.input(func() { a.p.engine.Submit(requests...) })
	})
}

var errNoAnswer = errors.New("no answer")

func (a *agent) Change(c controller.Change) (m *placement.Map, err error) {
	s, p := a.p.sim, a.p
	err = errNoAnswer
	a.await(func(done func()) {
		s.after(3*sec, done)
		s.carry(p.machine, s.machine(p.view.Leaders[placement.Meta]), func(leader *process) {
			u := leader.controller.Request(c)
			leader.update(u, func() { s.carry(leader.machine, p.machine, func(*process) { m, err = u.Map, u.Err; done() }) })
		})
	})
	return m, err
}

func (a *agent) Issue() placement.Mark {
	issue := a.p.controller.Cut(marks.Progress{})
	if issue == nil {
		return 0
	}
	for req := issue.Next(); req != nil && a.Submit(req); req = issue.Next() {
	}
	return issue.Cut.Mark
}

func (a *agent) Call(calls ...*standby.Call) {
	left, over := len(calls), false
	for _, c := range calls {
		c.Err = errNoAnswer
	}
	if left > 0 {
		a.await(func(done func()) {
			a.p.sim.after(calls[0].Patience, done)
			for _, c := range calls {
				a.send(c, func(answer standby.Answer, err error) {
					if !over && errors.Is(c.Err, errNoAnswer) {
						if c.Answer, c.Err, left = answer, err, left-1; left == 0 {
							done()
						}
					}
				})
			}
		})
	}
	over = true
}

// send passes the question and the answer through JSON, as the wire does.
func (a *agent) send(c *standby.Call, answered func(standby.Answer, error)) {
	s := a.p.sim
	if c.Cluster != s.plan.Cluster {
		s = s.site.other
	}
	i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == c.Addr })
	if i < 0 || s.machines[i].process == nil && !s.site.far.cut {
		a.p.sim.after(ms, func() { answered(standby.Answer{}, errors.New("connection refused")) })
		return
	}
	to, question := s.machines[i], throughJSON(c.Question)
	convey(a.p.machine, to, func(q *process) {
		receiver := s.site.agents[q]
		receiver.Go(func() {
			made := receiver.node.Answer(new(throughJSON(question)))
			answer := throughJSON(made)
			answer.Data = made.Data
			convey(to, a.p.machine, func(*process) { answered(answer, nil) })
		})
	})
}

func throughJSON[T any](v T) (copied T) {
	text, err := json.Marshal(v)
	if err == nil {
		err = json.Unmarshal(text, &copied)
	}
	if err != nil {
		panic(err)
	}
	return copied
}

// convey is carry for machines of either site.
func convey(from, to *machine, arrive func(*process)) {
	s, far := to.sim, to.sim.site.far
	switch {
	case from.sim == s:
		s.carry(from, to, arrive)
	case !far.cut && !s.chance(far.loss):
		s.after(s.about(far.delay), func() { s.arrive(to, arrive) })
		if s.chance(far.repeats) {
			s.after(s.upTo(5*sec), func() { s.arrive(to, arrive) })
		}
	}
}
