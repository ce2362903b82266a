package placement

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// unlisted is the rank of a zone that the setting leader-zone does not name.
const unlisted = math.MaxInt

// LeaderRank is the place of a node's zone in the setting leader-zone. Nodes of a lower rank lead if they can.
func (m *Map) LeaderRank(id NodeID) int {
	if m.Settings.LeaderZone == "" {
		return unlisted
	}
	zone := m.Zone(id)
	if zone == m.Settings.LeaderZone { // A zone's own name may have a comma.
		return 0
	}
	rank := 0
	for listed := range strings.SplitSeq(m.Settings.LeaderZone, ",") {
		if listed == zone {
			return rank
		}
		rank++
	}
	return unlisted
}

func setLeaderZone(m *Map, value string) error {
	if value == valueOff || value == valueDefault {
		m.Settings.LeaderZone = ""
		return nil
	}
	exists := func(zone string) bool {
		return zone != "" && slices.ContainsFunc(m.Present(), func(n Node) bool { return n.Zone == zone })
	}
	zones := []string{value}
	if !exists(value) {
		zones = strings.Split(value, ",")
	}
	for i := range zones {
		zones[i] = strings.TrimSpace(zones[i])
		if !exists(zones[i]) {
			return fmt.Errorf("leader-zone must be off, or a zone that 'tappet status' shows, or several with commas between them, and not %q", zones[i])
		}
		if slices.Contains(zones[:i], zones[i]) {
			return fmt.Errorf("leader-zone names %q twice", zones[i])
		}
	}
	if len(zones) > 1 && !m.Level.HasStandIns() {
		return errors.New("a list of zones needs the newest format level; upgrade every node, and run 'tappet upgrade finish'")
	}
	m.Settings.LeaderZone = strings.Join(zones, ",")
	return nil
}

// eligibleLeaders returns the members that are up, and of those only the ones whose zone ranks best.
func (m *Map) eligibleLeaders(g *Group, v *View) []NodeID {
	up, best := slices.DeleteFunc(slices.Clone(g.Members), func(id NodeID) bool { return v.Peer(id).Down }), unlisted
	for _, id := range up {
		best = min(best, m.LeaderRank(id))
	}
	return slices.DeleteFunc(up, func(id NodeID) bool { return m.LeaderRank(id) > best })
}

// LeadFromZone gives a data group another leader if one of its members is up in a zone that ranks better.
// The map only states a preference, so a group is led from elsewhere for as long as that member is down or slow.
func (m *Map) LeadFromZone(v *View) {
	if m.Settings.LeaderZone == "" {
		return
	}
	led := m.countLed()
	for i := range m.Groups[1:] {
		g := &m.Groups[1+i]
		if eligible := m.eligibleLeaders(g, v); len(eligible) > 0 && m.LeaderRank(eligible[0]) < m.LeaderRank(g.Leader) {
			led[g.Leader]--
			g.Leader = leastOf(eligible, led)
			led[g.Leader]++
		}
	}
}

// AppointStandIns spreads the data groups whose leaders are down over the best zone that is left. Elections alone do not,
// since the longest log wins, and that is in the site nearest to the lost one. It is told who has won each group.
//
// A group that is well placed gets no stand-in, so the loss of one node seldom changes the map.
// Group.Leader stays as it is, so the groups go back as soon as their leaders do. See journal/sites.md.
func (m *Map) AppointStandIns(v *View, elected func(GroupID) NodeID) {
	if !m.Level.HasStandIns() {
		return
	}
	led, acting := make([]int, len(m.Nodes)+1), make([]NodeID, len(m.Groups))
	for id := GroupID(1); int(id) < len(m.Groups); id++ {
		g := &m.Groups[id]
		if !v.Peer(g.Leader).Down || !g.Has(g.StandIn) || v.Peer(g.StandIn).Down {
			g.StandIn = 0
		}
		if acting[id] = g.Preferred(); v.Peer(acting[id]).Down && g.State != Retired {
			acting[id] = elected(id)
		}
		if !g.Has(acting[id]) || v.Peer(acting[id]).Down {
			acting[id] = 0
		}
		led[acting[id]]++
	}
	for id, from := range acting {
		g := &m.Groups[id]
		if from == 0 || from == g.Leader {
			continue
		}
		eligible := m.eligibleLeaders(g, v)
		if to := leastOf(eligible, led); !slices.Contains(eligible, from) || led[from] > led[to]+1 {
			g.StandIn = to
			led[from]--
			led[to]++
		}
	}
}

// leastOf returns the node that leads the fewest groups.
func leastOf(nodes []NodeID, led []int) NodeID {
	return slices.MinFunc(nodes, func(a, b NodeID) int { return led[a] - led[b] })
}
