package client

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/harrowgate/tappet/internal/resp"
)

func TestAListenerKeepsNoMemoryForEndedSubscriptions(t *testing.T) {
	liveBytes := func() int {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	l, before := NewListener(t.Context(), nil, nil), liveBytes()
	for slot := range 40 {
		for kept, n := range []int{1, 0} {
			for i := kept; i < 8000; i++ {
				l.note(resp.Topic{Name: strconv.Itoa(slot*8000 + i)}, n, uint16(slot), true)
			}
		}
	}
	if grown := liveBytes() - before; grown > 4<<20 {
		t.Errorf("40 topics keep %d MiB", grown>>20)
	}
	runtime.KeepAlive(l)
}
