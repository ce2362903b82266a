package sim

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A stage is a simulation that follows a script: one group, led by n1, and one
// key. Every invariant is watched throughout, and a scenario ends as a random
// run does: healed, converged and checked. So a script need only set the trap.
type stage struct {
	*simulation
	n1, n2, n3, n4, n5 *machine
}

var (
	five   = settings{nodes: 5, groups: 1, logBytes: 64 << 10, hop: ms, sync: ms, drift: 0.001, scripted: true}
	three  = with(five, func(s *settings) { s.nodes = 3 })
	one    = with(five, func(s *settings) { s.nodes = 1 })
	leased = with(five, func(s *settings) { s.leases = 1 })
	// A cramped log makes snapshots, and sends one to any follower that lags.
	cramped = with(three, func(s *settings) { s.logBytes = 256 })

	theKey = []string{key(0, "note")}
)

func with(s settings, change func(*settings)) settings {
	change(&s)
	return s
}

// seeded returns the same settings with a seed of their own.
func (s settings) seeded(seed uint64) settings {
	s.seed = seed
	return s
}

func scenario(t *testing.T, set settings, script func(c stage)) {
	t.Helper()
	seed := cmp.Or(set.seed, *first)
	s := newSimulation(newDice(seed), set, audience())
	err := s.play(func() {
		plan := &placement.Map{Cluster: "sim", Version: 1, Groups: []placement.Group{{Leader: 1, Epoch: 1}}}
		for id := 1; id <= set.nodes; id++ {
			_ = plan.Add(node(id))
			plan.Groups[0].Members = append(plan.Groups[0].Members, placement.NodeID(id))
		}
		plan.Groups = slices.Repeat(plan.Groups, set.groups)
		s.found(plan)
		s.wait(sec)
		n := append(slices.Clone(s.machines), nil, nil, nil, nil)
		script(stage{s, n[0], n[1], n[2], n[3], n[4]})
		s.every(200*ms, func() { each(func(m *machine) { m.tell(s.plan) }, s.machines...) })
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	if err != nil {
		t.Fatalf("with seed %d, %v", seed, err)
	}
}

// scenarios plays a script with its seed, and those that follow it.
func scenarios(t *testing.T, seeds uint64, set settings, script func(c stage)) {
	t.Helper()
	for i := range seeds {
		scenario(t, set.seeded(cmp.Or(set.seed, *first)+i), script)
	}
}

func (c stage) expect(holds bool, format string, args ...any) {
	if !holds {
		c.violated(format+"\n%s", append(args, c.describe())...)
	}
}

// await fails with "the script is stuck", which no planted bug may count as being caught.
func (c stage) await(what string, holds func() bool) {
	c.expect(c.within(10*sec, 100*µs, holds), "the script is stuck, waiting for %s", what)
}

// begin sends a call once, and does not wait.
func (c stage) begin(m *machine, op history.Op) *call {
	call := c.newCall(0, op, false)
	c.try(m, call)
	return call
}

func (c stage) end(call *call) *call {
	c.within(call.patience+sec, 100*µs, func() bool { return call.Outcome != 0 })
	return call
}

func setting(value string) history.Op {
	return history.Op{Kind: history.Set, Keys: theKey, Values: []string{value}}
}

var (
	reading  = history.Op{Kind: history.Get, Keys: theKey}
	counting = history.Op{Kind: history.Incr, Keys: []string{key(0, "counter")}, By: 1}
)

// do requires an answer, and leaves it to the checker whether it is the right one.
func (c stage) do(m *machine, op history.Op) *call {
	call := c.end(c.begin(m, op))
	c.expect(call.Answered(), "%v did not serve %v", m, call)
	return call
}

func (c stage) set(m *machine, value string) { c.do(m, setting(value)) }

func (c stage) refuses(m *machine, op history.Op) {
	call := c.end(c.begin(m, op))
	c.expect(!call.Answered() && call.answer != 0, "%v should have refused %v", m, call)
}

// keepReading has clients read from the machine every 10 ms for a while.
func (c stage) keepReading(m *machine, length time.Duration) {
	for at := time.Duration(0); at < length; at += 10 * ms {
		c.after(at, func() { c.begin(m, reading) })
	}
}

func (c stage) status(m *machine) group.Status { return m.replica(0).Status() }

// elected returns the one of the machines that serves, which must be within 5 s.
func (c stage) elected(among ...*machine) (leader *machine) {
	c.expect(c.within(5*sec, ms, func() bool {
		leader, _ = c.leader(0)
		return slices.Contains(among, leader)
	}), "none of %v serves after 5 s", among)
	return leader
}

// leaderless gives the machines time to elect a leader, which they must not.
func (c stage) leaderless(machines ...*machine) {
	c.wait(8 * sec)
	for _, m := range machines {
		c.refuses(m, reading)
	}
}

func (c stage) awaitVoting(m *machine) {
	c.await(m.String()+" to vote again", func() bool { return c.status(m).Voting })
}

func (c stage) asksToBeVouchedFor(m *machine) {
	c.expect(strings.Contains(c.status(m).Waiting, "tappet node vouch"), "%v does not say what would end its wait", m)
}

// startAndVouch is what a cluster's only node needs after a reboot.
func (c stage) startAndVouch(m *machine) {
	m.start()
	m.process.vouch(m.process.engine.Vouch)
}

// forceVouch is the only word that a replica may take later, once it has saved a snapshot.
func (p *process) forceVouch() {
	p.vouch(func() {
		p.forced = true
		p.engine.ForceVouch()
	})
}

// rollBackUnseen restores the machine's backup and reboots it, so that no witness is left.
func (c stage) rollBackUnseen(m *machine) {
	m.rollBack()
	m.reboot()
	m.start()
}

// move gives every machine a map that wants the group on the given ones, led by the first.
func (c stage) move(members ...*machine) {
	next := c.plan.Next()
	next.Groups[0] = placement.Group{Leader: members[0].id, Epoch: next.Version}
	for _, m := range members {
		next.Groups[0].Members = append(next.Groups[0].Members, m.id)
	}
	slices.Sort(next.Groups[0].Members)
	for _, m := range c.machines {
		next.Groups[0].Former = append(next.Groups[0].Former, m.id)
	}
	c.publish(next)
	for _, m := range c.machines {
		m.tell(next)
	}
}

// spare starts a machine that the map has no use for yet.
func (c stage) spare() *machine {
	next := c.plan.Next()
	_ = next.Add(node(len(c.machines) + 1))
	c.publish(next)
	m := c.addMachine()
	m.start()
	return m
}

// preferLeader stands in for the operator's, which needs a controller.
func (c stage) preferLeader(m *machine) {
	next := c.plan.Next()
	next.Groups[0].Leader = m.id
	c.publish(next)
}

// tell hands the machine a map, which it keeps if that is its newest.
func (m *machine) tell(plan *placement.Map) {
	if p := m.process; p != nil && plan.Version > m.plan.Version {
		m.plan = plan
		p.input(func() { p.engine.SetMap(plan) })
	}
}

// hold keeps back the frames that match any of the patterns, in place of earlier patterns, until release.
func (c stage) hold(patterns ...pattern) { c.withheld = patterns }

// take returns a way to deliver the frames held so far, as often as wanted. Release then leaves them out.
func (c stage) take() (deliver func()) {
	held := c.held
	c.held = nil
	return func() {
		for _, deliver := range held {
			deliver()
		}
	}
}

// awaitMessage returns once a match has been sent.
func (c stage) awaitMessage(p pattern) {
	seen := false
	c.onNext(p, func(*consensus.Message) { seen = true })
	c.await("a message", func() bool { return seen })
}
