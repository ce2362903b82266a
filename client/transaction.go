package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// A Watch is a moment from which a transaction can require some keys to be unchanged.
// It holds nothing in the cluster, so one that is not used needs no closing.
type Watch struct {
	ticket string
	keys   []string
}

// Watch starts to watch keys that share a slot. Read them afterwards, and then pass the Watch to [Client.Transact].
func (c *Client) Watch(ctx context.Context, keys ...string) (Watch, error) {
	slot, err := (&Command{Keys: keys}).check()
	if err != nil {
		return Watch{}, fmt.Errorf("%w: %w", ErrNotDone, err)
	}
	call := &Call{Batch: &resp.Batch{Slot: slot, Read: append([]string{"WATCHTICKET"}, keys...)}}
	c.await(ctx, call)
	if call.Err != nil {
		return Watch{}, call.Err
	}
	return Watch{ticket: string(call.Batch.Reply.First().Bytes), keys: slices.Clone(keys)}, nil
}

// ErrAborted is the cause of a transaction that did not run, because a watched key may have changed. Start again from [Client.Watch].
var ErrAborted = errors.New("a watched key may have changed")

// Transact runs commands of the watch's slot at one instant, unless a watched key has changed. Like every call,
// it takes effect once or not at all, however often it has to be sent. With nothing to watch, give [Client.Do] the kind [Transaction].
//
//	c.Transact(ctx, watch, []string{"SET", seat, "ann"}, []string{"DECR", left})
//
// If the error is nil, there is a reply for each command. One that has failed does not stop the others.
func (c *Client) Transact(ctx context.Context, w Watch, commands ...[]string) ([]Reply, error) {
	guard := append([]string{"WATCHSINCE", w.ticket}, w.keys...)
	r := c.Do(ctx, Command{Kind: Transaction, Keys: w.keys, Queued: append([][]string{guard}, commands...)})
	if r.Reply.Null || r.Reply.Err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotDone, cmp.Or(r.Reply.Err, ErrAborted))
	}
	return r.Reply.Items, r.Err
}
