package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
)

const (
	popProbes       = 2
	poppersOfClient = 3
)

// A queueRound is the pushes and blocking pops of one list.
type queueRound struct {
	list   string
	pushes []client.Outcome // Item n is the n'th.
	pushed atomic.Bool      // The last push has ended.

	mu       sync.Mutex
	taken    map[string]int
	doubtful int  // So many pops may have taken an item and lost it.
	drained  bool // A pop that began after the last push found nothing.
}

// keepPopping plays rounds, each on a new list in some group. There are more takers than items, so most pops block.
func (s *scene) keepPopping(probe int, clients ...*client.Client) {
	for round := 0; s.probing.Err() == nil; round++ {
		q := &queueRound{list: s.groups[rand.N(len(s.groups))].key(fmt.Sprintf("queue%d.%d", probe, round)), taken: map[string]int{}}
		var poppers sync.WaitGroup
		for i := range poppersOfClient * len(clients) {
			poppers.Go(func() { q.pop(clients[i%len(clients)]) })
		}
		for n := 0; n < callsInARound && pause.For(s.probing, callEvery); n++ {
			r := clients[n%len(clients)].Do(context.Background(), client.Command{Kind: client.Other, Keys: []string{q.list}, Args: []string{"RPUSH", q.list, strconv.Itoa(n)}})
			q.pushes = append(q.pushes, r.Outcome)
		}
		q.pushed.Store(true)
		poppers.Wait()
		err := q.audit()
		s.promises.pops.check(err == nil, "%s: %v", q.list, err)
		s.promises.popped.Add(int64(len(q.taken)))
	}
}

func (q *queueRound) pop(c *client.Client) {
	deadline := time.Now().Add(settleMax)
	for drained := false; !drained && time.Now().Before(deadline); {
		late := q.pushed.Load()
		if !late {
			deadline = time.Now().Add(settleMax)
		}
		timeout := [...]string{"0.01", "0.1", "0.5"}[rand.N(3)]
		r := c.Do(context.Background(), client.Command{Kind: client.Other, Keys: []string{q.list}, Args: []string{"BLPOP", q.list, timeout}})
		q.mu.Lock()
		switch {
		case r.Outcome == client.Unknown:
			q.doubtful++
		case len(r.Reply.Items) == 2:
			q.taken[r.Reply.Items[1].Text]++
		case r.Reply.Null && late:
			q.drained = true
		}
		drained = q.drained
		q.mu.Unlock()
	}
}

func (q *queueRound) audit() error {
	missing, known := 0, 0
	for n, outcome := range q.pushes {
		times := q.taken[strconv.Itoa(n)]
		if times > 1 || times > 0 && outcome == client.NotDone {
			return fmt.Errorf("item %d, whose push was %v, was popped %d times", n, outcome, times)
		}
		if known += times; times == 0 && outcome == client.Done {
			missing++
		}
	}
	if !q.drained || known < len(q.taken) || missing > q.doubtful {
		return fmt.Errorf("%d acknowledged items are missing, with %d pops in doubt; %d items were never pushed; drained: %v", missing, q.doubtful, len(q.taken)-known, q.drained)
	}
	return nil
}
