package lean

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestAReadLeavesASilentNodeOnceAnotherLeads(t *testing.T) {
	var silent, other atomic.Value // Both are addresses.
	var asked atomic.Bool
	slots := func() string {
		owners := [2]any{silent.Load(), other.Load()}
		if asked.Load() {
			owners[0] = other.Load()
		}
		reply := "*2"
		for i, owner := range owners {
			host, port, _ := net.SplitHostPort(owner.(string))
			reply += fmt.Sprintf("\r\n*3\r\n:%d\r\n:%d\r\n*2\r\n+%s\r\n:%s", i<<13, (i+1)<<13-1, host, port)
		}
		return reply
	}
	other.Store(serveSlots(t, slots, func(string) string { return "$-1" }))
	silent.Store(serveSlots(t, slots, func(string) string {
		asked.Store(true)
		<-t.Context().Done()
		return hangUp
	}))
	if r := do(t, Options{Addrs: []string{other.Load().(string)}}, read, time.Minute); r.Err != nil || !asked.Load() {
		t.Errorf("the silent node was asked: %v; %+v", asked.Load(), r)
	}
}
