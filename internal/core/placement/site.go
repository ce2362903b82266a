package placement

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Role is a cluster's part in a pair of sites. spec/standby.md has the rules.
type Role string

const (
	Alone    Role = ""         // It serves, and has no standby.
	Primary  Role = "primary"  // It serves.
	Yielding Role = "yielding" // It has stopped for a switch, which it may yet call off.
	Standby  Role = "standby"
	Fenced   Role = "fenced" // The other site has taken its place, and may lack some of its writes.
)

// A Site is where a cluster stands in a pair. It is the zero value for a cluster that was never in one.
type Site struct {
	Role Role   `json:"role,omitempty"`
	Turn uint64 `json:"turn,omitempty"` // It rises with each change of role, and orders those for this site's groups.
	// Era rises each time that a site begins to serve in place of another, or without it. A standby has that of the primary which it follows.
	Era uint64 `json:"era,omitempty"`
	// Lineage counts the site's recoveries in that era. Logs of different lineages do not go on from each other.
	Lineage uint64 `json:"lineage,omitempty"`

	Name  string `json:"name,omitempty"`  // Clients know both sites by this id, which is that of the first primary.
	Other string `json:"other,omitempty"` // This is the other site's own id.
	Addrs string `json:"addrs,omitempty"` // These are its peer addresses, with commas between them.
	// Dropped has the sites that this one or an earlier primary has left behind, and that are not known to be fenced. Any of them might still serve.
	Dropped Contacts `json:"dropped,omitzero"`

	// Cut is the one at which the era began. It is 0 for a standby that was not the primary just before.
	Cut Mark `json:"cut,omitempty"`
	// Since is the Unix millisecond at which such a standby yielded.
	Since int64 `json:"since,omitempty"`
	// Final is the mark with which the groups of a site that is Yielding end their logs.
	Final Mark `json:"final,omitempty"`
	// Erases lets a standby's groups become mirrors although they have keys.
	Erases bool `json:"erases,omitempty"`
	// Promotion is set from when an operator asks that of a standby.
	Promotion Promotion `json:"promotion,omitempty"`
	// Takeover is set if the era began with a promotion. A site that is Fenced has that of the other.
	Takeover Takeover `json:"takeover,omitzero"`
}

// A Contact is a site's own id, and its peer addresses.
type Contact struct {
	Cluster string `json:"cluster,omitempty"`
	Addrs   string `json:"addrs,omitempty"`
}

// Contacts has the latest first, and then zero values. It is an array so that sites can be compared.
type Contacts [4]Contact

// With forgets the earliest if there is no room.
func (c Contacts) With(latest Contact) (with Contacts) {
	c, with[0] = c.Without(latest.Cluster), latest
	copy(with[1:], c[:])
	return with
}

// Without returns those of other clusters.
func (c Contacts) Without(cluster string) (rest Contacts) {
	copy(rest[:], slices.DeleteFunc(c[:], func(each Contact) bool { return each.Cluster == cluster }))
	return rest
}

// Contact returns that of the other site, which is the zero value if there is none.
func (s *Site) Contact() Contact { return Contact{s.Other, s.Addrs} }

// A Promotion says why a standby may take it that its primary no longer serves.
type Promotion string

const (
	OnWord    Promotion = "word"  // The operator has said so.
	OnTimeout Promotion = "lapse" // Only standby-lag says so.
)

// A Takeover is a promotion that has happened.
type Takeover struct {
	From string `json:"from"` // This cluster has lost what it had after the Cut.
	Cut  Mark   `json:"cut"`
	// Retired counts the groups that it had retired by then, and Lineage its recoveries.
	Retired int    `json:"retired,omitempty"`
	Lineage uint64 `json:"lineage,omitempty"`
	// The cut has all that was acknowledged before Since, and the site opened At. Both are Unix milliseconds.
	Since int64 `json:"since"`
	At    int64 `json:"at"`
}

// Leads reports whether the site's logs are the ones that count.
func (s *Site) Leads() bool { return s.Role != Standby && s.Role != Fenced }

// Refusal returns what clients are told of a site that does not lead, and otherwise "".
func (s *Site) Refusal() string {
	switch s.Role {
	case Standby:
		return "this site is a standby, and its primary serves"
	case Fenced:
		return "this site is fenced, since the other has taken its place"
	}
	return ""
}

// Open reports whether its groups are to serve. Otherwise their slots stay where they are.
func (s *Site) Open() bool { return s.Role == Alone || s.Role == Primary }

// KeepsTails reports whether its logs may have entries that the other site lacks.
func (s *Site) KeepsTails() bool { return s.Role != Alone && s.Role != Standby }

// A Shape is the part of a map that a standby must share with its primary.
type Shape struct {
	Version  uint64        `json:"version"`
	Groups   []GroupShape  `json:"groups"` // by GroupID
	Slots    *SlotTable    `json:"slots"`
	Handoffs []Handoff     `json:"handoffs,omitempty"`
	Lag      time.Duration `json:"lag,omitempty"`
}

// A GroupShape has the fields of a Group that do not depend on where it is.
type GroupShape struct {
	State    GroupState `json:"state,omitempty"`
	Gave     uint64     `json:"gave,omitempty"`
	Took     uint64     `json:"took,omitempty"`
	Founding bool       `json:"founding,omitempty"`
}

// Shape returns the map's.
func (m *Map) Shape() *Shape {
	s := &Shape{Version: m.Version, Slots: m.Slots, Handoffs: m.Handoffs, Lag: m.Settings.StandbyLag}
	for _, g := range m.Groups {
		s.Groups = append(s.Groups, GroupShape{g.State, g.Gave, g.Took, g.Founding != nil})
	}
	return s
}

// Listed returns the data groups that may have something.
func (s *Shape) Listed() (ids []GroupID) {
	for id := Meta + 1; int(id) < len(s.Groups); id++ {
		if s.Groups[id].State != Retired && !s.Groups[id].Founding {
			ids = append(ids, id)
		}
	}
	return ids
}

// Retired counts the groups that are.
func (s *Shape) Retired() (n int) {
	for _, g := range s.Groups {
		if g.State == Retired {
			n++
		}
	}
	return n
}

// HoldsUntil reports whether the shape describes all that the groups can have done before a later map:
// no handoff has started since, no group has been retired, and standby-lag is the same.
func (s *Shape) HoldsUntil(later *Map) bool {
	return s.Lag == later.Settings.StandbyLag &&
		!slices.ContainsFunc(later.Handoffs, func(h Handoff) bool { return h.Version > s.Version }) &&
		!slices.ContainsFunc(later.Groups, func(g Group) bool { return g.Took > s.Version }) &&
		!slices.ContainsFunc(s.Listed(), func(id GroupID) bool { return !later.Lives(id) })
}

// CanFollow fails if the shape needs a group that this one has retired, since no number is used twice.
func (s *Shape) CanFollow(primary *Shape) error {
	for id := range min(len(s.Groups), len(primary.Groups)) {
		if s.Groups[id].State == Retired && primary.Groups[id].State != Retired {
			return fmt.Errorf("the primary has a group %d, which the standby has merged away; found the standby afresh", id)
		}
	}
	return nil
}

// CanKeepFollowing also fails if the primary would come to need such a group when it splits.
func (s *Shape) CanKeepFollowing(primary *Shape) error {
	for id := len(primary.Groups); id < len(s.Groups); id++ {
		if s.Groups[id].State == Retired {
			return fmt.Errorf("the primary may yet found a group %d, which the standby has merged away; found the standby afresh", id)
		}
	}
	return s.CanFollow(primary)
}

// Follows reports whether a standby's shape is the primary's already, but for its spare groups.
func (s *Shape) Follows(primary *Shape) bool {
	same := func(own, theirs GroupShape) bool { own.Founding = theirs.Founding; return own == theirs }
	return len(s.Groups) >= len(primary.Groups) && slices.EqualFunc(s.Groups[:len(primary.Groups)], primary.Groups, same) &&
		slices.Equal(s.Slots.ranges, primary.Slots.ranges) && slices.Equal(s.Handoffs, primary.Handoffs) && s.Lag == primary.Lag
}

// A SiteChange replaces a map's Site, if that is still the one that its maker saw.
type SiteChange struct {
	From Site `json:"from"`
	To   Site `json:"to"`
	// Groups has a standby add mirrors until it has so many groups, counting group 0.
	Groups int `json:"groups,omitempty"`
	// Shape is that of a cut which all of a standby's mirrors have.
	Shape *Shape `json:"shape,omitempty"`
}

var errSiteChanged = errors.New("the site's role has just changed")

// ChangeSite carries one out.
func (m *Map) ChangeSite(c SiteChange, v *View) error {
	switch {
	case !m.Level.HasSites():
		return errors.New("a standby needs the newest format level at both sites; upgrade every node, and run 'tappet upgrade finish'")
	case m.Site != c.From:
		return errSiteChanged
	case c.Shape != nil && m.Shape().CanFollow(c.Shape) != nil: // A steward's record is older than its map.
		return errSiteChanged
	}
	if missing := c.Groups - len(m.Groups); missing > 0 {
		m.addGroups(m.DataGroups()+missing, 0, v)
	}
	if m.Site = c.To; c.Shape != nil {
		m.adopt(c.Shape)
	}
	switch {
	case c.To.Role == c.From.Role:
	case c.To.Role == Yielding:
		m.Site.Final = Mark(m.Archive.Count+1) << historyShift
	case c.To.Role == Primary && (c.From.Role != Alone || m.Archive.Count == 0): // Its marks must be above all that its groups have.
		m.Archive.Count = max(m.Archive.Count, c.From.Final.History(), c.To.Cut.History())
		m.BeginHistory(int64(m.Version))
	}
	if m.Site.Role == Alone || m.Site.Role == Fenced || c.From.Role == Standby && m.Site.Takeover.At != 0 { // No standby follows.
		m.Settings.StandbyLag = 0
	}
	return nil
}

// adopt leaves a standby's spare groups empty, since the primary may yet split. A site that opens retires them.
func (m *Map) adopt(s *Shape) {
	m.Version = max(m.Version, s.Version+1) // Handoffs have the versions of maps, which must go on rising.
	m.Slots, m.Handoffs, m.Settings.StandbyLag = s.Slots, slices.Clone(s.Handoffs), s.Lag
	for id := int(Meta + 1); id < len(m.Groups); id++ {
		switch g := &m.Groups[id]; {
		case id < len(s.Groups) && s.Groups[id].State != Retired:
			g.State, g.Gave, g.Took = s.Groups[id].State, s.Groups[id].Gave, s.Groups[id].Took
			if !s.Groups[id].Founding { // Its mirror has committed the cut. It may now have slots, and this site's own cuts must have it (S2).
				g.Founding = nil
			}
		case id < len(s.Groups) || m.Site.Open():
			*g = Group{State: Retired, Epoch: g.Epoch}
		}
	}
}

// standbyLagMin is about twice the age that a node's permit reaches while all is well.
const standbyLagMin = 2 * time.Second

var standbyLag = Setting{
	Name: "standby-lag", Help: "how far the standby may fall behind before this site stops serving, or off (the default)",
	Get: func(s Settings) string {
		if s.StandbyLag == 0 {
			return valueOff
		}
		return spellTime(s.StandbyLag)
	},
	Set: func(m *Map, value string) error {
		lag, err := parseTime(value)
		switch {
		case !m.Site.Leads():
			return errors.New("standby-lag is set at the primary, and its standby follows that")
		case value == valueOff, value == valueDefault:
			lag = 0
		case err != nil || lag < standbyLagMin:
			return fmt.Errorf("standby-lag must be off, or a time of at least %v such as 10s, and not %q", standbyLagMin, value)
		case m.Site.Role != Primary:
			return errors.New("standby-lag needs a standby, or the cluster would stop serving; see 'tappet standby start'")
		}
		m.Settings.StandbyLag = lag
		return nil
	},
}
