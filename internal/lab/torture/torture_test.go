package torture

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestEpisodesFollowTheSeedCoverEveryFaultAndSpareAMajority(t *testing.T) {
	deal := func(seed uint64) (names []string) {
		d := dealer{plan: &Plan{Faults: Faults, Duration: time.Hour, Overlap: true}, random: rand.New(rand.NewPCG(seed, 0))}
		for range Faults {
			episode, nodesOut := d.episode(), 0
			for _, f := range episode {
				nodesOut += [...]int{weather: 0, oneNode: 1, wholeScene: 2}[f.reach]
			}
			if nodesOut > 2 {
				t.Fatalf("%v leaves no majority", episode)
			}
			names = append(names, episode[0].Name)
		}
		return names
	}
	for seed := range uint64(100) {
		names := deal(seed)
		if !slices.Equal(names, deal(seed)) || slices.Equal(names, deal(seed+1)) {
			t.Fatalf("seed %d does not decide the order", seed)
		}
		if slices.Sort(names); len(slices.Compact(names)) != len(Faults) {
			t.Fatalf("seed %d repeats a fault before it has used all", seed)
		}
	}
}

func TestWrongRepliesAreBreaches(t *testing.T) {
	number := func(n int64) resp.Value { return resp.Value{Kind: resp.Int, Int: n} }
	text := func(s string) resp.Value { return resp.Value{Kind: resp.Bulk, Text: s} }
	refusal := resp.Value{Kind: resp.Error}
	for _, tc := range []struct {
		name   string
		cutOff bool
		query  query
		age    time.Duration
		reply  resp.Value
		broken bool
	}{
		{"a fresh read", false, query{kind: readCount, count: 7}, 0, text("7"), false},
		{"a stale read", false, query{kind: readCount, count: 7}, 0, text("6"), true},
		{"a vanished key", false, query{kind: readCount, count: 7}, 0, resp.Value{Kind: resp.Null}, true},
		{"a write in order", false, query{kind: incrOwn}, 0, number(6), false},
		{"a write seen before its turn", false, query{kind: incrOwn}, 0, number(5), true},
		{"a read that missed the write before it", false, query{kind: readOwn}, 0, text("4"), true},
		{"a minority that refuses", true, query{kind: incrOwn}, time.Second, refusal, false},
		{"a minority that serves", true, query{kind: incrOwn}, time.Second, number(6), true},
		{"a minority that keeps silent", true, query{kind: incrOwn}, 4 * time.Second, refusal, true},
	} {
		s, m, g := &scene{}, &member{Node: &lab.Node{}}, &probedGroup{}
		if tc.cutOff {
			m.cutOff.all = []span{{time.Now().Add(-time.Minute), endOfTime}}
		}
		tc.query.group, tc.query.sent = g, time.Now().Add(-tc.age)
		if s.judge(m, tc.query, tc.reply, map[*probedGroup]int64{g: 5}); s.promises.anyBroken() != tc.broken {
			t.Errorf("%s: broken is %v", tc.name, !tc.broken)
		}
	}
}

func TestALeaseExcusesOnlyFreshReadsWhileItLasts(t *testing.T) {
	for _, tc := range []struct {
		query    query
		sinceCut time.Duration
		broken   bool
	}{
		{query{kind: readCount, count: 7}, 300 * time.Millisecond, false},
		{query{kind: readCount, count: 8}, 300 * time.Millisecond, true},
		{query{kind: readCount, count: 7}, 500 * time.Millisecond, true},
		{query{kind: incrOwn}, time.Millisecond, true},
	} {
		s, m := &scene{lease: 400 * time.Millisecond}, &member{Node: &lab.Node{}}
		tc.query.group, tc.query.sent = &probedGroup{}, time.Now()
		m.cutOff.all = []span{{tc.query.sent.Add(-tc.sinceCut), endOfTime}}
		if s.judge(m, tc.query, resp.Value{Kind: resp.Int, Int: 7}, map[*probedGroup]int64{}); s.promises.anyBroken() != tc.broken {
			t.Errorf("%+v", tc)
		}
	}
}

func TestOnlyTimeWithoutAMajorityIsExcused(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	s := spans{all: []span{{at(0), at(5)}, {at(12), at(20)}}}
	for want, gap := range map[time.Duration]span{2: {at(10), at(21)}, 6: {at(11), at(26)}, 7: {at(1), at(13)}, 9: {at(21), at(30)}} {
		if got := s.longestOutside(gap.from, gap.to); got != want*time.Second {
			t.Errorf("%v: got %v", gap, got)
		}
	}
}

func TestARunThatTestedNothingFails(t *testing.T) {
	bit, missed := Strike{Evidence: "it did"}, Strike{}
	for _, tc := range []struct {
		strikes          []Strike
		answered, failed int64
		broken           bool
	}{
		{[]Strike{bit, bit, bit, missed}, 90, 10, false},
		{[]Strike{bit, missed}, 100, 0, true},
		{nil, 100, 0, true},
		{[]Strike{bit}, 70, 30, true},
		{[]Strike{bit}, 0, 0, true},
	} {
		var p promises
		if p.weighEffort(&Report{Strikes: tc.strikes, plan: Plan{Faults: Faults}}, tc.answered, tc.failed); p.anyBroken() != tc.broken {
			t.Errorf("%+v", tc)
		}
	}
}

func TestARunFailsIfAFaultStruckWithoutLoad(t *testing.T) {
	busy := load.Second{Split: load.Split{Reads: load.Waits{Failed: 1}}}
	for _, tc := range []struct {
		name     string
		from, to time.Duration // in milliseconds
		broken   bool
	}{
		{"under load", 100, 1900, false},
		{"while nothing was due", 2100, 2900, true},
		{"until after the load", 3100, 4100, true},
		{"after the load", 9000, 9900, true},
	} {
		var p promises
		p.weighStrikes(&Report{
			Strikes: []Strike{{From: tc.from * time.Millisecond, To: tc.to * time.Millisecond}},
			Load:    &load.Report{Seconds: []load.Second{busy, busy, {}, busy}}, loadEnded: 4 * time.Second,
		})
		if p.anyBroken() != tc.broken {
			t.Errorf("%s: broken is %v", tc.name, !tc.broken)
		}
	}
}

func TestTheLoadHasNoEndOfItsOwn(t *testing.T) {
	for _, duration := range []time.Duration{0, time.Minute} {
		plan := Plan{Faults: Faults[:1], Duration: duration, Load: DefaultLoad()}
		if err := plan.settle(); err != nil || plan.Load.Duration < 1000*time.Hour {
			t.Errorf("with faults for %v, the load lasts %v: %v", duration, plan.Load.Duration, err)
		}
	}
}

func TestThePageShowsTheCounterexample(t *testing.T) {
	keys := []string{"<seat 14C>"}
	checked, err := check.Ops(t.Context(), []history.Op{
		{Kind: history.Set, Keys: keys, Values: []string{"ann"}, Call: 1, Return: 2, Outcome: history.OK},
		{Kind: history.Get, Keys: keys, Saw: []history.Value{{}}, Call: 3, Return: 4, Outcome: history.OK},
	}, check.Options{})
	if err != nil {
		t.Fatal(err)
	}
	report := Report{Load: &load.Report{}, plan: Plan{Load: DefaultLoad()}, checked: checked}
	var page strings.Builder
	if err := report.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	if text := page.String(); !strings.Contains(text, "FAILED") || !strings.Contains(text, "seat 14C") || strings.Contains(text, "<seat") {
		t.Fatal(text)
	}
	path := filepath.Join(t.TempDir(), "page.html")
	if err := errors.Join(lab.WritePage(path, report.WriteHTML), lab.CheckPage(path)); err != nil {
		t.Errorf("the next run could not replace this one's page: %v", err)
	}
}

func TestADiskIsSlowedFurtherOnlyIfItDoesNotStandOut(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct{ delay, peers, want time.Duration }{
		{20 * ms, 0, 20 * ms}, {20 * ms, 6 * ms, 20 * ms}, {30 * ms, 10 * ms, 40 * ms}, {50 * ms, 150 * ms, 600 * ms},
		{50 * ms, time.Hour, syncDelayMax}, {syncDelayMax, time.Hour, syncDelayMax},
	} {
		if got := slower(tc.delay, tc.peers); got != tc.want {
			t.Errorf("%v beside peers at %v: got %v, want %v", tc.delay, tc.peers, got, tc.want)
		}
	}
}
