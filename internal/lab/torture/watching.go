package torture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/resp"
)

// watchersMax bounds the connections to one address.
const watchersMax = 512

// A watchPool runs transactions at a plain address as a stock client does, each on a connection that it has to itself.
type watchPool struct {
	as   resp.Dialer
	addr string
	busy chan struct{}
	idle chan *resp.Conn
}

func newWatchPool(as resp.Dialer, addr string) *watchPool {
	return &watchPool{as, addr, make(chan struct{}, watchersMax), make(chan *resp.Conn, watchersMax)}
}

// transact is a load.Transactor.
func (p *watchPool) transact(ctx context.Context, keys []string, decide func([]client.Value) [][]string) (err error) {
	select {
	case p.busy <- struct{}{}:
		defer func() { <-p.busy }()
	case <-ctx.Done():
		return notDone(ctx.Err())
	}
	var conn *resp.Conn
	select {
	case conn = <-p.idle:
	default:
		if conn, err = p.as.Dial(ctx, p.addr); err != nil {
			return notDone(err)
		}
	}
	if err = transactOn(ctx, conn, keys, decide); err == nil || errors.Is(err, client.ErrAborted) {
		p.idle <- conn
	} else {
		conn.Close()
	}
	return err
}

func (p *watchPool) close() {
	for len(p.idle) > 0 {
		(<-p.idle).Close()
	}
}

func notDone(cause error) error { return fmt.Errorf("%w: %w", client.ErrNotDone, cause) }

func transactOn(ctx context.Context, conn *resp.Conn, keys []string, decide func([]client.Value) [][]string) error {
	if _, err := conn.Do(ctx, append([]string{"WATCH"}, keys...)...); err != nil {
		return notDone(err)
	}
	read, err := conn.Do(ctx, append([]string{"MGET"}, keys...)...)
	if err != nil {
		return notDone(err)
	}
	var saw []client.Value
	for _, v := range read.Items {
		saw = append(saw, client.Value{Data: v.Text, Found: v.Kind != resp.Null})
	}
	commands := decide(saw)
	if commands == nil {
		if _, err := conn.Do(ctx, "UNWATCH"); err != nil {
			return notDone(err)
		}
		return nil
	}
	for _, words := range slices.Insert(commands, 0, []string{"MULTI"}) {
		if _, err := conn.Do(ctx, words...); err != nil {
			return notDone(err)
		}
	}
	switch reply, err := conn.Do(ctx, "EXEC"); {
	case reply.Kind == resp.Null:
		return notDone(client.ErrAborted)
	case reply.Kind == resp.Error && !strings.HasPrefix(reply.Text, "UNCERTAIN"):
		return notDone(err)
	default:
		return err
	}
}
