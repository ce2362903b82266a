package cluster

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/clusterid"
)

func restart(t *testing.T, m *Member) *Member {
	t.Helper()
	later, err := Open(m.config)
	if err != nil {
		t.Fatal(err)
	}
	return later
}

func reserved(t *testing.T) (*Member, *placement.Map) {
	t.Helper()
	m := open(t, t.TempDir())
	m.config.WitnessDir = t.TempDir()
	first := foundWith(t, m.nonce)
	first.Cluster = clusterid.New()
	if _, err := m.reserve(t.Context(), first.Encode()); err != nil {
		t.Fatal(err)
	}
	return m, first
}

func TestALaterProcessFoundsOnlyByAReservationThatWasNeverSpent(t *testing.T) {
	for story, tc := range map[string]struct {
		meanwhile func(*Member, *placement.Map) error
		founds    bool
	}{
		"it ended at once":          {func(*Member, *placement.Map) error { return nil }, true},
		"it ended after its record": {(*Member).admit, true},
		"it was released": {func(m *Member, first *placement.Map) error {
			_, err := m.release(t.Context(), first.Cluster)
			return err
		}, false},
		"the founding is over": {func(_ *Member, first *placement.Map) error { first.Version++; return nil }, false},
		"it voted, and rebooted": {func(m *Member, _ *placement.Map) error {
			defer os.RemoveAll(m.config.WitnessDir)
			return m.SpendReservation()
		}, false},
		"it voted, and was rolled back": {func(m *Member, _ *placement.Map) error {
			before, _ := os.ReadFile(m.reservationPath())
			defer os.WriteFile(m.reservationPath(), before, 0o600)
			return m.SpendReservation()
		}, false},
	} {
		m, first := reserved(t)
		if err := tc.meanwhile(m, first); err != nil {
			t.Fatal(err)
		}
		later := restart(t, m)
		if err := later.admit(first); later.admission.Found != tc.founds || later.admission.Late != tc.founds {
			t.Errorf("%s, and the next process has %+v: %v", story, later.admission, err)
		}
	}
}

func TestAReservationKeepsOtherInitsOffForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, first := reserved(t)
		first.Cluster = clusterid.New()
		_, _ = m.release(t.Context(), first.Cluster)
		if _, err := m.reserve(t.Context(), first.Encode()); err == nil {
			t.Error("two inits have the node at once")
		}
		time.Sleep(ReservedFor)
		if _, err := m.reserve(t.Context(), first.Encode()); err != nil {
			t.Errorf("an init that has died keeps it: %v", err)
		}
		if _, err := restart(t, m).reserve(t.Context(), first.Encode()); err == nil {
			t.Error("a late copy has reserved another process")
		}
	})
}

// An init is paused after it has reserved its nodes, and another may since have taken any of them (B105).
func TestAnInitThatHasLostItsReservationFoundsNothing(t *testing.T) {
	for _, story := range []string{"it stands", "it has lapsed", "another has it"} {
		synctest.Test(t, func(t *testing.T) {
			m, first := reserved(t)
			if story != "it stands" {
				time.Sleep(ReservedFor)
			}
			if story == "another has it" {
				other := foundWith(t, m.nonce)
				other.Cluster = clusterid.New()
				if _, err := m.reserve(t.Context(), other.Encode()); err != nil {
					t.Fatal(err)
				}
			}
			if _, err := m.found(t.Context(), first.Encode()); closed(m.admitted) != (story == "it stands") {
				t.Errorf("%s; founded: %v; %v", story, closed(m.admitted), err)
			}
		})
	}
}

func TestOnlyAClusterOnLoopbackIsFoundedToServeUnnamedClients(t *testing.T) {
	for _, tc := range []struct {
		id, advertised string
		founds         bool
	}{
		{clusterid.New(), "db1:7001", true},
		{clusterid.NewDev(), "127.0.0.1:7001", true},
		{clusterid.NewDev(), "db1:7001", false},
		{clusterid.New()[:16], "127.0.0.1:7001", false}, // as an earlier release's init draws it
	} {
		m := open(t, t.TempDir())
		first := foundWith(t, m.nonce)
		first.Cluster, m.config.Addrs.Client = tc.id, tc.advertised
		if _, err := m.reserve(t.Context(), first.Encode()); (err == nil) != tc.founds {
			t.Errorf("%+v: %v", tc, err)
		}
	}
}
