package placement

import "slices"

// LeadFromZone gives each data group a leader in the preferred zone, if it has a member there that is up.
// The map only states a preference, so a group is led from elsewhere for as long as that member is down or slow.
func (m *Map) LeadFromZone(v *View) {
	if m.Settings.LeaderZone == "" {
		return
	}
	led := m.countLed()
	for i := range m.Groups[1:] {
		g := &m.Groups[1+i]
		if eligible := m.eligibleLeaders(g, v); len(eligible) > 0 && m.InLeaderZone(eligible[0]) && !slices.Contains(eligible, g.Leader) {
			led[g.Leader]--
			g.Leader = slices.MinFunc(eligible, func(a, b NodeID) int { return led[a] - led[b] })
			led[g.Leader]++
		}
	}
}

// eligibleLeaders returns the members that are up, but only those in the preferred zone if there are any.
func (m *Map) eligibleLeaders(g *Group, v *View) []NodeID {
	up := slices.DeleteFunc(slices.Clone(g.Members), func(id NodeID) bool { return v.Peer(id).Down })
	if !slices.ContainsFunc(up, m.InLeaderZone) {
		return up
	}
	return slices.DeleteFunc(up, func(id NodeID) bool { return !m.InLeaderZone(id) })
}

// InLeaderZone reports whether the setting leader-zone names the zone of a node.
func (m *Map) InLeaderZone(id NodeID) bool {
	return m.Settings.LeaderZone != "" && m.Zone(id) == m.Settings.LeaderZone
}
