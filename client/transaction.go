package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Watch is a moment from which a transaction can require some keys to be unchanged.
// It holds nothing in the cluster, so one that is not used needs no closing.
type Watch struct {
	keys   []string
	guards [][]string // There is a WATCHSINCE for each slot.
}

// Watch starts to watch keys. Read them afterwards, and then pass the Watch to [Client.Transact].
func (c *Client) Watch(ctx context.Context, keys ...string) (Watch, error) {
	if _, err := (&Command{Keys: keys}).check(); err != nil {
		return Watch{}, fmt.Errorf("%w: %w", ErrNotDone, err)
	}
	w := Watch{keys: slices.Clone(keys)}
	for _, part := range placement.BySlot(keys) {
		call := &dispatch.Call{Batch: &resp.Batch{Slot: placement.Slot([]byte(part[0])), Read: append([]string{"WATCHTICKET"}, part...)}}
		if err := c.core().Await(ctx, call).Err; err != nil {
			return Watch{}, err
		}
		w.guards = append(w.guards, append([]string{"WATCHSINCE", string(call.Batch.Reply.First().Bytes)}, part...))
	}
	return w, nil
}

// ErrAborted is the cause of a transaction that did not run, because a watched key may have changed. Start again from [Client.Watch].
var ErrAborted = errors.New("a watched key may have changed")

// Transact runs commands at one instant, unless a watched key has changed. Like every call,
// it takes effect once or not at all, however often it has to be sent. With nothing to watch, give [Client.Do] the kind [Transaction].
//
//	c.Transact(ctx, watch, []string{"SET", seat, "ann"}, []string{"DECR", left})
//
// If the error is nil, there is a reply for each command. One that has failed does not stop the others.
func (c *Client) Transact(ctx context.Context, w Watch, commands ...[]string) ([]Reply, error) {
	r := c.Do(ctx, Command{Kind: Transaction, Keys: w.keys, Queued: slices.Concat(w.guards, commands)})
	if r.Reply.Null || r.Reply.Err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotDone, cmp.Or(r.Reply.Err, ErrAborted))
	}
	return r.Reply.Items, r.Err
}
