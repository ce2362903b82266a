package monitor

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/front"
)

func TestThePageTellsNoLoadFromAnUnknownOne(t *testing.T) {
	for _, c := range []struct {
		load                   cluster.Load
		total, all, incomplete string
	}{
		{cluster.Load{Known: true}, "0", "0", "–"},
		{cluster.Load{Known: true, PerSecond: 0.3}, "1", "0.3", "–"},
		{cluster.Load{PerSecond: 35}, "≥ 35", "–", "35"},
		{cluster.Load{}, "unknown", "–", "–"},
	} {
		s := sampleOf(5, 60)
		s.Cluster.Load = c.load
		if _, page := get(s, "/"); !strings.Contains(page, ">"+c.total+"</b> operations a second") {
			t.Errorf("%+v is not shown as %q", c.load, c.total)
		}
		var trend trend
		trend.add(time.Unix(0, 0), front.Stats{}, c.load)
		trend.add(time.Unix(2, 0), front.Stats{}, c.load)
		if lines := trend.charts()[0].Lines; lines[0].Latest != c.all || lines[1].Latest != c.incomplete {
			t.Errorf("%+v is drawn as %+v", c.load, lines)
		}
	}
}

func TestChartsGiveNoFigureBeforeTheFirstMeasurement(t *testing.T) {
	for _, chart := range new(trend).charts() {
		for _, line := range chart.Lines {
			if line.Latest != "–" {
				t.Errorf("%s: %s is %s", chart.Title, line.Name, line.Latest)
			}
		}
	}
}

func TestOnlyALeaderReportsLag(t *testing.T) {
	for _, leads := range []bool{false, true} {
		s := sampleOf(5, 60)
		s.Node.Groups[0].Serving = leads
		if _, metrics := get(s, "/metrics"); strings.Contains(metrics, "tappet_replica_lag_entries") != leads {
			t.Errorf("that the replica leads is %v, and that it reports a lag is not", leads)
		}
	}
}
