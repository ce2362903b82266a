package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab/collections"
)

const (
	collectionProbes = 5
	callsInARound    = 150 // This is for each caller.
	callEvery        = 20 * time.Millisecond
)

// keepUsingCollections plays rounds, each on new collections in some group, and checks the history of each as it ends.
// The clients call side by side.
func (s *scene) keepUsingCollections(probe int, clients ...*client.Client) {
	for round := 0; s.probing.Err() == nil; round++ {
		prefix, start := s.groups[rand.N(len(s.groups))].key(fmt.Sprintf("round%d.%d:", probe, round)), time.Now()
		histories := make([][]history.Op, len(clients))
		var callers sync.WaitGroup
		for i, c := range clients {
			callers.Go(func() { histories[i] = s.useCollections(c, i, prefix, start) })
		}
		callers.Wait()
		ops := slices.Concat(histories...)
		result, err := check.Ops(context.Background(), ops, check.Options{ClockRateError: s.driftSince(start)})
		s.promises.collections.check(len(ops) == 0 || err == nil && result.Verdict == check.Valid, "%v %v", result, err)
		s.promises.collectionOps.Add(int64(len(ops)))
		clients[0].Do(s.probing, client.Command{Kind: client.Del, Keys: append(collections.Keys(prefix), collections.Train(prefix))})
	}
}

// useCollections is one caller's part in a round. It leaves out the calls that were not done.
func (s *scene) useCollections(c *client.Client, caller int, prefix string, start time.Time) (ops []history.Op) {
	dice := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for n := 0; n < callsInARound && s.probing.Err() == nil; n++ {
		call := collections.Draw(dice, prefix, caller*callsInARound+n)
		if n%3 == 0 {
			call = collections.DrawHold(dice, prefix, caller*callsInARound+n, 20*callEvery)
		}
		op := call.Op
		op.Client, op.Call = caller, int64(time.Since(start))
		r := c.Do(context.Background(), client.Command{Kind: client.Other, Keys: call.Words[1:2], Args: call.Words})
		op.Return, op.Outcome = int64(time.Since(start)), history.Unknown
		if r.Outcome == client.Done {
			var possible bool
			op.Outcome, op.Saw, possible = call.Read(itemsOf(r.Reply))
			if !possible || r.Reply.Err != nil {
				s.promises.collections.broken("%q got %+v", call.Words, r.Reply)
			}
		}
		if r.Outcome != client.NotDone {
			ops = append(ops, op)
		}
		pause.For(s.probing, callEvery-time.Since(start)%callEvery) // The callers keep in step, so that their calls overlap.
	}
	return ops
}

func itemsOf(r client.Reply) (items []history.Value) {
	if r.Text != "" {
		return []history.Value{history.Some(r.Text)}
	}
	for _, item := range r.Items {
		if len(item.Items) > 0 {
			items = append(items, itemsOf(item)...)
		} else {
			items = append(items, history.Value{Text: item.Text, Present: !item.Null})
		}
	}
	return items
}
