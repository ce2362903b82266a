package dispatch

import (
	"testing"
	"time"
)

// Whoever is asked names node 1, as the small side of a split may.
func TestAStaleRouteDoesNotKeepAWriteFromASlowLeader(t *testing.T) {
	var f *fakeCluster
	f = startFake(t, 2, func(node int, _ string) string {
		if node == 1 {
			return "-MOVED 7629 " + f.addrs[0]
		}
		time.Sleep(3 * stallAfter)
		return "+OK"
	})
	f.leader.Store(1)
	if r := f.dial(t, Options{Timeout: 20 * time.Second}).do(t.Context(), write); r.Outcome != Done {
		t.Fatalf("%+v", r)
	}
}

func TestPatienceFollowsANodesAnswers(t *testing.T) {
	const ms = time.Millisecond
	type calls struct {
		count int
		each  time.Duration
	}
	for name, tc := range map[string]struct {
		history     []calls
		least, most time.Duration
	}{
		"a quick node":             {[]calls{{100, 20 * ms}}, stallAfter, stallAfter},
		"a slow one":               {[]calls{{3, 500 * ms}}, 900 * ms, 1000 * ms},
		"a very slow one":          {[]calls{{9, 2000 * ms}}, 2000 * ms, patienceMax},
		"one that was paused":      {[]calls{{100, 20 * ms}, {1, 3000 * ms}}, stallAfter, 2 * stallAfter},
		"one with slow writes":     {[]calls{{3, 500 * ms}, {50, 20 * ms}}, 500 * ms, 1000 * ms},
		"one that is quick by now": {[]calls{{3, 500 * ms}, {500, 20 * ms}}, stallAfter, stallAfter},
	} {
		var p pace
		now := time.Now()
		for _, calls := range tc.history {
			for range calls.count {
				sent := now
				for ; now.Sub(sent) < calls.each; now = now.Add(patrolInterval) {
					p.observe(now, false, sent)
				}
				p.observe(now, true, time.Time{})
			}
		}
		p.observe(now.Add(tc.least), false, now)
		early := p.stalled()
		if p.observe(now.Add(tc.most+ms), false, now); early || !p.stalled() {
			t.Errorf("%s is waited for %v", name, p.patience())
		}
	}
}
