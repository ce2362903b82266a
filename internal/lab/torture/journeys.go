package torture

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab/journeys"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

const (
	journeyProbes = 2
	routeTrains   = 3
	routeMark     = ":route" // Every key of a route has this.
)

// keepTravelling plays rounds, each on a new route through some groups, and checks the history of each as it ends.
func (s *scene) keepTravelling(probe int, clients ...*client.Client) {
	for round := 0; s.probing.Err() == nil; round++ {
		var trains []string
		for train := range routeTrains {
			trains = append(trains, s.groups[rand.N(len(s.groups))].key(fmt.Sprintf("route%d.%d.%d:", probe, round, train)))
		}
		t := trip{scene: s, route: journeys.NewRoute(trains...), start: time.Now()}
		s.mu.Lock()
		s.routes = append(s.routes, t.route)
		s.mu.Unlock()

		var callers sync.WaitGroup
		for i, c := range clients {
			callers.Go(func() { t.travel(c, i) })
		}
		callers.Wait()
		t.close(clients[0])
		options := check.Options{ClockRateError: load.ClockRateError + s.driftSince(t.start)}
		result, err := check.Ops(context.Background(), t.ops, options)
		s.promises.journeys.check(err == nil && result.Verdict == check.Valid, "%v %v", result, err)
		s.promises.journeyOps.Add(int64(len(t.ops)))
	}
}

// A trip is one round.
type trip struct {
	*scene
	route journeys.Route
	start time.Time

	opsMu sync.Mutex
	ops   []history.Op
}

func (t *trip) travel(c *client.Client, caller int) {
	dice, traveller := rand.New(rand.NewPCG(rand.Uint64(), 0)), t.route.Traveller()
	for n := 0; n < callsInARound && t.probing.Err() == nil; n++ {
		op := traveller.Draw(dice, caller*callsInARound+n)
		op.Client = caller
		t.call(c, traveller, op)
		pause.For(t.probing, callEvery-time.Since(t.start)%callEvery) // The callers keep in step, so that their calls overlap.
	}
}

// close shows that no key has stayed locked. A call may fail only while there is a fault.
func (t *trip) close(c *client.Client) {
	for _, op := range t.route.Closing() {
		for deadline := time.Now().Add(settleMax); ; pause.For(context.Background(), callEvery) {
			sent := time.Now()
			err := t.call(c, t.route.Traveller(), op)
			if now := time.Now(); err != nil && t.troubled.touch(sent, now) && now.Before(deadline) {
				continue
			}
			t.promises.unlocked.check(err == nil, "%v of %v: %v", op.Kind, op.Keys, err)
			if err != nil {
				return
			}
			break
		}
	}
}

func (t *trip) call(c *client.Client, traveller journeys.Traveller, op history.Op) error {
	op.Call = int64(time.Since(t.start))
	r := c.Do(context.Background(), commandOf(op))
	op.Return, op.Outcome = int64(time.Since(t.start)), load.OutcomeOf(&r)
	for _, v := range r.Saw {
		op.Saw = append(op.Saw, history.Value{Text: v.Data, Present: v.Found})
	}
	for i, item := range r.Reply.Items {
		op.Steps[i].Saw, op.Steps[i].Shown = history.Some(item.Text), true
	}
	if err := cmp.Or(r.Reply.Err, traveller.Learn(&op)); err != nil {
		t.promises.journeys.broken("%v", err)
	}
	if journeys.Sells(&op) {
		t.promises.journeysSold.Add(1)
	}
	t.opsMu.Lock()
	defer t.opsMu.Unlock()
	t.ops = append(t.ops, op)
	return r.Err
}

var (
	commandKinds = [...]client.Kind{history.Get: client.Get, history.Set: client.Set, history.Del: client.Del, history.Txn: client.Transaction}
	conditions   = [...]client.Condition{history.IfAbsent: client.IfAbsent, history.IfEquals: client.IfEquals}
)

func commandOf(op history.Op) client.Command {
	c := client.Command{Kind: commandKinds[op.Kind], Keys: op.Keys, Values: op.Values, If: conditions[op.If], Expect: op.Expect, TTL: op.TTL}
	for i, step := range op.Steps {
		c.Queued = append(c.Queued, []string{"INCRBY", op.Keys[i], strconv.FormatInt(step.By, 10)})
	}
	return c
}

// keepBackingUp audits one backup after another. It rests for long enough that they add little to the load.
func (s *scene) keepBackingUp(dir string) {
	const restMin, restFactor = 2 * time.Second, 10
	for rest := restMin; pause.For(s.probing, rest); s.must(os.RemoveAll(dir)) {
		if s.backupsRest.Load() {
			continue
		}
		nodes, began := s.everyone(), time.Now()
		_, err := backup.Take(s.probing, s.operator(), nodes[rand.N(len(nodes))].Addr, backup.At(dir))
		calm := !s.troubled.touch(began, time.Now()) && s.probing.Err() == nil
		if calm {
			rest = max(restMin, restFactor*time.Since(began))
		}
		if err == nil {
			err = s.auditBackup(dir)
		} else if !calm {
			continue
		}
		s.promises.backups.check(err == nil, "%v", err)
	}
}

func (s *scene) auditBackup(dir string) error {
	saved := map[string]history.Value{}
	err := backup.Read(context.Background(), backup.At(dir), func(item kv.Item) {
		if key := string(item.Key); strings.Contains(key, routeMark) {
			saved[key] = history.Some(string(item.Value))
		}
	})
	s.mu.Lock()
	routes := s.routes
	s.mu.Unlock()
	for _, route := range routes {
		var saw []history.Value
		for _, key := range route.Keys() {
			saw = append(saw, saved[key])
		}
		err = cmp.Or(err, route.Audit(route.Keys(), saw))
	}
	return err
}
