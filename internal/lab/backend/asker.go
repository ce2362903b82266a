package backend

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// settleTimeMax is how long the store may take, outside a run, to answer one thing that the checker needs to know.
	settleTimeMax = 30 * time.Second
	askersMax     = 32
)

// An asker sends one command after another, outside the load.
type asker struct {
	backend *Backend
	conns   map[string]*resp.Conn
	silent  map[string]bool // These addresses have not answered their last request.
}

// askAboutEachTrain calls ask for several trains at once, until that fails.
func (b *Backend) askAboutEachTrain(ctx context.Context, ask func(_ context.Context, _ *asker, train int) error) error {
	asking, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(askersMax, len(b.trains)) {
		asking.Go(func() (err error) {
			a := b.newAsker()
			defer a.close()
			for train := int(next.Add(1) - 1); train < len(b.trains) && err == nil; train = int(next.Add(1) - 1) {
				err = ask(ctx, a, train)
			}
			return err
		})
	}
	return asking.Wait()
}

func (b *Backend) newAsker() *asker { return &asker{b, map[string]*resp.Conn{}, map[string]bool{}} }

// askLeader tries until a train's leader has answered, or has refused for good. No thread may be running.
func (a *asker) askLeader(ctx context.Context, train *trainKeys, words ...string) (resp.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeMax)
	defer cancel()
	t := a.backend.threads[0]
	place := int(t.leaders[train.slot])
	addr := t.pools[place].addr
	if a.silent[addr] {
		addr = t.pools[(place+1)%len(t.pools)].addr
	}
	for tries := 0; ; tries++ {
		reply, err := a.ask(ctx, addr, words...)
		a.silent[addr] = err != nil && reply.Kind != resp.Error
		switch said := strings.Fields(reply.Text + " . . ."); {
		case err == nil || said[0] == "ERR" || said[0] == "OOM" || said[0] == "NOPERM" || said[0] == "WRONGTYPE":
			return reply, err
		case said[0] == "MOVED":
			addr = said[2]
		default:
			place = (place + 1) % len(t.pools)
			addr = t.pools[place].addr
		}
		if tries > 1 && !pause.For(ctx, retryEvery) {
			return reply, err
		}
	}
}

func (a *asker) ask(ctx context.Context, addr string, words ...string) (reply resp.Value, err error) {
	ctx, cancel := context.WithTimeout(ctx, a.backend.plan.Timeout)
	defer cancel()
	conn := a.conns[addr]
	if conn == nil {
		if conn, err = a.backend.access.Dial(ctx, addr); err != nil {
			return reply, err
		}
	}
	a.conns[addr] = conn
	if reply, err = conn.Do(ctx, words...); err != nil && reply.Kind != resp.Error {
		conn.Close()
		delete(a.conns, addr)
	}
	return reply, err
}

func (a *asker) close() {
	for _, conn := range a.conns {
		conn.Close()
	}
}
