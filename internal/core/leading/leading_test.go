package leading

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

type nodes = []placement.NodeID

// A cell is five policies with no delay between them, and one group, which node 1 leads at first.
type cell struct {
	policies [6]*Policy
	states   [6]Circumstances
	cut      [6][6]bool
	config   membership.Config
	now      time.Duration

	resigned bool
	needed   bool
	backlog  [6]int // of node 1, for each peer
	padded   int    // bytes, by all
	wait     time.Duration
}

func (c *cell) Backlog(to placement.NodeID, _ placement.GroupID) int { return c.backlog[to] }
func (c *cell) Pad(_ placement.NodeID, bytes int)                    { c.padded += bytes }

func (*cell) Ending(placement.NodeID, placement.GroupID) bool { return false }
func (*cell) Saturated(placement.NodeID) bool                 { return true }
func (*cell) Rate(placement.NodeID) int                       { return 0 }
func (*cell) Unanswered(placement.NodeID) time.Duration       { return 0 }
func (*cell) Reconnect(placement.NodeID)                      {}
func (*cell) Applied() consensus.Position                     { return consensus.Position{} }
func (*cell) LeaderRank(placement.NodeID) int                 { return 0 }
func (*cell) Served() Served                                  { return Served{} }
func (*cell) Probe()                                          {}
func (*cell) Hangup(placement.NodeID)                         {}
func (*cell) Group() placement.GroupID                        { return 0 }
func (c *cell) Config() *membership.Config                    { return &c.config }
func (c *cell) Leads() bool                                   { return !c.resigned }
func (*cell) Current() bool                                   { return true }
func (c *cell) Wait() time.Duration                           { return c.wait }
func (c *cell) Stalled() bool                                 { return c.wait > time.Second }
func (c *cell) Needed() bool                                  { return c.needed }
func (*cell) Preferred() placement.NodeID                     { return 1 }
func (*cell) Going() bool                                     { return false }
func (*cell) Successors() []placement.NodeID                  { return nil }
func (*cell) HandOver(placement.NodeID)                       {}
func (c *cell) Resign()                                       { c.resigned = true }

var all = nodes{1, 2, 3, 4, 5}

func newCell() *cell {
	c := &cell{config: membership.Config{Voters: []membership.ID{1, 2, 3, 4, 5}}}
	for _, n := range all {
		others := slices.DeleteFunc(slices.Clone(all), func(m placement.NodeID) bool { return m == n })
		c.policies[n] = New(c, n, 1)
		c.policies[n].SetPeers(others, others)
	}
	c.run(time.Second)
	return c
}

func (c *cell) run(length time.Duration) {
	for end := c.now + length; c.now < end; {
		c.now += consensus.TickInterval
		for _, n := range all {
			p := c.policies[n]
			c.states[n].Now = c.now
			p.Tick(c.states[n], []Replica{c}[:wire.Bit(n == 1)])
			p.Probed(time.Millisecond)
			for _, to := range all {
				if to != n && !c.cut[n][to] && !c.cut[to][n] {
					d := wire.NewDecoder(p.HeaderFor(to, c.now).Append(nil))
					c.policies[to].Hear(n, DecodeHeader(&d), c.now)
				}
			}
		}
	}
}

func TestAStalledLeaderResignsOnlyForARival(t *testing.T) {
	for name, tc := range map[string]struct {
		hung, full, unheard, dead, copying nodes
		flows, needed, resigns             bool
	}{
		"for no reason that it knows":       {resigns: true},
		"for snapshots that any would need": {copying: nodes{2, 3}},
		"for one that another would not":    {copying: nodes{2}, resigns: true},
		"a majority, but with suspects":     {dead: nodes{5}, needed: true},
		"hung disks":                        {hung: nodes{2, 3, 4}},
		"a hung disk, and others":           {hung: nodes{2}, unheard: nodes{4, 5}, resigns: true},
		"a full disk, and others":           {full: nodes{3}, unheard: nodes{4, 5}, resigns: true},
		"a bare majority":                   {dead: nodes{4, 5}},
		"a bare majority of its own":        {unheard: nodes{4, 5}, flows: true},
	} {
		c := newCell()
		for _, n := range all {
			c.states[n].DiskFull, c.cut[1][n] = slices.Contains(tc.full, n), slices.Contains(tc.unheard, n)
			if slices.Contains(tc.hung, n) {
				c.states[n].Unsynced = time.Minute
			}
			if slices.Contains(tc.dead, n) {
				c.cut[n] = [6]bool{true, true, true, true, true, true}
			}
		}
		c.states[1].Copying, c.needed = tc.copying, tc.needed
		if c.run(time.Second); !tc.flows {
			c.wait = 2 * time.Second
		}
		if c.run(time.Second); c.resigned != tc.resigns {
			t.Errorf("%s: it resigned: %v", name, c.resigned)
		}
	}
}

// If all rested, none would stand in its turn.
func TestOnlyAMinorityRests(t *testing.T) {
	for name, tc := range map[string]struct {
		later, unheard nodes
		rests          bool
	}{
		"alone":              {rests: true},
		"with one more":      {later: nodes{2}, rests: true},
		"with two more":      {later: nodes{2, 3}},
		"and hearing nobody": {later: nodes{2, 3}, unheard: nodes{2, 3, 4, 5}, rests: true},
	} {
		c := newCell()
		c.policies[1].rest(restTime)
		c.run(time.Second)
		for _, n := range tc.later {
			c.policies[n].rest(restTime)
		}
		for _, n := range tc.unheard {
			c.cut[1][n] = true
		}
		if c.run(time.Second); (c.policies[1].own.rest > 0) != tc.rests {
			t.Errorf("%s: it says %q", name, c.policies[1].Unfit())
		}
	}
}

func TestANodeThatIsOutOfMemoryStandsAsideOnlyForOneThatHasRoom(t *testing.T) {
	c := newCell()
	c.states[1].Refuses = true
	if c.run(2 * time.Second); c.policies[1].Unfit() != "" {
		t.Error("it stands aside for nodes that are nearly full")
	}
	c.states[2].Roomy = true
	if c.run(2 * time.Second); c.policies[1].Unfit() == "" {
		t.Error("it refuses what another could take")
	}
}

func TestALateLeaderIsIgnoredOnlyByVotersThatCanDoWithoutIt(t *testing.T) {
	c := newCell()
	c.cut[2][4], c.cut[2][5] = true, true
	c.run(3 * time.Second)
	p := c.policies[2]
	p.Hear(1, Header{sent: c.now, echo: c.now - 2*time.Second}, c.now)
	if p.Overdue(1, &c.config) {
		t.Error("it ignores a leader that it needs")
	}
	if !p.Overdue(1, &membership.Config{Voters: []membership.ID{1, 2, 3}}) {
		t.Error("it heeds one that it can do without")
	}
}

func TestAGroupWaitsForEntriesThatAreCrossingButNotForEver(t *testing.T) {
	for name, tc := range map[string]struct {
		backlog [6]int
		waits   time.Duration
	}{
		"links that it needs":            {[6]int{2: 1000, 1000, 1000}, crossingTime},
		"links that it could do without": {[6]int{2: 1000, 1000}, time.Second},
	} {
		c := newCell()
		for c.backlog = tc.backlog; !c.resigned && c.wait < time.Minute; c.run(consensus.TickInterval) {
			c.wait += consensus.TickInterval
		}
		if c.wait < tc.waits || c.wait > tc.waits+stuck {
			t.Errorf("%s: it resigned after %v", name, c.wait)
		}
	}
}

func TestPeersPadTheirLinksNowAndThenWhileALeaderWaitsForItsOwn(t *testing.T) {
	c := newCell()
	c.backlog, c.wait = [6]int{2: 1000, 1000, 1000, 1000}, time.Millisecond
	if c.run(time.Second); c.padded > 0 {
		t.Error("they pad for a leader that is quick")
	}
	c.states[1].Unsynced = 2 * tolerated
	if c.run(paddingPause); c.padded != 4*3*6000 {
		t.Errorf("four peers padded their links to each other with %d bytes", c.padded)
	}
	c.backlog = [6]int{}
	c.run(stuck)
	c.padded = 0
	if c.run(5 * time.Second); c.padded > 0 {
		t.Error("they go on padding")
	}
}

func TestANodeIsSluggishOnlyBesideAMajorityThatCouldDoWithoutIt(t *testing.T) {
	for name, tc := range map[string]struct {
		slow, apart nodes
		aside       bool
	}{
		"alone":                              {slow: nodes{1}, aside: true},
		"with one more":                      {slow: nodes{1, 2}, aside: true},
		"with two more":                      {slow: nodes{1, 2, 3}},
		"and the others reach only this one": {slow: nodes{1}, apart: nodes{2, 3, 4, 5}},
	} {
		c := newCell()
		for _, n := range tc.slow {
			c.states[n].Unsynced = 30 * time.Millisecond
		}
		for _, n := range tc.apart {
			c.cut[n] = [6]bool{2: true, true, true, true}
		}
		if c.run(3 * time.Second); (c.policies[1].Unfit() != "") != tc.aside {
			t.Errorf("%s: it says %q", name, c.policies[1].Unfit())
		}
	}
}
