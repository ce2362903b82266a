package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/harrowgate/tappet/internal/base/pause"
)

const (
	// proxyHeapBytes is what a proxy's collector aims to stay within. It is about twice what the pools of clients' memory can hold.
	proxyHeapBytes = 768 << 20
	// A collection takes the cores of a proxy's loops, and leaves a backlog. So garbage may fill up to proxyGarbageBytes, if that is
	// at most proxyGarbageTimes what is live. A busy proxy then collects about once a minute. See journal/a-faster-proxy.md.
	proxyGarbageBytes, proxyGarbageTimes = 192 << 20, 3
)

// TendProxyHeap sets up the heap of a process that is only a proxy, and keeps huge pages ready for it until ctx ends.
// Each request touches many places that its connection has not used for a while, and with small pages each costs a walk of the page tables.
func TendProxyHeap(ctx context.Context) {
	pages := reserveHeap(proxyHeapBytes, nil)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(proxyHeapBytes)
	}
	if os.Getenv("GOGC") == "" {
		go paceProxyCollector(ctx)
	}
	go prepareHeap(ctx, pages, func() int64 { return proxyHeapBytes })
}

func paceProxyCollector(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := 0; pause.Until(ctx, pause.Beat(memoryInterval)); {
		metrics.Read(live)
		if wanted := min(max(100, int(100*proxyGarbageBytes/(live[0].Value.Uint64()+1))), 100*proxyGarbageTimes); wanted != set {
			set = wanted
			debug.SetGCPercent(set)
		}
	}
}
