package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
)

// A sitePair is two simulations with one clock. Its load is sales, each of which counts itself and writes two keys of different slots,
// in one transaction with a token. Their slots keep moving between groups, which are founded and merged away.
type sitePair struct {
	*simulation      // This one keeps the time, whichever is the primary.
	primary, standby *simulation
	far              farLink

	sales   []*siteSale
	retires bool // A group that has been merged away goes at once.
	paired  bool // The second site has stopped being a cluster of its own.
	selling bool
}

type siteSale struct {
	keys    [2]string
	token   kv.Token
	count   int64 // This is the counter's reply, once the sale has been acknowledged.
	settled bool  // Its client has given up, or has its answer.
	lost    bool
}

var siteTags = append([]int{1, 2}, roamingTags...)

func playSites(t *testing.T, seed uint64, script func(*sitePair)) map[string]int {
	d := newDice(seed)
	set := settings{nodes: oneOf(d, 3, 3, 5), groups: 3, leases: oneOf(d, 0.0, 1), logBytes: oneOf[int64](d, 4<<10, 64<<10), hop: ms, sync: oneOf(d, ms, 5*ms), drift: 0.001}
	a, b := newSimulation(d, set, audience()), newSimulation(d, set, audience())
	p := &sitePair{simulation: a, primary: a, standby: b, far: farLink{delay: oneOf(d, 5*ms, 40*ms), repeats: 0.02}, retires: d.chance(0.5)}
	tailBytes := oneOf[int64](d, 1<<10, 1<<20, 1<<20)
	if err := a.play(func() {
		defer b.endCoroutines()
		for i, s := range []*simulation{a, b} {
			s.site, s.mergesFrom = &site{other: []*simulation{b, a}[i], far: &p.far, tailBytes: tailBytes, agents: map[*process]*agent{}}, s.groups
			plan := s.spreadGroups()
			plan.Cluster, plan.Settings.MergeAfter = fmt.Sprint("site", i), sec
			for i, n := range plan.Nodes {
				plan.Nodes[i].Peer = n.Name
			}
			s.found(plan)
		}
		a.wait(max(0, b.now-a.now))
		a.every(ms, func() { b.wait(a.now - b.now) })
		p.begin()
		script(p)
		p.auditSales(nil)
		clear(a.leaks.states) // A process that is killed never ends its bases.
	}); err != nil {
		t.Errorf("with seed %d, %v", seed, err)
	}
	for mark, n := range b.marks {
		a.marks[mark] += n
	}
	return a.marks
}

func (p *sitePair) begin() {
	p.selling = true
	p.every(40*ms, p.sell)
	p.every(5*ms, p.auditServing)
	p.every(200*ms, func() {
		if s := p.primary; p.selling && len(s.plan.Handoffs) == 0 {
			s.edit(func(next *placement.Map) {
				if next.Site.Open() && len(next.Handoffs) == 0 {
					if s.orderHandoffs(next); !p.retires {
						next.Settings.MergeAfter = time.Hour
					}
				}
			})
		}
	})
	p.every(200*ms, func() { p.primary.review(); p.standby.review(); p.releaseCatalogs() })
	p.wait(sec)
	p.pair(false)
	p.paired = true
}

// releaseCatalogs stands in for L8 of spec/functions.md. A promotion leaves them in doubt, and handoffs wait for that.
func (p *sitePair) releaseCatalogs() {
	s := p.primary
	for _, r := range s.plan.Slots.Ranges() {
		if leader, _ := s.leader(int(r.Group)); leader != nil && command.IsStaged(leader.replica(int(r.Group)).State().Catalog()) {
			offer := command.New(command.OfferCatalog, strconv.Itoa(int(r.First)), command.Released(leader.replica(int(r.Group)).State().Catalog()))
			offer.Slot = r.First
			to := leader.process
			to.input(func() { to.engine.Submit(&group.Request{Group: r.Group, Batch: offer, Caller: answered(func() {})}) })
		}
	}
}

func speakerOf(s *simulation) standby.Speaker { return standby.SpeakerOf(placement.NewView(s.plan, 0)) }

// order asks again and again, until the site has had another turn.
func (p *sitePair) order(s *simulation, next func(standby.Speaker) (placement.Site, error)) {
	was := s.plan.Site
	p.await("an order", 300*ms, func() bool {
		s.edit(func(m *placement.Map) {
			v := placement.NewView(m, 0)
			if to, err := next(standby.SpeakerOf(v)); err != nil && m.Site.Turn == was.Turn {
				p.violated("an order is refused: %v", err)
			} else if m.Site.Turn == was.Turn {
				_ = m.ChangeSite(placement.SiteChange{From: m.Site, To: to}, v) // It has no reason to refuse.
			}
		})
		p.wait(20 * ms)
		return s.plan.Site.Turn != was.Turn
	})
}

func (p *sitePair) await(what string, step time.Duration, holds func() bool) {
	if !p.within(time.Minute, step, holds) {
		p.violated("the sites are stuck, waiting for %s: %+v\n%+v\n%+v", what, p.primary.plan.Handoffs, p.statusOf(p.primary), p.statusOf(p.standby))
	}
}

func (p *sitePair) pair(erases bool) {
	if p.primary.plan.Site.Other == "" {
		p.order(p.primary, func(own standby.Speaker) (placement.Site, error) { return standby.Paired(own, speakerOf(p.standby)) })
	}
	p.order(p.standby, func(own standby.Speaker) (placement.Site, error) {
		return standby.Following(own, speakerOf(p.primary), erases)
	})
	p.awaitCaughtUp()
}

func (p *sitePair) statusOf(s *simulation) standby.Status {
	if leader, _ := s.leader(0); leader != nil {
		return s.site.agents[leader.process].status
	}
	return standby.Status{}
}

func (p *sitePair) awaitCaughtUp() {
	p.await("the standby to catch up", 20*ms, func() bool {
		s := p.statusOf(p.standby)
		if s.Whole && s.Seeding > 0 {
			p.marks["base sent to a whole standby"]++
		}
		return s.Site.Turn == p.standby.plan.Site.Turn && s.Whole && s.Behind < sec
	})
}

// ask sends a batch to the node that seems to lead its group, at either site, until the function is content with an answer.
func (p *sitePair) ask(batch command.Batch, content func(*group.Request) bool) {
	s := p.primary
	if p.paired && p.chance(0.3) {
		s = p.standby
	}
	ended := false
	again := func(after time.Duration) {
		if !ended {
			ended = true
			p.after(after, func() { p.ask(batch, content) })
		}
	}
	p.after(2*sec, func() { again(0) })
	via := oneOf(p.dice, s.machines...).process
	if via == nil {
		again(50 * ms)
		return
	}
	req := &group.Request{Group: via.view.Slots.GroupOf(batch.Slot), Batch: batch.Copy()}
	req.Caller = answered(func() {
		if !ended && !p.chance(0.05) && content(req) {
			ended = true
		}
		again(50 * ms)
	})
	s.arrive(s.machine(via.view.Leaders[req.Group]), func(to *process) { to.input(func() { to.engine.Submit(req) }) })
}

var siteCounter = key(roamingTags[0], "sales")

func (p *sitePair) sell() {
	if !p.selling || len(slices.DeleteFunc(slices.Clone(p.sales), func(s *siteSale) bool { return s.settled })) >= 4 {
		return
	}
	sale, name := new(siteSale), strconv.Itoa(len(p.sales))
	sale.keys = [2]string{key(oneOf(p.dice, siteTags...), "out"+name), key(oneOf(p.dice, siteTags...), "back"+name)}
	binary.BigEndian.PutUint64(sale.token[:], uint64(epoch+p.now.Milliseconds())<<16|0x7000)
	binary.BigEndian.PutUint64(sale.token[8:], 1<<63|uint64(len(p.sales)))
	p.sales = append(p.sales, sale)
	batch := command.NewTransaction(command.New("incr", siteCounter), command.New("set", sale.keys[0], "sold"), command.New("set", sale.keys[1], "sold"))
	batch.Token = sale.token
	p.ask(batch, func(req *group.Request) bool {
		if sale.settled = req.Outcome == group.Done; sale.settled && req.Reply.Err == command.OK {
			items := req.Reply.Cursor()
			items.Next()
			sale.count = items.Next().Int
			p.marks["sale acknowledged"]++
		}
		return sale.settled
	})
}

// auditServing goes by each leader that has the whole of its group's log.
func (p *sitePair) auditServing() {
	serves := func(s *simulation) bool {
		return slices.ContainsFunc(s.plan.Slots.Ranges(), func(r placement.SlotRange) bool {
			leader, status := s.leader(int(r.Group))
			return leader != nil && !status.Closed && status.Applied == s.ledgers[r.Group].top && leader.process.engine.ServesUntil() > leader.process.Now()
		})
	}
	if p.paired && serves(p.primary) && serves(p.standby) {
		p.violated("both sites serve: %+v and %+v", p.primary.plan.Site, p.standby.plan.Site)
	}
}

// auditSales requires that each sale is whole or absent, that the counter has counted each once, and that those which were acknowledged
// are there or in the list. It stops the load meanwhile.
func (p *sitePair) auditSales(listed func(key string) bool) {
	p.selling = false
	defer func() { p.selling = true }()
	p.await("the last sales", 50*ms, func() bool { return !slices.ContainsFunc(p.sales, func(s *siteSale) bool { return !s.settled }) })
	p.await("the last handoffs", 50*ms, func() bool { return len(p.primary.plan.Handoffs) == 0 })
	values, unread := map[string]string{}, 0
	read := func(key string) {
		unread++
		p.ask(command.New("get", key), func(req *group.Request) bool {
			if req.Outcome == group.Done {
				values[key], unread = string(req.Reply.First().Bytes), unread-1
			}
			return req.Outcome == group.Done
		})
	}
	read(siteCounter)
	for _, sale := range p.sales {
		read(sale.keys[0])
		read(sale.keys[1])
	}
	p.await("every key to be read", 50*ms, func() bool { return unread == 0 })
	kept, counts := 0, map[int64]bool{}
	for i, sale := range p.sales {
		switch out, back := values[sale.keys[0]] != "", values[sale.keys[1]] != ""; {
		case out != back:
			p.violated("half of sale %d is there", i)
		case out && sale.count != 0 && counts[sale.count]:
			p.violated("two sales were given the count %d", sale.count)
		case out:
			kept, counts[sale.count] = kept+1, true
		case sale.count == 0 || sale.lost:
		case listed == nil || !listed(sale.keys[0]) || !listed(sale.keys[1]):
			p.violated("an acknowledged sale is gone: %d, %v", i, sale.keys)
		default:
			sale.lost = true
			p.marks["lost sale listed"]++
		}
	}
	if values[siteCounter] != strconv.Itoa(kept) {
		p.violated("the counter is at %s, after %d sales", values[siteCounter], kept)
	}
}

// harass does one thing, and undoes it a little later.
func (p *sitePair) harass() {
	s := oneOf(p.dice, p.primary, p.standby)
	m := oneOf(p.dice, s.machines...)
	if leader, _ := s.leader(0); leader != nil && p.chance(0.5) {
		m = leader
	}
	undo := func() {}
	switch p.rand.IntN(6) {
	case 0, 1:
		m.kill()
		undo = m.start
	case 2:
		m.pause()
		undo = m.resume
	case 3:
		s.split(m)
		undo = s.reconnect
	case 4:
		p.far.cut, undo = true, func() { p.far.cut = false }
	case 5:
		p.far.loss, undo = 0.2, func() { p.far.loss = 0 }
	}
	p.wait(p.upTo(oneOf(p.dice, 500*ms, 5*sec)))
	undo()
}

// switchOver tries until the primary does not call it off. A fault strikes at any moment of each try.
func (p *sitePair) switchOver() {
	for era := p.primary.plan.Site.Era; p.primary.plan.Site.Era == era; {
		p.awaitCaughtUp()
		p.order(p.primary, func(own standby.Speaker) (placement.Site, error) { return standby.Yielding(own.Site), nil })
		p.wait(p.upTo(300 * ms))
		p.harass()
		p.await("the end of a switch", 20*ms, func() bool { return p.primary.plan.Site.Role != placement.Yielding })
		if p.primary.plan.Site.Role == placement.Primary {
			p.marks["switch called off"]++
		}
	}
	p.await("the standby to open", 20*ms, func() bool { return p.standby.plan.Site.Role == placement.Primary })
	p.primary, p.standby = p.standby, p.primary
	p.marks["switched"]++
}

func (p *sitePair) setLag() {
	p.await("standby-lag", 300*ms, func() bool {
		p.primary.edit(func(next *placement.Map) { next.Settings.StandbyLag = 3 * sec })
		return p.standby.plan.Settings.StandbyLag > 0
	})
}

// promote loses the primary at any moment, even in a switch. With standby-lag that is only cut off.
// It reports false if the old primary has retired a group since the cut, and so may not be able to follow.
func (p *sitePair) promote() (paired bool) {
	old, why := p.primary, oneOf(p.dice, placement.OnWord, placement.OnWord, placement.OnTimeout)
	if why == placement.OnTimeout {
		p.setLag()
	}
	if p.harass(); p.chance(0.2) {
		p.order(old, func(own standby.Speaker) (placement.Site, error) { return standby.Yielding(own.Site), nil })
	}
	p.wait(p.upTo(400 * ms))
	if p.far.cut = true; why == placement.OnWord {
		each((*machine).kill, old.machines...)
	}
	p.await("the promotion", 200*ms, func() bool {
		p.standby.edit(func(next *placement.Map) { next.Site, _ = standby.Promoted(next.Site, why) }) // It is refused if the switch has ended.
		return p.standby.plan.Site.Role == placement.Primary
	})
	p.primary, p.standby = p.standby, p.primary
	p.wait(sec)
	p.far.cut = false
	each((*machine).start, old.machines...)
	if takeover := p.primary.plan.Site.Takeover; takeover.At != 0 {
		p.marks["promoted"]++
		p.auditSales(p.lostKeys(takeover))
		if old.plan.Shape().CanFollow(p.primary.plan.Shape()) != nil || takeover.Retired < old.plan.Shape().Retired() {
			return false
		}
		p.pair(true)
	}
	return true
}

func remnantOn(m *machine, id int) *standby.Remnant {
	return standby.RemnantOf(&m.plan.Site, m.replica(id), 0)
}

// lostKeys returns whether the old primary lists a key. If its list is incomplete, any key may be lost.
func (p *sitePair) lostKeys(takeover placement.Takeover) func(string) bool {
	old, keys, complete := p.standby, map[string]bool{}, true
	for id := 1; id < len(old.plan.Groups); id++ {
		p.await("the fence", 50*ms, func() bool {
			leader, _ := old.leader(id)
			return old.plan.Site.Role == placement.Fenced && (!old.plan.Lives(placement.GroupID(id)) || leader != nil && remnantOn(leader, id) != nil)
		})
		reaches := !old.plan.Lives(placement.GroupID(id))
		for _, m := range old.machines {
			if r := remnantOn(m, id); r != nil && !reaches {
				loss := standby.Loss{Cut: takeover.Cut}
				loss.Add(*r)
				for _, e := range loss.Changes() {
					keys[string(e.Key)] = true
				}
				reaches = loss.Complete()
			}
		}
		complete = complete && reaches
	}
	if complete = complete && takeover.Retired == old.plan.Shape().Retired(); !complete {
		p.marks["list incomplete"]++
	}
	return func(key string) bool { return keys[key] || !complete }
}

// playSiteSeeds plays a share of the flag -seeds, and fails unless all of those things have happened.
func playSiteSeeds(t *testing.T, script func(*sitePair), mustHappen ...string) {
	t.Parallel()
	marks := map[string]int{}
	for seed := range max(1, *seeds/125) {
		for mark, n := range playSites(t, *first+seed, script) {
			marks[mark] += n
		}
	}
	for _, mark := range mustHappen {
		if t.Log(marks[mark], mark); marks[mark] == 0 {
			t.Error("that tests too little")
		}
	}
}

func TestSitesSwitchWithNoLoss(t *testing.T) {
	playSiteSeeds(t, func(p *sitePair) {
		for range 4 {
			p.harass()
			p.switchOver()
		}
	}, "switched", "switch called off", "sale acknowledged", "slots handed over", "group retired", "base sent to a whole standby")
}

func TestSitesAccountForEverySaleAfterAPromotion(t *testing.T) {
	playSiteSeeds(t, func(p *sitePair) {
		for range 3 {
			if !p.promote() {
				return
			}
		}
		p.switchOver()
	}, "promoted", "lost sale listed", "list incomplete", "sale acknowledged", "slots handed over")
}

// awaitSameShape follows the end of the load.
func (p *sitePair) awaitSameShape() {
	p.wait(sec) // A handoff may have just been ordered.
	p.await("the standby to have every group", 50*ms, func() bool {
		return len(p.primary.plan.Handoffs) == 0 && p.standby.plan.Shape().Follows(p.primary.plan.Shape())
	})
}

// inAgent returns once the work is done.
func (p *sitePair) inAgent(m *machine, work func(*standby.Node)) {
	a, done := m.sim.site.agents[m.process], false
	a.Go(func() { work(a.node); done = true })
	p.await("an agent", ms, func() bool { return done })
}

// B2084. A node that was paused may find markings in its sockets long after their cuts.
func TestSitesRenewNoPermitByLateMarkings(t *testing.T) {
	t.Parallel()
	playSites(t, 1, func(p *sitePair) {
		p.setLag()
		p.far.cut = true
		p.wait(5 * sec)
		n := p.primary.machines[0]
		for mark := placement.Mark(1 << 60); mark < 1<<60+2; mark++ {
			late := &standby.Marking{CutRequest: standby.CutRequest{Confirmed: mark - 1}, Mark: mark, Lag: 3 * sec, Final: true}
			p.inAgent(n, func(node *standby.Node) { node.Answer(&standby.Question{Marking: late}) })
		}
		if n.process.engine.ServesUntil() > n.process.Now() {
			p.violated("%v serves again", n)
		}
		p.far.cut = false
		n.kill() // It must forget those marks.
		n.start()
	})
}

// B2085
func TestSitesListNothingFromAReplicaThatLags(t *testing.T) {
	t.Parallel()
	playSites(t, 1, func(p *sitePair) {
		lagging := p.standby.machines[0]
		p.selling = false  // The primary's tail may be too short for the load, and the switch would then be called off.
		p.awaitSameShape() // A mirror can be founded only while all of its nodes are up (B3380).
		p.standby.split(lagging)
		p.wait(linkSilenceMax + 2*sec)
		p.order(p.primary, func(own standby.Speaker) (placement.Site, error) { return standby.Yielding(own.Site), nil })
		p.await("the standby to open", 20*ms, func() bool { return p.standby.plan.Site.Role == placement.Primary })
		p.primary, p.standby = p.standby, p.primary
		fenced := placement.Site{Role: placement.Fenced, Turn: p.primary.plan.Site.Turn + 1}
		if r := standby.RemnantOf(&fenced, lagging.replica(1), 0); r != nil {
			p.violated("a replica that has missed the opening would list its log in mode %d", r.Mode)
		}
		p.primary.reconnect()
	})
}
