package audience

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/harrowgate/tappet/internal/core/pubsub"
)

func liveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestEndedSubscriptionsKeepNoMemory(t *testing.T) {
	a, subscribers, before := newTable(), make([]Subscriber, 20), 0
	for i := range subscribers {
		s := &subscribers[i]
		s.table, s.topics = a, map[pubsub.Topic]int{}
		s.set(new(Request), pubsub.Topic{Name: "kept"}, 1)
		for _, n := range []int{1, 0} {
			for channel := range 10_000 {
				s.set(new(Request), pubsub.Topic{Name: fmt.Sprint(channel)}, n)
			}
		}
		if i == 0 {
			before = liveBytes()
		}
	}
	if grown := liveBytes() - before; grown > 4<<20 {
		t.Errorf("the subscribers keep %d MiB", grown>>20)
	}
	runtime.KeepAlive(subscribers)
}

func TestEndedPatternsKeepNoMemory(t *testing.T) {
	s, before := &Subscriber{table: newTable(), topics: map[pubsub.Topic]int{}}, liveBytes()
	for prefix := range 60 {
		for kept, n := range []int{1, 0} {
			for i := kept; i < 8000; i++ {
				pattern := pubsub.Topic{Kind: pubsub.Pattern, Name: fmt.Sprint(prefix, "*", i)}
				s.set(new(Request), pattern, n)
				s.table.seat(nil, pattern, n > 0)
			}
		}
	}
	if grown := liveBytes() - before; grown > 4<<20 {
		t.Errorf("60 patterns keep %d MiB", grown>>20)
	}
	runtime.KeepAlive(s)
}
