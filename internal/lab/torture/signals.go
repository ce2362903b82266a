package torture

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// How long docs/guarantees.md lets a signal be wrong: a leader's own word, and any node's.
	ownLagMax, hearsayLagMax = 2 * time.Second, 5 * time.Second

	momentLasts  = 500 * time.Millisecond
	signalsEvery = momentLasts / 2
)

// signals sets what nodes said of one group beside what became of its writes.
type signals struct {
	mu      sync.Mutex
	moments []moment // from beginningOfTime on
}

type moment struct {
	wrote, wrotePromptly bool
	// Whether any node was heard, whether any said that the group serves, and whether its leader did.
	asked, said, leaderSaid bool
}

var beginningOfTime = time.Now()

func (s *signals) note(at time.Time, edit func(*moment)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := int(at.Sub(beginningOfTime) / momentLasts)
	for i >= len(s.moments) {
		s.moments = append(s.moments, moment{})
	}
	edit(&s.moments[i])
}

// wrote counts a write when it is answered. One that was sent to a stopped group may wait, and succeed later.
func (s *signals) wrote(sent, answered time.Time) {
	prompt := answered.Sub(sent) < momentLasts
	s.note(answered, func(m *moment) { m.wrote, m.wrotePromptly = true, m.wrotePromptly || prompt })
}

func (s *signals) heard(at time.Time, serves, fromLeader bool) {
	s.note(at, func(m *moment) {
		m.asked, m.said, m.leaderSaid = true, m.said || serves, m.leaderSaid || serves && fromLeader
	})
}

// readSignals keeps asking one node about every group.
func (s *scene) readSignals(ctx context.Context, m *member) {
	for ; ctx.Err() == nil; pause.For(ctx, signalsEvery) {
		var o cluster.Overview // which the page and the metrics are drawn from
		if m.administer(ctx, "overview", nil, &o) != nil {
			continue
		}
		_, unready := m.Fetch(ctx, "/readyz")
		var self placement.NodeID
		for _, n := range o.Nodes {
			if n.Name == m.Name && n.Client == m.Addr { // the newest, if its directory was replaced
				self = n.ID
			}
		}
		for _, probed := range s.groups {
			g := o.Groups[o.Slots.GroupOf(placement.Slot([]byte(probed.tag)))]
			vouched := unready == nil && slices.Contains(g.Members, self)
			probed.signals.heard(time.Now(), g.Serves() || vouched, g.Leader == self)
		}
	}
}

// weigh is for when the probes have ended.
func (s *signals) weigh(tag string, p *promises) {
	for _, lie := range []struct {
		what   string
		lagMax time.Duration
		worst  *tally
		told   func(moment) bool
	}{
		{"its leader said that it served, and no write succeeded", ownLagMax, &p.ownWord, func(m moment) bool { return m.leaderSaid && !m.wrote }},
		{"some node said that it served, and no write succeeded", hearsayLagMax, &p.truthful, func(m moment) bool { return m.said && !m.wrote }},
		// A node that is cut off cannot know better, so this goes by the most hopeful, as the alerts do.
		{"no node said that it served, and it did", hearsayLagMax, &p.truthful, func(m moment) bool { return m.asked && !m.said && m.wrotePromptly }},
	} {
		var lasted time.Duration
		for i, m := range s.moments {
			lasted += momentLasts
			if !lie.told(m) {
				lasted = 0
			}
			if m.asked {
				until := beginningOfTime.Add(time.Duration(i+1) * momentLasts)
				p.truthful.check(lasted <= lie.lagMax, "group {%s}: for %v until %s, %s", tag, lasted, until.Format("15:04:05.000"), lie.what)
				lie.worst.measure(lasted)
			}
		}
	}
}
