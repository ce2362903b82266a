package loop

import (
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	statusAgeMax = time.Second
	// After a pause of the whole process, a reader may wake before the loop does. It gives the loop this long for a turn.
	wakeTime = 100 * time.Millisecond
)

type datedStatus struct {
	*engine.Status
	plan       *placement.Map // that the engine went by
	at         time.Time
	newLeaders int
	awaitWake  sync.Once
}

func (l *Loop) describe() {
	l.status.Store(&datedStatus{Status: l.engine.Status(), plan: l.engine.Map, at: time.Now(), newLeaders: l.engine.NewLeaders()})
}

// describeIfDue does not sit on a change of leader: clients that have lost the old one are asking.
func (l *Loop) describeIfDue() {
	last := l.status.Load()
	switch age := time.Since(last.at); {
	case age >= statusIntervalMin && last.newLeaders != l.engine.NewLeaders():
		l.describe()
		l.config.LeadersChanged()
	case age >= statusInterval:
		l.describe()
	}
}

// Status returns a recent description, which must not be changed. The loop can stick while
// the rest of the process runs, as on a log that nobody reads. Its groups then commit nothing.
func (l *Loop) Status() *engine.Status {
	last := l.status.Load()
	if time.Since(last.at) < statusAgeMax {
		return last.Status
	}
	last.awaitWake.Do(func() { time.Sleep(wakeTime) })
	if next := l.status.Load(); time.Since(next.at) < statusAgeMax {
		return next.Status
	}
	stuck := *last.Status
	stuck.Groups = slices.Clone(stuck.Groups)
	for i := range stuck.Groups {
		stuck.Groups[i].Margin = consensus.Margin{}
	}
	return &stuck
}

// AgreedTime returns the time by which the node's groups run commands.
func (l *Loop) AgreedTime() time.Time { return l.status.Load().Offsets.Agreed.After(l.config.Clock()) }

// Monotonic reads the clock by which the engine runs.
func (l *Loop) Monotonic() time.Duration { return l.config.Clock().Monotonic }

// TokenTime returns the time by which forwarders should date the tokens that they send here.
func (l *Loop) TokenTime() time.Time { return l.status.Load().Offsets.Token.After(l.config.Clock()) }

// KnowsTime reports whether the node has heard enough clocks for TokenTime to be more than a guess.
func (l *Loop) KnowsTime() bool { return l.status.Load().Offsets.Known }

// DisputesTime reports whether AgreedTime may be a wrong clock's, because those that the node has heard disagree.
func (l *Loop) DisputesTime() bool { return l.status.Load().Offsets.Disputed }
