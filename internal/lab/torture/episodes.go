package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// calm is the time without faults before each episode.
const calm = time.Second

// A Strike is a fault that was carried out.
type Strike struct {
	Fault  string        `json:"fault"`
	Detail string        `json:"detail"`
	From   time.Duration `json:"from_ns"` // since the load began
	To     time.Duration `json:"to_ns"`
	// Evidence shows that the fault bit. It is empty if it did not.
	Evidence string `json:"evidence"`
}

// A dealer draws episodes: faults that strike together. It goes through all the
// faults before it repeats one.
type dealer struct {
	plan   *Plan
	random *rand.Rand
	deck   []Fault
}

func (d *dealer) episode() []Fault {
	if len(d.deck) == 0 {
		d.deck = slices.Clone(d.plan.Faults)
		if d.plan.Duration > 0 {
			d.random.Shuffle(len(d.deck), func(i, j int) { d.deck[i], d.deck[j] = d.deck[j], d.deck[i] })
		}
	}
	first := d.deck[0]
	d.deck = d.deck[1:]
	episode := []Fault{first}
	maybeAdd := func(r reach) {
		others := slices.DeleteFunc(slices.Clone(d.plan.Faults), func(f Fault) bool { return f.reach != r })
		if d.plan.Overlap && len(others) > 0 && d.random.IntN(2) == 0 {
			episode = append(episode, others[d.random.IntN(len(others))])
		}
	}
	if first.reach != wholeScene {
		maybeAdd(oneNode)
	}
	if first.reach != weather {
		maybeAdd(weather)
	}
	return episode
}

// A cast has the draws that shape an episode. They all come from the seed, whatever the timing.
type cast struct {
	order []int    // of the nodes, victims first
	seeds []uint64 // one for each fault
}

func (d *dealer) cast(episode []Fault, nodes int) cast {
	c := cast{order: d.random.Perm(nodes)}
	for range episode {
		c.seeds = append(c.seeds, d.random.Uint64())
	}
	return c
}

// torment carries out episodes one after another. It ends early if a promise is
// broken, since the cluster's logs are then worth more than further faults.
func (s *scene) torment(ctx context.Context, plan *Plan, start time.Time) (strikes []Strike) {
	d := dealer{plan: plan, random: rand.New(rand.NewPCG(plan.Seed, 0))}
	s.await(ctx, "the new cluster to be whole", func() error { return s.whole(ctx) })
	for played := 0; ; played++ {
		pause.For(ctx, calm)
		finished := time.Since(start) >= plan.Duration && (plan.Duration > 0 || len(d.deck) == 0 && played > 0)
		if finished || ctx.Err() != nil || s.promises.anyBroken() || s.wrong.Load() {
			return strikes
		}
		if len(plan.Faults) == 0 {
			continue
		}
		end := s.troubled.begin()
		for _, strike := range s.play(ctx, &d, start) {
			plan.Progress("%5.1fs  %-18s %-28s %s", strike.From.Seconds(), strike.Fault, strike.Detail, strike.Outcome())
			strikes = append(strikes, strike)
		}
		healed := time.Now()
		if s.await(ctx, "the cluster to be whole again", func() error { return s.whole(ctx) }) {
			err := s.cluster.Crashed()
			s.promises.recovers.check(err == nil, "%v", err)
			s.promises.recovers.measure(time.Since(healed))
		}
		end()
	}
}

// Outcome is the evidence, or that there is none.
func (s Strike) Outcome() string {
	if s.Evidence == "" {
		return "did not bite"
	}
	return s.Evidence
}

// play starts the next episode's faults within half a second of each other, each on its own victim.
func (s *scene) play(ctx context.Context, d *dealer, start time.Time) []Strike {
	episode, everyone := d.episode(), s.everyone()
	cast := d.cast(episode, len(everyone))
	var nodes []*member
	for _, i := range cast.order {
		nodes = append(nodes, everyone[i])
	}
	strikes := make([]Strike, len(episode))
	var all sync.WaitGroup
	for i, f := range episode {
		a := &attack{
			scene: s, ctx: ctx, random: rand.New(rand.NewPCG(cast.seeds[i], 0)),
			victim: nodes[i], others: slices.Concat(nodes[:i], nodes[i+1:]), detail: nodes[i].Name,
		}
		all.Go(func() {
			if i > 0 {
				a.wait(a.between(0, 500*time.Millisecond))
			}
			from := time.Since(start)
			what := f.Name + ": " + a.victim.Name
			if f.reach != oneNode {
				what = f.Name
			}
			s.run.NoteFault(what, start.Add(from), time.Time{})
			evidence := f.strike(a)
			s.run.NoteFault(what, start.Add(from), time.Now())
			strikes[i] = Strike{f.Name, a.detail, from, time.Since(start), evidence}
		})
	}
	all.Wait()
	return strikes
}

// whole returns what stands between the cluster and full health, if anything:
// every replica votes, every group is led and settled, and every node leads some.
// A node that has ended by itself is no reason to wait.
func (s *scene) whole(ctx context.Context) error {
	if s.cluster.Crashed() != nil {
		return nil
	}
	led, groups, members := 0, 0, s.everyone()
	for _, m := range members {
		var o cluster.Overview
		if err := m.administer(ctx, "overview", nil, &o); err != nil {
			return err
		}
		groups = max(groups, len(o.LiveGroups())) // The cluster may have split some by itself.
		var replicas []group.Status
		if err := m.administer(ctx, "replicas", nil, &replicas); err != nil {
			return err
		}
		for _, r := range replicas {
			lagging := slices.ContainsFunc(r.Followers, func(f consensus.Follower) bool { return !f.Live || f.Lag > lagMax })
			if !r.Voting || r.Serving && (!r.Settled || lagging) {
				return fmt.Errorf("%s has %+v", m.Name, r)
			}
			if r.Serving {
				led++
			}
		}
		if len(s.ledBy(m)) == 0 && len(s.groups) >= 2*len(members) {
			return fmt.Errorf("%s leads no group", m.Name)
		}
	}
	if led != groups {
		return fmt.Errorf("%d of %d groups have a leader", led, groups)
	}
	return nil
}

const lagMax = 200 // entries

func (m *member) administer(ctx context.Context, verb string, arg, result any) error {
	return admin.Admin{Dialer: m.dialer}.Call(ctx, m.Addr, verb, arg, result)
}
