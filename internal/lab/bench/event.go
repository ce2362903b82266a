package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// An Event happens a third of the way through a run. Nodes come back at two thirds.
type Event string

// The events. Those that pick on nodes take the ones that have used the most CPU.
const (
	Kill      Event = "kill"
	KillTwo   Event = "kill-two"
	Pause     Event = "pause"
	PauseTwo  Event = "pause-two"
	Stop      Event = "stop"      // politely
	Restart   Event = "restart"   // every node is killed, and started again at once
	Reconnect Event = "reconnect" // the generators drop all their connections
	Expiry    Event = "expiry"    // the preloaded seats are holds, and all end
)

// Events lists them all.
var Events = []Event{Kill, KillTwo, Pause, PauseTwo, Stop, Restart, Reconnect, Expiry}

func (e Event) validate() error {
	if e != "" && !slices.Contains(Events, e) {
		return fmt.Errorf("there is no event %q: choose from %v", e, Events)
	}
	return nil
}

func (e Event) needsProcesses() bool { return e != "" && e != Reconnect && e != Expiry }

// disturbance returns the time from which the job's recovery is measured, if it has one.
func (j *Job) disturbance() (at time.Duration, disturbed bool) {
	if j.Event != "" {
		return j.Plan.Third(1), true
	}
	return j.Plan.Third(2), j.Plan.SurgeRate > 0
}

// happen does what the event does to the cluster's processes, and later undoes it.
func (e Event) happen(ctx context.Context, c *lab.Cluster, plan *load.Plan, start time.Time, say func(string, ...any)) error {
	if !e.needsProcesses() || !sleepUntil(ctx, start) {
		return nil
	}
	const choosingTime = 100 * time.Millisecond
	victims := busiest(ctx, c, start.Add(plan.Third(1)-choosingTime))
	harm, undoAt := (*lab.Node).Kill, plan.Third(2)
	switch e {
	case Kill:
		victims = victims[:1]
	case KillTwo:
		victims = victims[:min(2, len(victims))]
	case Pause:
		victims, harm = victims[:1], (*lab.Node).Pause
	case PauseTwo:
		victims, harm = victims[:min(2, len(victims))], (*lab.Node).Pause
	case Stop:
		victims, harm = victims[:1], (*lab.Node).Stop
	case Restart:
		undoAt = 0
	}
	if !sleepUntil(ctx, start.Add(plan.Third(1))) {
		return nil
	}
	var harming sync.WaitGroup
	var names []string
	for _, n := range victims {
		harming.Go(func() { harm(n) })
		names = append(names, n.Name)
	}
	say("%s: %s", e, strings.Join(names, ", "))
	harming.Wait()

	sleepUntil(ctx, start.Add(undoAt))
	say("back: %s", strings.Join(names, ", "))
	var errs []error
	for _, n := range victims {
		n.Resume()
		errs = append(errs, n.Start())
	}
	return errors.Join(errs...)
}

// busiest returns the nodes in order of the CPU time that they use from now until the given time.
func busiest(ctx context.Context, c *lab.Cluster, until time.Time) []*lab.Node {
	before := c.Usage()
	sleepUntil(ctx, until)
	used := map[*lab.Node]time.Duration{}
	for i, after := range c.Usage() {
		used[c.Nodes[i]] = after.CPU - before[i].CPU
	}
	return slices.SortedFunc(slices.Values(c.Nodes), func(a, b *lab.Node) int { return cmp.Compare(used[b], used[a]) })
}
