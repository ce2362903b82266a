package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/format"
)

func foundSite(t *testing.T, groups int) *Map {
	m, err := Found("site", []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, groups)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAStandbyKeepsItsSpareGroupsUntilItOpens(t *testing.T) {
	primary, m := foundSite(t, 2), foundSite(t, 4)
	primary.Version = 50
	for _, c := range []struct {
		role   Role
		groups int
	}{{Standby, 4}, {Primary, 2}} {
		err := m.ChangeSite(SiteChange{From: m.Site, To: Site{Role: c.role, Cut: 3 << historyShift}, Shape: primary.Shape()}, NewView(m, 0))
		if _, undecodable := Decode(m.Encode()); err != nil || undecodable != nil || m.DataGroups() != c.groups || !m.Shape().Follows(primary.Shape()) {
			t.Fatalf("as the %s it has %d groups: %v, %v", c.role, m.DataGroups(), err, undecodable)
		}
	}
	if m.Version <= primary.Version || m.FirstMark() <= m.Site.Cut {
		t.Errorf("it goes on from version %d and mark %d", m.Version, m.FirstMark())
	}
}

// B3540
func TestAMirrorThatIsInAWholeCutIsInTheSitesOwnCuts(t *testing.T) {
	primary, m := foundSite(t, 4), foundSite(t, 4)
	primary.Groups[4].Founding = &Founding{}
	for id := 3; id <= 4; id++ { // The controller has yet to see that these commit.
		m.Groups[id].Founding = &Founding{Voters: []ReplicaID{1, 2, 3}}
	}
	if err := m.ChangeSite(SiteChange{To: Site{Role: Primary}, Shape: primary.Shape()}, NewView(m, 0)); err != nil {
		t.Fatal(err)
	}
	if listed := m.Shape().Listed(); !slices.Equal(listed, []GroupID{1, 2, 3}) {
		t.Errorf("its cuts would have the groups %v", listed)
	}
}

// B2082
func TestAStandbyBringsNoRetiredGroupBack(t *testing.T) {
	m := foundSite(t, 3)
	if err := m.ChangeSite(SiteChange{To: Site{Role: Primary}, Shape: foundSite(t, 2).Shape()}, NewView(m, 0)); err != nil {
		t.Fatal(err)
	}
	if err := m.ChangeSite(SiteChange{From: m.Site, To: Site{Role: Standby}, Shape: foundSite(t, 3).Shape()}, NewView(m, 0)); err == nil || m.Lives(3) {
		t.Fatalf("group 3 is now %+v", m.Groups[3])
	}
}

func TestAShapeHoldsUntilAHandoffStartsOrAGroupIsRetired(t *testing.T) {
	m := foundSite(t, 3)
	m.Handoffs = []Handoff{{Version: m.Version}}
	for name, c := range map[string]struct {
		change func(*Map)
		holds  bool
	}{
		"one ends":            {func(next *Map) { next.Handoffs, next.Groups[1].Took = nil, m.Version }, true},
		"one is ordered":      {func(next *Map) { next.Handoffs = append(next.Handoffs, Handoff{}) }, true},
		"one starts":          {func(next *Map) { next.Handoffs = append(next.Handoffs, Handoff{Version: next.Version}) }, false},
		"one starts and ends": {func(next *Map) { next.Groups[1].Took = next.Version }, false},
		"a group is retired":  {func(next *Map) { next.Groups[3].State = Retired }, false},
	} {
		next := m.Next()
		if c.change(next); m.Shape().HoldsUntil(next) != c.holds {
			t.Errorf("if %s, it is wrong", name)
		}
	}
}

// B2290
func TestAShapeDoesNotHoldOnceStandbyLagHasChanged(t *testing.T) {
	m := foundSite(t, 2)
	stale := m.Shape()
	if m.Settings.StandbyLag = 4 * time.Second; stale.HoldsUntil(m) || !m.Shape().HoldsUntil(m) {
		t.Error("only a shape that has the setting should hold")
	}
}

// B3226
func TestBackupsOfEitherSiteListThePairsName(t *testing.T) {
	for cluster, want := range map[string]string{"first": "old", "second": "old,first"} {
		m := &Map{Cluster: cluster, Level: format.Fourth, Site: Site{Name: "first"}, Settings: Settings{FormerID: "old"}}
		if got := strings.Join(m.RecordedIDs(), ","); got != want {
			t.Errorf("%s lists %q", cluster, got)
		}
	}
}

// B3644.
func TestAStandbyMustHaveEveryNumberThatItsPrimaryCouldUse(t *testing.T) {
	primary, standby := foundSite(t, 2).Shape(), foundSite(t, 4).Shape()
	if err := standby.CanKeepFollowing(primary); err != nil {
		t.Error(err)
	}
	if standby.Groups[4].State = Retired; standby.CanKeepFollowing(primary) == nil {
		t.Error("a standby that has merged group 4 away is taken")
	}
}
