// Package torture attacks a cluster of real processes under the booking load, and
// reports on each promise that the store makes.
//
// Faults come in episodes, drawn from a seed. The next waits until the cluster has
// healed itself. Meanwhile the checker follows the load's history, and
// probes test single promises directly.
package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/judge"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/typed"
)

const (
	// leaseMax is what docs/guarantees.md allows, by the leader's clock. It must not follow the store's own constant.
	leaseMax = 400 * time.Millisecond

	// Nobody knows how long the cluster will take to heal, so the load goes on until it is stopped.
	loadLasts = 10 * 365 * 24 * time.Hour

	checkAllowance = 10 * time.Minute // at least; an inconclusive check fails the run

	// Faults may fail some requests. If they fail more, too little was tested.
	answeredShareMin = 0.8
	// A fault can miss, as when a flipped bit lands in unused space.
	bittenShareMin = 0.75
)

// A Plan says what to do. Equal plans draw the same faults, though real processes
// never answer them in quite the same way.
type Plan struct {
	Seed   uint64
	Faults []Fault
	// Duration is for how long episodes are begun. With none, each fault strikes once, in order.
	Duration time.Duration
	// Overlap lets an episode take out two nodes in different ways, on a bad network.
	Overlap bool
	// Forwarded sends the load through a proxy and the plain addresses, with no tokens of its own.
	Forwarded bool
	// CheckAfterwards checks the history from a file, so that a wrong answer does not end the run.
	CheckAfterwards bool
	// Watching is the share of conditional writes that are made of WATCH, a read and a transaction, which puts those under every fault.
	// It is 0 by default, as each takes three round trips and so changes the waits. Raise it if you rely on WATCH. See journal/watch.md.
	Watching float64

	// Cluster.Dir, if empty, is a temporary directory that is kept only if the run fails.
	Cluster lab.Config
	Load    load.Plan // its seed and duration are set from the above

	Progress func(format string, args ...any)
}

// DefaultLoad is the peak's mix, at a rate that a laptop holds.
func DefaultLoad() load.Plan {
	plan := load.Peak()
	plan.Seats, plan.Rate = 100_000, 10_000
	plan.Warmup, plan.Hold, plan.Impatient = 0, 2*time.Second, true
	return plan
}

// A Report is what a run found.
type Report struct {
	Seed     uint64    `json:"seed"`
	Passed   bool      `json:"passed"`
	Promises []Promise `json:"promises"`
	Strikes  []Strike  `json:"strikes"`

	Operations int          `json:"operations"` // in the history
	Verdict    string       `json:"verdict"`
	CaughtLive bool         `json:"caught_live,omitempty"` // it was found invalid while the load went on
	Following  *judge.Cost  `json:"following,omitempty"`
	Load       *load.Report `json:"load"`
	// Dir has the nodes' logs and disks, if they were kept, and the history of a run that failed, unless that was long.
	Dir string `json:"dir,omitempty"`

	plan        Plan
	loadEnded   time.Duration // on the clock of the strikes
	checked     check.Result
	historyKept bool
}

// Run carries out the plan. An error means that there is no verdict; a broken promise is not one.
func Run(ctx context.Context, plan Plan) (report *Report, err error) {
	if err := plan.settle(); err != nil {
		return nil, err
	}
	report = &Report{Seed: plan.Seed, Dir: plan.Cluster.Dir, plan: plan}
	if report.Dir == "" {
		if report.Dir, err = os.MkdirTemp("", "tappet-torture-"); err != nil {
			return nil, err
		}
		defer func(r *Report) {
			if r.Passed || ctx.Err() != nil {
				_ = os.RemoveAll(r.Dir) // nothing more can be done about it
				r.Dir = ""
			}
		}(report)
		plan.Cluster.Dir = report.Dir
	}

	s := &scene{groups: findGroups(plan.Cluster.Groups), layers: map[int]layer{}}
	if plan.hasLeases() {
		s.lease = time.Duration(math.Ceil(float64(leaseMax) / (1 - clockDrift)))
	}
	err = s.attack(ctx, &plan, report)
	if s.referee != nil {
		defer s.referee.Close()
	}
	if err == nil {
		err = s.weigh(ctx, report)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, fmt.Errorf("%w; the nodes' logs are in %s", err, report.Dir)
	}
	return report, nil
}

// hasLeases reads the nodes' flags as they do, and the environment that they inherit. They will refuse what is wrong in either.
func (p *Plan) hasLeases() bool {
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	text := flags.String("leases", os.Getenv("TAPPET_LEASES"), "")
	flags.Lookup("leases").NoOptDefVal = "true"
	_ = flags.Parse(p.Cluster.Flags)
	leases, _ := strconv.ParseBool(typed.Trim(*text))
	return leases
}

func (p *Plan) settle() error {
	p.Cluster.Nodes, p.Cluster.Groups = cmp.Or(p.Cluster.Nodes, 5), cmp.Or(p.Cluster.Groups, 60)
	p.Cluster.Prepare = (*lab.Node).AcceptFaults
	p.Cluster.Flags = append([]string{"--memory-bytes", fmt.Sprint(dataBytesFor(&p.Load))}, p.Cluster.Flags...) // a later one wins
	p.Load.Seed, p.Load.Duration = p.Seed, loadLasts
	if slices.ContainsFunc(p.Faults, func(f Fault) bool { return f.Name == "clock-drift" }) {
		p.Load.ClockRateError += clockDrift
	}
	if p.Progress == nil {
		p.Progress = func(string, ...any) {}
	}
	if err := lab.RequireEmpty(p.Cluster.Dir); err != nil { // faults destroy data
		return err
	}
	switch {
	case p.Cluster.Nodes < 5 || p.Cluster.Groups < 1:
		return errors.New("faults take out two nodes at once, so there must be at least 5, and a group")
	case p.Cluster.Groups > placement.GroupsMax:
		return fmt.Errorf("there may be at most %d groups", placement.GroupsMax)
	case !(p.Watching >= 0 && p.Watching <= 1):
		return errors.New("the share of writes that watch must be from 0 to 1")
	case p.Duration < 0 || p.Duration == 0 && len(p.Faults) == 0:
		return errors.New("there is nothing to do: give a duration or a fault")
	}
	return p.Load.Validate()
}

// attack is the part of a run for which the cluster lives.
func (s *scene) attack(ctx context.Context, plan *Plan, report *Report) (err error) {
	plan.Progress("Starting %d nodes with %d groups ...", plan.Cluster.Nodes, plan.Cluster.Groups)
	plan.Cluster.MustBeNamed, plan.Cluster.Plain = true, plan.Forwarded
	if s.cluster, err = lab.Start(ctx, plan.Cluster); err != nil {
		return err
	}
	defer s.cluster.Close()

	// The probes have a client of their own, so that they do not queue behind the load's backlog.
	options := s.cluster.ClientOptions()
	options.Timeout = 2 * outageMax
	prober, err := client.Dial(ctx, options)
	if err != nil {
		return err
	}
	defer prober.Close()
	s.router.watching = plan.Watching
	defer s.router.close()
	if err := s.router.dial(ctx, options); err != nil {
		return err
	}
	if plan.Forwarded {
		s.router.forwarded = new(forwarders)
		defer s.router.forwarded.close()
		if err := s.router.forwarded.start(ctx, s.cluster); err != nil {
			return err
		}
	}

	plan.Progress("Loading %d seats ...", plan.Load.Seats)
	if s.run, err = load.Prepare(ctx, plan.Load, &s.router); err != nil {
		return err
	}
	if plan.Load.HotRate > 0 { // Its group may give all other slots away, and that of its probe too.
		s.groups = append(s.groups, &probedGroup{tag: string(placement.Tag([]byte(s.run.HotSeat())))})
	}
	if s.referee, err = judge.Start(s.run, plan.Load, judge.Options{
		Live: !plan.CheckAfterwards, History: filepath.Join(report.Dir, "history.jsonl.zst"), Evidence: true, Binary: plan.Cluster.Binary, Say: plan.Progress,
	}); err != nil {
		return err
	}

	var stop context.CancelFunc
	s.probing, stop = context.WithCancel(ctx)
	defer stop()
	for _, n := range s.cluster.Nodes {
		s.admit(n)
	}
	s.startProbes(prober)
	s.probes.Go(func() { s.keepBackingUp(filepath.Join(report.Dir, "backup")) })
	s.watchBounds(s.everyone()[0])
	plan.Progress("Selling them at %.0f requests a second, with faults from seed %d:", plan.Load.Rate, plan.Seed)
	start := time.Now()
	s.probes.Go(func() {
		s.referee.Drive(s.probing, start, func() { s.wrong.Store(true) })
		report.loadEnded = time.Since(start)
	})
	report.Strikes = s.torment(ctx, plan, start)
	stop()
	s.probes.Wait()

	plan.Progress("Reading every seat back ...")
	if _, err := s.run.Sweep(ctx); err != nil {
		s.promises.recovers.broken("%v", err)
	}
	if err := s.cluster.Crashed(); err != nil && s.promises.recovers.Broken == 0 {
		s.promises.recovers.broken("%v", err)
	}
	if s.promises.anyBroken() {
		s.cluster.Each((*lab.Node).Abort)
	}
	return nil
}

// weigh checks what the load recorded, and that the run was worth something.
func (s *scene) weigh(ctx context.Context, report *Report) error {
	p, plan := &s.promises, &report.plan
	report.Load = s.run.Report()
	answered, failed := report.Load.Answered(), report.Load.Failed()
	p.weighEffort(report, answered, failed)
	for _, problem := range report.Load.Problems(&plan.Load) {
		p.thorough.broken("%s", problem)
	}
	if plan.Watching > 0 {
		p.thorough.check(s.router.watched.Load() > 0, "no write that watched its keys took effect")
	}
	p.weighStrikes(report)
	for _, g := range s.groups {
		g.signals.weigh(g.tag, p)
	}

	plan.Progress("Auditing %d requests ...", answered+failed)
	err := s.run.Audit()
	p.soldOnce.check(err == nil, "%v", err)

	kept, err := s.referee.End()
	if err != nil {
		return err
	}
	v, err := s.referee.Verdict(ctx, max(checkAllowance, 2*report.Load.Elapsed))
	if err != nil {
		return err
	}
	report.checked, report.Following, report.CaughtLive = v.Result, v.Cost, v.Early
	report.Operations, report.Verdict = v.Ops, v.Verdict.String()
	p.linearizable.check(v.Verdict == check.Valid, "%v", v.Result)

	report.Promises = p.list(report)
	report.Passed = !slices.ContainsFunc(report.Promises, func(p Promise) bool { return p.Broken > 0 })
	if report.historyKept = kept && !report.Passed; kept && report.Passed {
		err = os.Remove(s.referee.History)
	}
	return err
}

func (p *promises) weighEffort(r *Report, answered, failed int64) {
	p.thorough.check(answered > 0 && float64(answered) >= answeredShareMin*float64(answered+failed),
		"only %d of %d requests were answered: lower the rate", answered, answered+failed)
	p.thorough.check(len(r.plan.Faults) == 0 || r.bitten() > 0 && float64(r.bitten()) >= bittenShareMin*float64(len(r.Strikes)),
		"only %d of %d faults bit", r.bitten(), len(r.Strikes))
}

// weighStrikes requires load during every fault: the checker and the audit see nothing else.
func (p *promises) weighStrikes(r *Report) {
	for _, s := range r.Strikes {
		var due int64
		for i := int(s.From / time.Second); i <= int(s.To/time.Second) && i < len(r.Load.Seconds); i++ {
			due += r.Load.Seconds[i].All().Count()
		}
		p.thorough.check(due > 0 && s.To <= r.loadEnded, "%s, from %v to %v, was not under load throughout: %d requests were due, and the load ended at %v",
			s.Fault, s.From.Round(time.Millisecond), s.To.Round(time.Millisecond), due, r.loadEnded.Round(time.Millisecond))
	}
}

func (r *Report) bitten() (n int) {
	for _, s := range r.Strikes {
		if s.Evidence != "" {
			n++
		}
	}
	return n
}
