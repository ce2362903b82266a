package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A backup has all of a write across slots, or none of it. See spec/lending.md.
//
// If the cluster has ever had such a write, every group is hushed, and then frozen, and its leader keeps the frozen state
// until it is copied. Any other copy is late, and is good only if no group has had such a write in the meantime.

const (
	cutsAtOnce = 32 // These requests are small.
	passesMax  = 5
)

// hushTimes has the length of each try. The first ones are short enough that no client is turned away.
var hushTimes = []time.Duration{time.Second, time.Second, time.Second, time.Second, 2 * time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second}

// A cut is the instant that one pass of a backup copies.
type cut struct {
	name    string
	at      time.Time      // The groups had all been frozen by then.
	crossed byGroup[int64] // What command.Crossed said then.
	keepers byGroup[string]
	late    byGroup[bool]
}

// A byGroup is a map that is safe for concurrent use, and has no zero values.
type byGroup[T comparable] struct {
	mu  sync.Mutex
	all map[placement.GroupID]T
}

// swap returns the old value.
func (m *byGroup[T]) swap(group placement.GroupID, value T) (old T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.all == nil {
		m.all = map[placement.GroupID]T{}
	}
	var zero T
	if old, m.all[group] = m.all[group], value; value == zero {
		delete(m.all, group)
	}
	return old
}

func (m *byGroup[T]) snapshot() map[placement.GroupID]T {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.all)
}

// copyWhole copies the cluster as often as it takes to get every write across slots whole.
func (c *copier) copyWhole(ctx context.Context) error {
	if len(c.stopped) > 0 { // Their loans would never end, and their part of any write is missing anyway.
		c.cut = new(cut)
		return c.copyCluster(ctx)
	}
	for range passesMax {
		if whole, err := c.pass(ctx); whole || err != nil {
			return err
		}
		if c.admin.Progress != nil {
			c.admin.Progress("starting again, as there were writes across slots while the groups were being frozen")
		}
		c.refresh(ctx, c.writer.lastGroup())
		c.writer.manifest.Groups = max(int(c.writer.lastGroup()), len(c.Groups)-1)
	}
	return errors.New("writes across slots go on, and each time some node failed, or was too short of memory to keep its groups frozen until they were copied")
}

func (c *copier) pass(ctx context.Context) (whole bool, err error) {
	if err := c.makeCut(ctx); err != nil {
		return false, err
	}
	copying, stop := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for pause.For(copying, keptIdleMax/5) {
			c.tellKeepers(copying, renewStep)
		}
	})
	err = c.copyCluster(ctx)
	stop()
	renewer.Wait()
	if err != nil || len(c.cut.late.snapshot()) == 0 {
		return err == nil, err
	}
	var crossed byGroup[int64]
	err = c.askCrossed(ctx, &crossed)
	return maps.Equal(crossed.snapshot(), c.cut.crossed.snapshot()), err
}

func (c *copier) makeCut(ctx context.Context) (err error) {
	for _, length := range hushTimes {
		c.cut = &cut{name: rand.Text()}
		// This also waits until every group has a leader, so that none is hushed while another holds an election.
		if err := c.askCrossed(ctx, &c.cut.crossed); err != nil || len(c.cut.crossed.snapshot()) == 0 {
			return err
		}
		if err = c.freezeAll(ctx, length); err == nil {
			c.cut.at = time.Now()
			return nil
		}
		c.tellKeepers(ctx, releaseStep)
		pause.For(ctx, length) // Clients have their turn.
	}
	return fmt.Errorf("the groups could not all be frozen at one instant: %w", err)
}

func (c *copier) askCrossed(ctx context.Context, crossed *byGroup[int64]) error {
	return c.atAll(ctx, func(ctx context.Context, group placement.GroupID) error {
		return c.at(ctx, group, func(leader string) error {
			n, err := c.step(ctx, leader, group, crossedStep, 0)
			crossed.swap(group, n)
			return err
		})
	})
}

func (c *copier) freezeAll(ctx context.Context, length time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, length+askMax)
	defer cancel()
	lengths := map[string]numbers{} // by leader
	for _, group := range c.founded() {
		leader := c.addrOf(group)
		if lengths[leader] == nil {
			lengths[leader] = numbers{}
		}
		lengths[leader][group] = length.Milliseconds()
		c.cut.keepers.swap(group, leader)
	}
	hushes, err := c.stepEverywhere(ctx, hushStep, lengths)
	if err != nil {
		return err
	}
	crossed, err := c.stepEverywhere(ctx, keepStep, hushes)
	for _, groups := range crossed {
		for group, n := range groups {
			c.cut.crossed.swap(group, n)
		}
	}
	return err
}

// stepEverywhere sends each node one request for all its groups, and all at once. Clients wait meanwhile, so it must not take longer for a larger cluster.
func (c *copier) stepEverywhere(ctx context.Context, step cutStep, byNode map[string]numbers) (map[string]numbers, error) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(max(1, len(byNode)))
	answers := map[string]numbers{}
	for addr, groups := range byNode {
		answered := numbers{}
		if answers[addr] = answered; len(groups) == 0 {
			continue
		}
		tasks.Go(func() error {
			req := c.requestFor(step, groups)
			answer, err := call(ctx, c, addr, req)
			if err == nil {
				answered[req.Group] = answer.N
				maps.Copy(answered, answer.Others)
			}
			return err
		})
	}
	return answers, tasks.Wait()
}

// requestFor returns one request for all of a node's groups.
func (c *copier) requestFor(step cutStep, groups numbers) chunkRequest {
	req := chunkRequest{Cluster: c.writer.manifest.Cluster, Cut: c.cut.name, Step: step, Others: maps.Clone(groups)}
	req.Group = slices.Min(slices.Collect(maps.Keys(groups)))
	req.N = groups[req.Group]
	delete(req.Others, req.Group)
	return req
}

// founded lists the groups that may have keys.
func (c *copier) founded() (groups []placement.GroupID) {
	for group, last := placement.GroupID(1), c.writer.lastGroup(); group <= last; group++ {
		if c.isFounded(c.Overview, group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// atAll runs work for each group that may have keys.
func (c *copier) atAll(ctx context.Context, work func(context.Context, placement.GroupID) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(cutsAtOnce)
	for _, group := range c.founded() {
		tasks.Go(func() error { return work(ctx, group) })
	}
	return tasks.Wait()
}

// tellKeepers does without the answers. A node that has lost its frozen states says so when they are asked for.
func (c *copier) tellKeepers(ctx context.Context, step cutStep) {
	ctx, cancel := context.WithTimeout(ctx, askMax)
	defer cancel()
	var telling sync.WaitGroup
	for _, addr := range slices.Compact(slices.Sorted(maps.Values(c.cut.keepers.snapshot()))) {
		telling.Go(func() { _, _ = c.step(ctx, addr, 0, step, 0) })
	}
	telling.Wait()
}

func (c *copier) step(ctx context.Context, addr string, group placement.GroupID, step cutStep, n int64) (int64, error) {
	answer, err := call(ctx, c, addr, chunkRequest{Cluster: c.writer.manifest.Cluster, Group: group, Cut: c.cut.name, Step: step, N: n})
	return answer.N, err
}
