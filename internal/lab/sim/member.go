package sim

import (
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/cluster/view"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A member stands in for package cluster and for gossip's sockets. The board,
// the view and the controller are the shipped ones. News crosses the same links
// as frames do, and may be seconds later still.
type member struct {
	board      *news.Board
	watcher    *view.Watcher
	controller *controller.Controller

	news        *news.News // nil once out of date
	view        *placement.View
	linked      []placement.NodeID
	linkedUntil [machinesMax + 1]time.Duration
	told        [machinesMax + 1]*news.News
	savingMap   bool
	moving      []placement.Handoff // those for which it runs a mover
}

const (
	linkSilenceMax = 3500 * ms
	knockEvery     = 500 * ms
)

func (p *process) enterCluster() {
	// A new life's first guess at its sequence number is by the wall clock, which may be wrong.
	p.board = news.NewBoard(p.id, p.addrs(), p.plan, uint64(p.clock.read(p.sim.now).Wall))
	p.view = placement.NewView(p.plan, p.id)
	p.watcher, p.controller = view.NewWatcher(p.view), controller.New(p)
	p.unpaused(p.sim.upTo(view.LookEvery), p.look)
	p.steer()
}

// unpaused has something happen later, if the process lives and once it runs.
func (p *process) unpaused(d time.Duration, do func()) {
	p.sim.after(d, func() {
		switch {
		case !p.alive():
		case p.paused != nil:
			p.unpaused(view.LookEvery, do)
		default:
			do()
		}
	})
}

func (p *process) News() *news.News {
	if p.news == nil {
		p.news = p.board.News(p.linked)
	}
	return p.news
}

func (p *process) View() *placement.View { return p.view }
func (p *process) Now() time.Duration    { return p.clock.read(p.sim.now).Monotonic }

// knowsOf reports whether there is a process, and its view has the group.
func (p *process) knowsOf(g placement.GroupID) bool {
	return p != nil && p.view != nil && int(g) < len(p.view.Leaders)
}

func (p *process) Offer(m *placement.Map) {
	p.sim.auditMap(m)
	p.hear(&news.News{Map: m})
}

// hear takes the reports in any order, as each is about its own node.
func (p *process) hear(heard *news.News) {
	if p.board.Adopt(heard.Map) {
		p.news = nil
	}
	for _, r := range heard.Reports {
		if p.board.Offered(r.Node, r.Seq) {
			p.board.Pin(r)
			p.news = nil
		}
	}
}

func (p *process) look() {
	p.findLinks()
	p.board.Memory.Limit = p.sim.claimedLimits[p.id]
	var claims []news.Claim
	p.view, claims = p.watcher.Look(p.News(), p.engine.Status().Groups, p.Now())
	if !p.board.Said(p.linked, claims) {
		p.board.Say(p.linked, claims)
		p.news = nil
	}
	p.gossip()
	p.followMap()
	p.startMovers()
	p.unpaused(view.LookEvery, p.look)
}

func (p *process) findLinks() {
	s := p.sim
	var linked []placement.NodeID
	for _, m := range s.machines {
		runs := m.process != nil && m.process.paused == nil && m != p.machine
		open := !s.link(m, p.machine).cut && !s.link(p.machine, m).cut
		if runs && open && !m.shunned && !p.shunned {
			p.linkedUntil[m.id] = s.now + linkSilenceMax
		}
		if s.now < p.linkedUntil[m.id] {
			linked = append(linked, m.id)
		} else {
			p.told[m.id] = nil
		}
	}
	if setOf(linked) != setOf(p.linked) {
		p.linked, p.news = linked, nil
	}
}

// gossip tells each linked node what is new. Now and then it repeats itself, for that may have been lost.
func (p *process) gossip() {
	s, heard := p.sim, p.News()
	for _, id := range p.linked {
		to := s.machine(id)
		if p.shunned || to.shunned || p.told[id] == heard && !s.chance(0.1) {
			continue
		}
		p.told[id] = heard
		s.after(s.upTo(s.gossipDelayMax), func() { s.carry(p.machine, to, func(q *process) { q.hear(heard) }) })
	}
}

// followMap hands the engine a map only once it is on disk.
func (p *process) followMap() {
	latest := p.view.Map
	if latest == p.plan || p.savingMap {
		return
	}
	p.savingMap = true
	save := func() error {
		if p.fs.full {
			return syscall.ENOSPC
		}
		p.plan = latest
		return nil
	}
	p.onDisk(p.sim.about(2*p.syncTime), "saving the map", save, func(err error) {
		if p.removed() {
			p.unpaused(2*sec, p.leave)
			return
		}
		p.savingMap = false
		if err == nil {
			p.input(func() { p.engine.SetMap(latest) })
		}
	})
}

// showMap stands in for a read of the map from group 0, which a script does not keep there.
func (p *process) showMap() {
	p.unpaused(500*ms, func() {
		if leader, _ := p.sim.leader(0); p.engine.AwaitsMap() && leader != nil && !p.sim.link(leader, p.machine).cut {
			p.input(func() { p.engine.MapShown(p.sim.plan.Version) })
		} else {
			p.showMap()
		}
	})
}

// removed reports whether the machine has been told that it was.
func (m *machine) removed() bool { return m.plan.Node(m.id).State == placement.Removed }

func (p *process) steer() {
	p.unpaused(p.controller.Rest(), func() {
		began, u := p.sim.now, p.controller.Round()
		if u == nil {
			p.steer()
			return
		}
		p.update(u, func() {
			if u.Err == nil && !u.Changed {
				p.sim.contentSince = began
			}
			p.steer()
		})
	})
}

// update sees one through. It is harsher than a real node, which runs only one at a time.
func (p *process) update(u *controller.Update, ended func()) {
	req := u.Next()
	if req == nil {
		ended()
		return
	}
	req.Caller = answered(func() { p.input(func() { p.update(u, ended) }) })
	p.input(func() {
		if req.Writes() {
			p.sim.expectWrite(req, &call{Op: mapWrite(&req.Batch), attempts: 1})
		}
		p.engine.Submit(req)
	})
}

type answered func()

func (a answered) Answered(*group.Request) { a() }

// knock has a machine with no map ask the others, until one has a place for it.
func (m *machine) knock() {
	s := m.sim
	m.knocking = true
	s.carry(m, oneOf(s.dice, s.allBut()...), func(seed *process) {
		if offered := seed.view.Map; m.knocking && offered.Node(m.id) != nil && offered.Node(m.id).State != placement.Removed {
			m.plan, m.knocking = offered, false
			m.start()
		}
	})
	s.after(s.upTo(knockEvery/2), func() {
		if m.knocking && !m.gone {
			m.knock()
		}
	})
}
