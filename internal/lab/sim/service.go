package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// The 5 s are judged all through a run, before anything is healed. If the same
// machines have been a quorum of a group for that long, all well and all in
// touch, then it must have served, whatever the other machines have been doing.

const (
	serviceLimit = 5 * sec
	surveyEvery  = 100 * ms

	// A quorum may be this slow in one way, or partly so in both. The shares add up, as the times of a failover do.
	syncMax      = 500 * ms
	roundTripMax = 400 * ms
	// A fault's syncs and hops vary by half unless it is steady, and they count by the longest. With this much of syncMax or
	// roundTripMax as typical, those are just over it. A quorum that is slower still gets twice the time.
	variation, promptShare = 1.5, 0.7
)

// A nodeSet has a bit for each node.
type nodeSet uint32

func setOf(nodes []placement.NodeID) (set nodeSet) {
	for _, id := range nodes {
		set |= 1 << id
	}
	return set
}

func (m *machine) bit() nodeSet { return 1 << m.id }
func (set nodeSet) size() int   { return bits.OnesCount32(uint32(set)) }

// A survey is the state of the cluster at one instant.
type survey struct {
	at      time.Duration
	inTouch [machinesMax + 1]nodeSet                        // of each machine that is well, itself included
	reaches [machinesMax + 1]nodeSet                        // of each that runs, however badly
	syncs   [machinesMax + 1]time.Duration                  // that a fault has slowed
	hops    [machinesMax + 1][machinesMax + 1]time.Duration // what a fault has added
	steady  bool                                            // those do not vary
	copying bool                                            // a snapshot is on its way
	moving  []bool                                          // by group
	needs   [][]need                                        // by group
	roamed  []placement.GroupID                             // see roamedGroups
}

// A need is one set of voters, and where those of them are that have their data.
type need struct {
	voters         int
	sole           bool // see soleIsOnItsOwn
	sound, suspect nodeSet
}

// metBy is docs/guarantees.md: a majority, or counting suspects 4 of 5, and all of 3 or 4. A cluster's only node needs just itself, until it loses its witness.
func (n need) metBy(set nodeSet) bool {
	counted := (set & (n.sound | n.suspect)).size()
	return 2*(set&n.sound).size() > n.voters || 2*(counted-1) > n.voters || n.sole && counted == 1
}

// soleIsOnItsOwn reports whether the cluster has one node, which has kept its witness since it last recovered.
// Whatever that node says of itself, it is owed no operator.
func (s *simulation) soleIsOnItsOwn() bool {
	return s.plan.Sole() && !s.machine(s.plan.Groups[0].Members[0]).suspect
}

// entitles reports whether the machines are all that the group should need.
func (v *survey) entitles(g int, set nodeSet) bool {
	for id, reached := range v.inTouch {
		if set&(1<<id) != 0 && set&^reached != 0 {
			return false
		}
	}
	// A slow quorum has no time for a snapshot, or for a second failover that a move or another machine causes.
	if v.slowness(set) > 0 && (v.copying || v.moving[g] || v.heardBy(set)&^set != 0) {
		return false
	}
	return !slices.ContainsFunc(v.needs[g], func(n need) bool { return !n.metBy(set) })
}

func (v *survey) heardBy(set nodeSet) (heard nodeSet) {
	for id, reached := range v.reaches {
		if reached&set != 0 {
			heard |= 1 << id
		}
	}
	return heard
}

// slowness adds up the shares of syncMax and roundTripMax that the machines' slowest disk and slowest link take at their worst.
func (v *survey) slowness(set nodeSet) float64 {
	var sync, hop time.Duration
	for from := range v.syncs {
		for to := range v.syncs {
			if set&(1<<from) != 0 && set&(1<<to) != 0 {
				sync, hop = max(sync, v.syncs[from]), max(hop, v.hops[from][to])
			}
		}
	}
	shares := float64(sync)/float64(syncMax) + float64(2*hop)/float64(roundTripMax)
	if v.steady {
		return shares
	}
	return shares * variation
}

func (m *machine) well() bool {
	p := m.process
	runs := p != nil && p.paused == nil && !p.draining && m.cpuWait == 0
	return runs && !m.diskHangs && !m.fs.full
}

func (l *link) sound() bool {
	return l.straggle == 0 && l.bytesPerSecond == 0 && !l.cut && l.loss == 0
}

func (s *simulation) survey() *survey {
	v := &survey{at: s.now, steady: s.steady, needs: make([][]need, s.groups)}
	if s.slotsServed != nil {
		v.roamed = s.roamedGroups()
	}
	well := slices.DeleteFunc(s.allBut(), func(m *machine) bool { return !m.well() || len(s.withheld) > 0 })
	for _, m := range well {
		if m.syncTime != s.sync {
			v.syncs[m.id] = m.syncTime
		}
		for _, other := range well {
			if m == other || s.link(m, other).sound() {
				v.inTouch[m.id] |= other.bit()
			}
			if m != other {
				v.hops[m.id][other.id] = s.link(m, other).delay
			}
		}
	}
	for _, m := range s.machines {
		if p := m.process; p != nil && p.paused == nil {
			v.copying = v.copying || p.transfers > 0
			for _, other := range s.machines {
				if !s.link(m, other).cut {
					v.reaches[m.id] |= other.bit()
				}
			}
		}
	}
	for g := range s.ledgers {
		for _, voters := range s.ledgers[g].voterSets() {
			n := need{voters: len(voters), sole: s.soleIsOnItsOwn()}
			for _, id := range voters {
				m := s.machine(id.Node())
				switch r := m.replica(g); {
				case r == nil || r.Replica().ID() != id:
				case r.Replica().Standing() == recovery.Sound:
					n.sound |= m.bit()
				case r.Replica().Standing() == recovery.Suspect:
					n.suspect |= m.bit()
				}
			}
			v.needs[g] = append(v.needs[g], n)
		}
		v.moving = append(v.moving, len(v.needs[g]) > 1 || len(s.plan.Groups[g].Former) > 0)
	}
	return v
}

func (s *simulation) startJudge() {
	var recent []*survey
	s.every(surveyEvery, func() {
		if s.lulled {
			recent = nil
			return
		}
		if recent = append(recent, s.survey()); s.now-recent[0].at > 2*serviceLimit {
			recent = recent[1:]
		}
		s.auditExcuses(recent, serviceLimit, promptShare*variation)
		s.auditExcuses(recent, 2*serviceLimit, variation)
	})
}

// servedAt is the time since which the group has answered both a read and a write.
func (l *ledger) servedAt() time.Duration { return min(l.readAt, l.wroteAt) }

// auditExcuses requires, of each group that has not served within the limit, that no set of machines was a quorum of it throughout.
func (s *simulation) auditExcuses(surveys []*survey, limit time.Duration, slownessMax float64) {
	n := int(limit/surveyEvery) + 1
	if len(surveys) < n {
		return
	}
	surveys = surveys[len(surveys)-n:]
	for g, l := range s.ledgers {
		if l.servedAt() >= surveys[0].at {
			continue
		}
		if set := s.quorumIn(g, slownessMax, surveys...); set != 0 {
			s.violated("a quorum did not serve within %v s: group %d had %v since %v\n%s", limit.Seconds(), g, s.machinesIn(set), surveys[0].at, s.describe())
		}
	}
	s.auditSlots(surveys, limit, slownessMax)
}

func (s *simulation) machinesIn(set nodeSet) []*machine {
	return slices.DeleteFunc(s.allBut(), func(m *machine) bool { return set&m.bit() == 0 })
}

// quorumIn returns machines that were a quorum of the group in each survey, and have run ever since; or none.
func (s *simulation) quorumIn(g int, slownessMax float64, surveys ...*survey) nodeSet {
	return s.quorumOfAll([]int{g}, slownessMax, surveys...)
}

func (s *simulation) quorumOfAll(groups []int, slownessMax float64, surveys ...*survey) nodeSet {
	var all nodeSet
	for _, m := range s.machines {
		if slices.ContainsFunc(groups, func(g int) bool { return m.replica(g) != nil }) && m.process.runningSince <= surveys[0].at {
			all |= m.bit()
		}
	}
	for set := all; set != 0; set = (set - 1) & all {
		excuses := func(v *survey) bool {
			return slices.ContainsFunc(groups, func(g int) bool { return g >= len(v.needs) || !v.entitles(g, set) }) || v.slowness(set) > slownessMax
		}
		if !slices.ContainsFunc(surveys, excuses) {
			return set
		}
	}
	return 0
}

// persist lets no fault end, for as long as the judge could still find a group at fault.
func (s *simulation) persist() {
	s.spell++
	s.release()
	since := s.now
	s.within(3*serviceLimit, surveyEvery, func() bool {
		v := s.survey()
		for g, l := range s.ledgers {
			if l.servedAt() < since+sec/2 && s.quorumIn(g, variation, v) != 0 {
				return false
			}
		}
		return true
	})
}

// abandon ends the faults, and leaves unharmed only as many machines as the group
// should need, the spared ones by preference. The rest die, or fall ill, for good.
func (s *simulation) abandon(g int, spared ...*machine) {
	s.mend()
	if s.chance(0.2) {
		each(s.vouchFor, s.allBut()...)
		s.wait(2 * turnDelayMax)
	}
	if s.chance(0.3) {
		each(s.stepClock, s.minority()...)
	}
	v := s.survey()
	var quorum nodeSet
	for _, m := range s.allBut() {
		quorum |= v.inTouch[m.id]
	}
	doomed := append(s.shuffled(s.allBut(spared...)), spared...)
	if leader, _ := s.leader(g); leader != nil && s.chance(0.8) {
		doomed = slices.Insert(doomed, 0, leader)
	}
	ill := oneOf(s.dice, 0, 0, 0, 0.8)
	for _, m := range doomed {
		if quorum&m.bit() == 0 || !v.entitles(g, quorum&^m.bit()) {
			continue
		}
		quorum &^= m.bit()
		if s.chance(ill) {
			oneOf(s.dice, machineFaults...)(s, m)
		} else {
			oneOf(s.dice, m.kill, m.kill, m.reboot)()
		}
	}
	if s.chance(0.15) {
		s.slowAll(nil)
	}
	if v.entitles(g, quorum) {
		s.marks["left with a bare quorum"]++
	}
	s.persist()
}
