package view

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
)

// leading describes group 1, which the node leads unless the term is 0.
func leading(term, ops uint64) []group.Status {
	return []group.Status{{Status: consensus.Status{Group: 1, Serving: term > 0, Term: term}, Counts: group.Counts{Ops: ops}}}
}

func TestARateIsMeasuredOrUnknown(t *testing.T) {
	var rates Rates
	for _, step := range []struct {
		what      string
		second    time.Duration
		term, ops uint64
		want      news.Rate
	}{
		{"a new leader", 0, 1, 500, news.Rate{}},
		{"within the first window", 1, 1, 501, news.Rate{}},
		{"a trickle", 2, 1, 501, news.Rate{Known: true, PerSecond: 0.5}},
		{"a load", 4, 1, 2501, news.Rate{Known: true, PerSecond: 1000}},
		{"a small change", 6, 1, 4503, news.Rate{Known: true, PerSecond: 1001}},
		{"idle", 8, 1, 4503, news.Rate{Known: true}},
		{"another node led in between", 10, 3, 4503, news.Rate{}},
		{"measured again", 12, 3, 4523, news.Rate{Known: true, PerSecond: 10}},
		{"deposed", 13, 0, 4523, news.Rate{}},
	} {
		rates.Measure(leading(step.term, step.ops), 5, step.second*time.Second)
		if got := rates.Of(1); got != step.want {
			t.Errorf("%s: got %+v, want %+v", step.what, got, step.want)
		}
	}
}

func TestALargeClusterReportsRatesAtMostTwentyTimesASecond(t *testing.T) {
	const nodes, seconds = 1000, 500
	var rates Rates
	changes := 0
	for second := range uint64(seconds + 1) {
		before := rates.Of(1)
		rates.Measure(leading(1, second*second), nodes, time.Duration(second)*time.Second)
		if rates.Of(1) != before {
			changes++
		}
	}
	if got := nodes * changes / seconds; got != 20 {
		t.Errorf("%d reports a second", got)
	}
}
