package traffic

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

func (s *Sampler) see(client, key string, took time.Duration) {
	if cost := time.Microsecond + took; s.Picks(cost) {
		s.Add(cost, Sample{
			Client: Client{User: "app", Name: client}, Addr: "10.0.0.1:5000", Commands: 1, Keys: []Key{NewKey(0, []byte(key))}, Took: took, Name: "script", Runs: 1,
		})
	}
}

func near(got, want, tolerance float64) bool { return math.Abs(got-want) <= tolerance*want }

// The tolerances are over six standard errors.
func TestSamplesFindTheHotTheBusyAndTheSlowAmongMany(t *testing.T) {
	const perSecond = 200_000
	cold := make([]string, perSecond)
	for i := range cold {
		cold[i] = fmt.Sprintf("{train:%d}:seat:1", i)
	}
	var s Sampler
	for second := range time.Duration(7) {
		for i := range perSecond {
			switch {
			case i%4 == 0: // A sampler with a fixed stride would see all of these, or none.
				s.see("greedy", "{hot}:seat:7", 0)
			case i == 1:
				s.see("polite", "{report}:x", 30*time.Millisecond)
			default:
				s.see("polite", cold[i], 0)
			}
		}
		if n := len(s.open.samples); n > 3*samplesPerWindow {
			t.Errorf("%d samples in second %d", n, second)
		}
		s.EndWindow((second + 1) * time.Second)
	}
	r := s.Recent().Report()
	if !near(r.PerSecond, perSecond, 0.1) {
		t.Errorf("%.0f commands a second", r.PerSecond)
	}
	if len(r.Tags) != 2 || r.Tags[0].Tag != "{hot}" || r.Tags[0].Key != "{hot}:seat:7" || !near(r.Tags[0].KeyPerSecond, perSecond/4, 0.2) {
		t.Errorf("want the hot tag, the slow one and no cold one: %+v", r.Tags)
	}
	if len(r.Clients) != 2 || r.Clients[1].Name != "greedy" || r.Clients[1].Host != "10.0.0.1" || !near(r.Clients[1].PerSecond, perSecond/4, 0.2) {
		t.Errorf("%+v", r.Clients)
	}
	if len(r.Commands) != 1 || r.Commands[0].Longest != 30*time.Millisecond || !near(r.Commands[0].PerSecond, 1, 0.01) {
		t.Errorf("%+v", r.Commands)
	}

	both := Merge(r, r)
	if both.Tags[0].PerSecond != 2*r.Tags[0].PerSecond || len(both.Clients) != 2 || both.Commands[0].Longest != 30*time.Millisecond {
		t.Errorf("two such nodes: %+v", both)
	}
	for second := range time.Duration(windowsKept) {
		s.EndWindow((8 + second) * time.Second)
	}
	if r := s.Recent().Report(); r.PerSecond != 0 || len(r.Tags)+len(r.Clients)+len(r.Commands) != 0 {
		t.Errorf("after the load has ended: %+v", r)
	}
}

func TestNamesAreShortAndCannotSteerATerminal(t *testing.T) {
	var s Sampler
	s.see("\x1b[2J", "{\xff\n}"+strings.Repeat("k", 4000), 0)
	s.EndWindow(time.Second)
	r := s.Recent().Report()
	if tag := r.Tags[0]; tag.Tag != `{\xff\n}` || tag.PerSecond != 1 || len(tag.Key) > 2*keyBytesMax || r.Clients[0].Name != `\x1b[2J` {
		t.Errorf("%+v", r)
	}
}
