package leading

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

const marketGroups = 20

// A market is a cell whose groups have customers, who come at random. The map has node 1 lead the first four groups, and so on.
type market struct {
	*cell
	random *rand.Rand
	groups [marketGroups]struct {
		leader placement.NodeID
		rate   float64 // requests a second
		queued uint64
		served [6]Served
	}
	took          time.Duration // by each request
	cores         [6]float64
	capacity      float64          // If it is set, a node serves only so many requests a second.
	arrived, late float64          // These count requests. The late ones have met a queue of over 10 ms.
	stalled       placement.NodeID // It answers nothing, and then all that has come meanwhile.
	zone          nodes
	moves         int
	departures    int // These moves were not to the node that the map prefers.
}

// A stall is one node's replica of a market's group.
type stall struct {
	*market
	node  placement.NodeID
	group placement.GroupID
}

func home(group placement.GroupID) placement.NodeID { return placement.NodeID(1 + group/4) }

func (s stall) Group() placement.GroupID    { return s.group }
func (s stall) Leads() bool                 { return s.groups[s.group].leader == s.node }
func (s stall) Preferred() placement.NodeID { return home(s.group) }
func (s stall) Served() Served              { return s.groups[s.group].served[s.node] }

func (s stall) Successors() []placement.NodeID {
	return slices.DeleteFunc(slices.Clone(all), func(n placement.NodeID) bool { return n == s.node })
}

func (s stall) HandOver(to placement.NodeID) {
	s.groups[s.group].leader = to
	s.moves++
	s.departures += int(wire.Bit(to != home(s.group)))
}

func (m *market) LeaderRank(node placement.NodeID) int {
	if slices.Contains(m.zone, node) {
		return 0
	}
	return 1
}

// newMarket has had an even load for some seconds. A node of four cores is full at 80,000 small requests a second.
func newMarket(rate float64) *market {
	m := &market{cell: newCell(), random: rand.New(rand.NewPCG(1, 2)), cores: [6]float64{0, 4, 4, 4, 4, 4}}
	for _, n := range all {
		m.policies[n].host = m
		m.policies[n].SetGroups(marketGroups)
	}
	for g := range m.groups {
		m.groups[g].leader = home(placement.GroupID(g))
	}
	m.rush(rate, 0, 0)
	m.run(3 * time.Second)
	return m
}

// rush spreads a rate evenly over the groups, and adds another to one of them.
func (m *market) rush(rate float64, group placement.GroupID, more float64) {
	for g := range m.groups {
		m.groups[g].rate = rate / marketGroups
	}
	m.groups[group].rate += more
}

func (m *market) run(length time.Duration) {
	const tick, overhead = consensus.TickInterval, 50 * time.Microsecond
	for end := m.now + length; m.now < end; {
		m.now += tick
		var work [6]time.Duration
		queued := m.queue(tick)
		for i := range m.groups {
			if g := &m.groups[i]; g.leader != m.stalled {
				count := uint64(float64(g.queued) * float64(tick) / float64(tick+queued[g.leader]))
				g.served[g.leader].Requests += count
				g.served[g.leader].Took += time.Duration(count) * m.took
				work[g.leader] += time.Duration(count) * (overhead + m.took)
				g.queued -= count
			}
		}
		for _, n := range all {
			var replicas []Replica
			for g := range placement.GroupID(marketGroups) {
				replicas = append(replicas, stall{m, n, g})
			}
			p := m.policies[n]
			p.Tick(Circumstances{Now: m.now, Balances: true, TellsGiving: true, Busy: time.Duration(float64(work[n]) / m.cores[n]), Unsynced: m.states[n].Unsynced, Queued: queued[n], Door: m.states[n].Door}, replicas)
			p.Probed(time.Millisecond)
			for _, to := range (stall{m, n, 0}).Successors() {
				d := wire.NewDecoder(p.HeaderFor(to, m.now).Append(nil))
				m.policies[to].Hear(n, DecodeHeader(&d), m.now)
			}
		}
	}
}

// queue adds a tick's requests, and returns how long each node's queue will be at its end.
func (m *market) queue(tick time.Duration) (queued [6]time.Duration) {
	var waiting, arrived [6]float64
	for i := range m.groups {
		g := &m.groups[i]
		count := m.arrivals(g.rate * tick.Seconds())
		g.queued += count
		waiting[g.leader] += float64(g.queued)
		arrived[g.leader] += float64(count)
	}
	for _, n := range all {
		if m.capacity > 0 {
			queued[n] = max(0, time.Duration(waiting[n]/m.capacity*float64(time.Second))-tick)
		}
		if m.arrived += arrived[n]; queued[n] > 10*time.Millisecond {
			m.late += arrived[n]
		}
	}
	return queued
}

// arrivals draws from a Poisson distribution.
func (m *market) arrivals(mean float64) (n uint64) {
	if mean > 30 {
		return uint64(max(0, math.Round(mean+m.random.NormFloat64()*math.Sqrt(mean))))
	}
	for at := m.random.ExpFloat64(); at < mean; at += m.random.ExpFloat64() {
		n++
	}
	return n
}

// shares returns, by node, its part of all requests.
func (m *market) shares() []float64 {
	shares, rate := make([]float64, 6), 0.0
	for _, g := range m.groups {
		rate += g.rate
	}
	for _, g := range m.groups {
		shares[g.leader] += g.rate / rate
	}
	return shares
}

func TestARushIsSpreadAtOnceAndStaysSo(t *testing.T) {
	m := newMarket(150_000)
	for _, hot := range []placement.GroupID{0, 9, 10, 19, 2} {
		m.rush(125_000, hot, 25_000)
		if m.run(400 * time.Millisecond); slices.Max(m.shares()) > 0.255 {
			t.Fatalf("0.4 s after a rush on group %d, the shares are %.2f", hot, m.shares())
		}
		departures := m.departures
		if m.run(time.Minute); m.departures != departures || slices.Max(m.shares()) > 0.255 {
			t.Fatalf("in a steady rush on group %d, %d more groups were given away, and the shares came to %.2f", hot, m.departures-departures, m.shares())
		}
	}
	m.rush(20_000, 0, 0)
	m.run(5 * time.Second)
	for g := range placement.GroupID(marketGroups) {
		if leader := m.groups[g].leader; leader != home(g) {
			t.Errorf("with the rush over, node %d still leads group %d", leader, g)
		}
	}
}

// A node of this cell is full at 1.3 times its share, and a new rush brings it 1.6 times that share.
func TestAFullNodeGivesGroupsAwayBeforeManyRequestsAreLate(t *testing.T) {
	m := newMarket(2_500)
	m.capacity, m.cores = 130_000, [6]float64{0, 8, 8, 8, 8, 8}
	for range 30 {
		m.rush(420_000, placement.GroupID(m.random.IntN(marketGroups)), 80_000)
		m.run(10 * time.Second)
	}
	if share := m.late / m.arrived; share > 0.005 {
		t.Errorf("%.2f%% of the requests were late", 100*share)
	}
}

// B2121.
func TestOnlyOneNodeAtATimeFillsAnEmptyOne(t *testing.T) {
	m := newMarket(250_000)
	for g := range 4 {
		m.groups[g].rate = 0
	}
	m.groups[4].rate, m.groups[8].rate, m.groups[12].rate = 30_000, 30_000, 30_000
	for range 100 {
		if m.run(consensus.TickInterval); m.shares()[1] > 0.3 {
			t.Fatalf("the shares are %.2f", m.shares())
		}
	}
	if m.moves == 0 {
		t.Error("nothing has moved")
	}
}

func TestNoLeaderMovesWithoutAGain(t *testing.T) {
	for name, begin := range map[string]func(*market){
		"an even load":     func(m *market) { m.rush(300_000, 0, 0) },
		"an even overload": func(m *market) { m.rush(900_000, 0, 0) },
		"a light rush":     func(m *market) { m.rush(50_000, 0, 25_000) },
		"one group alone":  func(m *market) { m.rush(1_000, 0, 70_000) },
		"few costly requests": func(m *market) {
			m.rush(2_500, 0, 0)
			m.took = 6 * time.Millisecond
		},
		"peers that are small and full": func(m *market) {
			m.cores = [6]float64{0, 4, 1, 1, 1, 1}
			m.rush(125_000, 0, 25_000)
		},
		"a node that stalls now and then": func(m *market) {
			m.rush(250_000, 0, 0)
			m.run(10 * time.Second)
			for range 10 {
				m.stalled = 2
				m.run(200 * time.Millisecond)
				m.stalled = 0
				m.run(3 * time.Second)
			}
		},
	} {
		m := newMarket(2_500)
		begin(m)
		if m.run(2 * time.Minute); m.moves > 0 {
			t.Errorf("%s: %d moves", name, m.moves)
		}
	}
}

func TestGroupsGoOnlyToNodesThatShouldLead(t *testing.T) {
	for name, tc := range map[string]struct {
		zone nodes
		slow placement.NodeID
	}{"outside the zone": {zone: nodes{1, 2, 3, 4}}, "slow": {slow: 5}} {
		m := newMarket(2_500)
		m.zone, m.states[tc.slow].Unsynced = tc.zone, 16*time.Millisecond
		m.rush(125_000, 0, 40_000)
		for g := 16; g < marketGroups; g++ {
			m.groups[g].rate = 0 // So node 5 has the least to do.
		}
		if m.run(5 * time.Second); m.shares()[5] > 0 || m.shares()[1] > 0.35 {
			t.Errorf("with node 5 %s, the shares are %.2f", name, m.shares())
		}
	}
}

func TestARushThatNeverRestsCausesFewMoves(t *testing.T) {
	m := newMarket(150_000)
	const length, stay = 2 * time.Minute, 200 * time.Millisecond
	for range length / stay {
		m.rush(125_000, placement.GroupID(m.random.IntN(marketGroups)), 40_000)
		m.run(stay)
	}
	// Each move away may be followed by one back.
	if most := 2 * len(all) * (movesMax + int(length/moveTime)); m.moves == 0 || m.moves > most {
		t.Errorf("%d moves, and at most %d are allowed", m.moves, most)
	}
}

// Release 1.2 takes whatever follows a burden's two figures for the frame's first message.
func TestAGivingReportIsAsLongAsAnyOther(t *testing.T) {
	var lengths []int
	for _, gives := range []bool{false, true} {
		sent := Header{report: &report{burden: burden{true, 0.5, 0.25, gives}}}.Append(nil)
		d := wire.NewDecoder(sent)
		if got := DecodeHeader(&d).report.burden; got != (burden{true, 0.5, 0.25, gives}) || d.More() {
			t.Errorf("with gives %v, the burden is read as %+v", gives, got)
		}
		lengths = append(lengths, len(sent))
	}
	const bytesAtLevel12 = 16
	if lengths[0] != bytesAtLevel12 || lengths[1] != bytesAtLevel12 {
		t.Errorf("the headers have %v bytes", lengths)
	}
}

func TestAReportHasNoBurdenUnlessTheNodeBalances(t *testing.T) {
	c := newCell()
	c.policies[1].greetAll()
	d := wire.NewDecoder(c.policies[1].HeaderFor(2, c.now).Append(nil))
	if _, _, _, follows := d.Uint(), d.Uint(), d.Uint(), d.Uint(); follows != 1 {
		t.Errorf("the header says %d where level 11 has 1", follows)
	}
}
