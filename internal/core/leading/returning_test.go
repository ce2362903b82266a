package leading

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// newReturn has node 1 come back to a market in which each of the others leads one of its groups. Group 0 is the costliest by far.
func newReturn(rate float64) *market {
	m := newMarket(2_500)
	m.rush(rate, 0, rate/10)
	for g := range 4 {
		m.groups[g].leader = placement.NodeID(2 + g)
		m.policies[2+g].Lost(1)
	}
	return m
}

func (m *market) returned() (groups int) {
	for _, g := range m.groups[:4] {
		groups += int(wire.Bit(g.leader == 1))
	}
	return groups
}

func TestAReturningNodeGetsItsGroupsNoFasterThanTheirClientsConnect(t *testing.T) {
	for _, rate := range []float64{50_000, 100_000, 200_000} { // At the last, rule 6 wants to give it groups too.
		m := newReturn(rate)
		// Each of its first 8,000 requests opens a connection.
		for door := &m.states[1].Door; door.Admitted < 8_000; m.run(consensus.TickInterval) {
			if share := m.shares()[1]; share > 0.05 || m.now > time.Minute {
				t.Fatalf("at %v a second, it has %.0f%% of the load and only %d connections at %v", rate, 100*share, door.Admitted, m.now)
			}
			door.Admitted += uint64(m.shares()[1] * 1.1 * rate * consensus.TickInterval.Seconds())
		}
		if m.run(10 * time.Second); m.shares()[1] < 0.15 {
			t.Errorf("at %v a second, the shares are %.2f long after its clients have connected", rate, m.shares())
		}
	}
}

func TestAReturningNodeThatRefusesClientsGetsNoGroups(t *testing.T) {
	m := newReturn(100)
	for range 20 {
		m.states[1].Door.Refused++
		if m.run(fullTime / 2); m.returned() > 0 {
			t.Fatal("it leads a group whose clients it has no room for")
		}
	}
	if m.run(2 * fullTime); m.returned() < 4 {
		t.Errorf("it has room again, but only %d groups", m.returned())
	}
}

func TestClientsThatNeverStopConnectingKeepNoGroupAwayForEver(t *testing.T) {
	m := newReturn(50_000)
	for end := m.now + coldTime + 5*time.Second; m.now < end; m.run(consensus.TickInterval) {
		m.states[1].Door.Admitted += 100
	}
	if m.returned() < 4 {
		t.Errorf("only %d groups have returned", m.returned())
	}
}

func TestAReportSaysApartWhetherItsSenderGivesAndIsCrowded(t *testing.T) {
	for flags := range 4 {
		sent := report{crowded: flags&1 != 0, burden: burden{weighed: true, gives: flags&2 != 0}}
		d := wire.NewDecoder(Header{report: &sent}.Append(nil))
		if got := DecodeHeader(&d).report; got.crowded != sent.crowded || got.burden != sent.burden || d.More() {
			t.Errorf("%+v is read as %+v", sent, got)
		}
	}
}
