package cluster

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/gossip"
	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
)

var (
	mapKey = [][]byte{[]byte("map")}

	errNoController = errors.New("group 0, which holds the map, has no settled leader")
	errForming      = errors.New("the cluster is still being founded")
)

// A refusal is an error that asking again would not change.
type refusal struct{ error }

// The ledger is the map as one value in the meta group. Changing it only by
// compare-and-set makes the versions one line, even if two nodes both believe
// that they lead. Version 1 is never stored: it is what no value means.
type ledger struct {
	store  Store
	gossip *gossip.Gossip

	mu     sync.Mutex // one change at a time
	stored []byte     // the value last read or written, already offered to gossip
}

// update applies edit to the latest map, and spreads the result once it is
// committed. It works only on the meta group's leader.
func (l *ledger) update(ctx context.Context, edit func(next *placement.Map) error) (_ *placement.Map, changed bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	reply, err := l.do(ctx, kv.Command{Verb: kv.Get, Keys: mapKey})
	if err != nil {
		return nil, false, err
	}
	value, present := reply.Value(0)
	if present && !bytes.Equal(value, l.stored) {
		// Its writer may have died before telling anyone.
		m, err := placement.Decode(value)
		if err != nil {
			return nil, false, err
		}
		l.gossip.Offer(m)
		l.stored = value
	}

	news := l.gossip.News()
	if news.Map.Version == 1 && !allLed(news) {
		// A founder that heard of version 2 first would not create its replicas.
		return nil, false, errForming
	}
	next := news.Map.Next()
	if err := edit(next); err != nil {
		return nil, false, refusal{err}
	}
	if next.SamePlaces(news.Map) {
		return news.Map, false, nil
	}
	set := kv.Command{Verb: kv.Set, Keys: mapKey, Values: [][]byte{next.Encode()}, If: kv.IfAbsent}
	if present {
		set.If, set.Expect = kv.IfEqual, value
	}
	if reply, err := l.do(ctx, set); err != nil || reply.Int != 1 {
		return nil, false, errNoController
	}
	l.gossip.Offer(next)
	l.stored = set.Values[0]
	return next, true, nil
}

func allLed(news *gossip.News) bool {
	for _, l := range leadsIn(news) {
		if l.node == 0 {
			return false
		}
	}
	return true
}

func (l *ledger) do(ctx context.Context, c kv.Command) (*kv.Reply, error) {
	done := make(group.Signal, 1)
	req := &group.Request{Group: placement.Meta, Op: c.Append(nil), Caller: done}
	l.store.Submit(req)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-done:
	}
	if req.Outcome != group.Done || req.Reply.Err != kv.OK {
		return nil, errNoController
	}
	return &req.Reply, nil
}
