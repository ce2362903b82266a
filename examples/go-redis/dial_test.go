package main

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

// Each dial of a machine that drops every packet lasts the whole timeout.
func TestADarkMachineIsDialledOnce(t *testing.T) {
	var dials atomic.Int32
	o := options(nil)
	o.ClusterSlots = func(context.Context) ([]redis.ClusterSlot, error) {
		return []redis.ClusterSlot{{End: 16383, Nodes: []redis.ClusterNode{{Addr: "127.0.0.1:1"}}}}, nil
	}
	o.Dialer = func(context.Context, string, string) (net.Conn, error) {
		dials.Add(1)
		return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	}
	store := redis.NewClusterClient(o)
	defer store.Close()
	err := store.ForEachMaster(t.Context(), func(ctx context.Context, node *redis.Client) error { return node.Ping(ctx).Err() })
	if err == nil || dials.Load() != 1 {
		t.Errorf("one attempt made %d dials, and ended with %v", dials.Load(), err)
	}
}
