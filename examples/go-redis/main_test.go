package main

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// The key "a" is in slot 15495, and the count "1" would be in slot 9842.
func TestAReleaseGoesStraightToItsSeatsNode(t *testing.T) {
	o := options(nil)
	o.ClusterSlots = func(context.Context) ([]redis.ClusterSlot, error) {
		return []redis.ClusterSlot{
			{Start: 0, End: 9999, Nodes: []redis.ClusterNode{{Addr: "other:1"}}},
			{Start: 10000, End: 16383, Nodes: []redis.ClusterNode{{Addr: "leader:1"}}},
		}, nil
	}
	o.Dialer = func(_ context.Context, _, addr string) (net.Conn, error) { return nil, errors.New("dialled " + addr) }
	store := redis.NewClusterClient(o)
	defer store.Close()
	if err := store.Do(t.Context(), "MDELIFEQ", 1, "a", "held").Err(); err == nil || !strings.Contains(err.Error(), "dialled leader") {
		t.Error(err)
	}
}
