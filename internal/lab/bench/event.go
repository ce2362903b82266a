package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// An Event happens a third of the way through a run. Nodes come back at two thirds. A Job may choose other times.
type Event string

// The events. Those that pick on nodes take the ones that have used the most CPU.
const (
	Kill      Event = "kill"
	KillTwo   Event = "kill-two"
	Pause     Event = "pause"
	PauseTwo  Event = "pause-two"
	Cut       Event = "cut"       // from the other nodes; clients still reach it
	SlowDisk  Event = "slow-disk" // each sync takes slowSync longer
	Stop      Event = "stop"      // politely
	Restart   Event = "restart"   // every node is killed, and started again at once
	Reconnect Event = "reconnect" // the generators drop all their connections
	Expiry    Event = "expiry"    // the preloaded seats are holds, and all end
)

const slowSync = 100 * time.Millisecond

// symptoms has the events that a node does to itself, and what it must then say it felt.
var symptoms = map[Event]fault.Symptom{Cut: fault.Blocked, SlowDisk: fault.DiskSlowed}

// Events lists them all.
var Events = []Event{Kill, KillTwo, Pause, PauseTwo, Cut, SlowDisk, Stop, Restart, Reconnect, Expiry}

func (e Event) validate() error {
	if e != "" && !slices.Contains(Events, e) {
		return fmt.Errorf("there is no event %q: choose from %v", e, Events)
	}
	return nil
}

func (e Event) needsProcesses() bool { return e != "" && e != Reconnect && e != Expiry }

// suits reports whether the event can be made to happen to a target.
func (e Event) suits(t *Target) bool {
	if _, injected := symptoms[e]; injected {
		return t.cluster != nil || e == Cut && t.Cut != nil
	}
	return !e.needsProcesses() || len(t.Processes) > 0
}

func (e Event) describe() string {
	if e.needsProcesses() && e != Restart {
		return string(e) + ": the busiest server"
	}
	return string(e)
}

// eventBegins returns when the event happens, from the start.
func (j *Job) eventBegins() time.Duration { return cmp.Or(j.EventAt, j.Plan.Third(1)) }

// eventEnds returns when it is over.
func (j *Job) eventEnds() time.Duration {
	if j.Event.needsProcesses() && j.Event != Restart {
		return j.eventBegins() + cmp.Or(j.Outage, j.Plan.Third(1))
	}
	return j.eventBegins()
}

// disturbance returns the time from which the job's recovery is measured, if it has one.
func (j *Job) disturbance() (at time.Duration, disturbed bool) {
	if j.Event != "" {
		return j.eventBegins(), true
	}
	return j.Plan.Third(2), j.Plan.SurgeRate > 0
}

// Prepare is the lab.Config.Prepare of a cluster on which the event is to happen.
func (e Event) Prepare(n *lab.Node) {
	if _, injected := symptoms[e]; injected {
		n.AcceptFaults()
	}
}

// happen does what the event does to the target's processes, and later undoes it.
func (j *Job) happen(ctx context.Context, t *Target, start time.Time, say func(string, ...any)) error {
	e := j.Event
	if !e.needsProcesses() || !pause.Until(ctx, start) {
		return nil
	}
	const choosingTime = 100 * time.Millisecond
	victims := busiest(ctx, t.Processes, start.Add(j.eventBegins()-choosingTime))
	switch e {
	case Restart:
	case KillTwo, PauseTwo:
		victims = victims[:min(2, len(victims))]
	default:
		victims = victims[:1]
	}
	if !pause.Until(ctx, start.Add(j.eventBegins())) {
		return nil
	}
	if e == Cut && t.Cut != nil {
		defer t.Cut(victims[0])()
		pause.Until(ctx, start.Add(j.eventEnds()))
		return nil
	}
	var harming errgroup.Group
	var names []string
	for _, n := range victims {
		harming.Go(func() error { return e.harm(t.cluster, n) })
		names = append(names, n.Name)
	}
	say("%s: %s", e, strings.Join(names, ", "))
	errs := []error{harming.Wait()}

	pause.Until(ctx, start.Add(j.eventEnds()))
	if symptom, injected := symptoms[e]; injected && ctx.Err() == nil && !victims[0].Felt(symptom) {
		errs = append(errs, fmt.Errorf("the event %s never touched %s, so the run shows nothing", e, names[0]))
	}
	say("back: %s", strings.Join(names, ", "))
	for _, n := range victims {
		n.Resume()
		errs = append(errs, n.Start())
	}
	if _, injected := symptoms[e]; injected {
		for _, n := range t.Processes {
			errs = append(errs, n.Suffer(fault.Conditions{}))
		}
	}
	return errors.Join(errs...)
}

func (e Event) harm(c *lab.Cluster, victim *lab.Process) error {
	switch e {
	case Kill, KillTwo, Restart:
		victim.Kill()
	case Pause, PauseTwo:
		victim.Pause()
	case Stop:
		victim.Stop()
	case SlowDisk:
		return victim.Suffer(fault.Conditions{SyncDelay: slowSync})
	case Cut:
		return c.Isolate(c.Nodes[slices.IndexFunc(c.Nodes, func(n *lab.Node) bool { return &n.Process == victim })])
	}
	return nil
}

// busiest returns the processes in order of the CPU time that they use from now until the given time.
func busiest(ctx context.Context, processes []*lab.Process, until time.Time) []*lab.Process {
	used := map[*lab.Process]time.Duration{}
	for _, p := range processes {
		used[p] = -p.Usage().CPU
	}
	pause.Until(ctx, until)
	for _, p := range processes {
		used[p] += p.Usage().CPU
	}
	return slices.SortedFunc(slices.Values(processes), func(a, b *lab.Process) int { return cmp.Compare(used[b], used[a]) })
}
