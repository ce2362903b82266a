package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

const (
	groupsAtOnce = 3
	retryEvery   = 200 * time.Millisecond
	askMax       = 2 * time.Second // for an overview
	askedAtOnce  = 5
	patience     = 20 * time.Second
	// A large group's copy may go well for longer than all the patience, and then be cut short.
	attemptCostMax = askMax + retryEvery
)

// leaders finds each group's leader, and finds it again when nodes fail.
type leaders struct {
	admin admin.Admin

	mu sync.Mutex
	*cluster.Overview
	asked   int               // which node to ask next
	detours map[string]detour // by the address that they lead to
}

func findLeaders(ctx context.Context, a admin.Admin, addr string) (*leaders, error) {
	o, err := a.Overview(ctx, addr)
	if err == nil && clusterid.MustBeNamed(o.Cluster) && security.Client(a.Dialer).Cluster() == "" { // every leader would refuse
		err = fmt.Errorf("the cluster at %s serves only clients that name it: give the URL that 'tappet init' printed", addr)
	}
	if err == nil && o.Level < levels.Spoken.Oldest {
		err = fmt.Errorf("the cluster at %s is not yet at format level %d, which this program needs; use the release that its nodes run", addr, levels.Spoken.Oldest)
	}
	if err == nil && o.Standby != nil && o.Standby.Refusal() != "" {
		err = fmt.Errorf("%s: %s", addr, o.Standby.Refusal())
	}
	return &leaders{admin: a, Overview: o, detours: map[string]detour{}}, err
}

// at runs work against the group's leader until it succeeds, is refused, or has been failing for too long.
func (l *leaders) at(ctx context.Context, group placement.GroupID, work func(addr string) error) error {
	var failing time.Duration
	for {
		start := time.Now()
		err := errors.New("it has no leader")
		if addr := l.addrOf(group); addr != "" {
			err = work(addr)
		}
		if err == nil || errors.As(err, new(refusal)) || errors.As(err, new(otherCluster)) || errors.Is(err, fs.ErrExist) {
			return err
		}
		if failing > patience {
			return fmt.Errorf("group %d: %w", group, err)
		}
		if !pause.For(ctx, retryEvery) {
			return ctx.Err()
		}
		l.refresh(ctx, group)
		failing += min(time.Since(start), attemptCostMax)
	}
}

func (l *leaders) addrOf(group placement.GroupID) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return leaderIn(l.Overview, group)
}

func leaderIn(o *cluster.Overview, group placement.GroupID) (addr string) {
	for _, n := range o.Nodes {
		if int(group) < len(o.Groups) && n.ID == o.Groups[group].Leader {
			return n.Client
		}
	}
	return ""
}

func (l *leaders) stateOf(group placement.GroupID) placement.GroupState {
	l.mu.Lock()
	defer l.mu.Unlock()
	if int(group) >= len(l.Groups) {
		return placement.InUse
	}
	return l.Groups[group].State
}

// refresh asks a few nodes at once, as any minority may be silent or cut off, and
// believes the one that knows of the group's latest leader.
func (l *leaders) refresh(ctx context.Context, group placement.GroupID) {
	if o := bestInformed(l.askAround(ctx), group); o != nil {
		l.believe(o)
	}
}

func (l *leaders) believe(o *cluster.Overview) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Overview = o
}

func (l *leaders) askAround(ctx context.Context) []*cluster.Overview {
	l.mu.Lock()
	known, first := l.Overview, l.asked
	l.asked += askedAtOnce
	l.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, askMax)
	defer cancel()
	answers := make([]*cluster.Overview, min(askedAtOnce, len(known.Nodes)))
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() {
			if o, err := l.admin.Overview(ctx, known.Nodes[(first+i)%len(known.Nodes)].Client); err == nil && o.Cluster == known.Cluster {
				answers[i] = o
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(o *cluster.Overview) bool { return o == nil })
}

// bestInformed returns nil if no answer has the group.
func bestInformed(answers []*cluster.Overview, group placement.GroupID) *cluster.Overview {
	if answers = slices.DeleteFunc(slices.Clone(answers), func(o *cluster.Overview) bool { return int(group) >= len(o.Groups) }); len(answers) == 0 {
		return nil
	}
	return slices.MaxFunc(answers, func(a, b *cluster.Overview) int {
		x, y := a.Groups[group], b.Groups[group]
		return cmp.Or(cmp.Compare(x.Term, y.Term), cmp.Compare(x.Leader, y.Leader)) // within a term, any leader beats none
	})
}

// eachGroup runs work for the groups from first to n, a few at once, and tells progress about ten times.
func eachGroup(ctx context.Context, first, n int, progress func(string), verb string, work func(context.Context, placement.GroupID) error) error {
	tasks, tasksCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(groupsAtOnce)
	var finished atomic.Int64
	finished.Store(int64(first - 1))
	for g := first; g <= n; g++ {
		tasks.Go(func() error {
			if err := tasksCtx.Err(); err != nil {
				return err
			}
			if err := work(tasksCtx, placement.GroupID(g)); err != nil {
				return err
			}
			if done := int(finished.Add(1)); progress != nil && done*10/n > (done-1)*10/n {
				progress(fmt.Sprintf("%s %d of %d groups", verb, done, n))
			}
			return nil
		})
	}
	return tasks.Wait()
}
