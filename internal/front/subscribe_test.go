package front

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestASubscriberFromBeforeTheFoundingIsCheckedAfterIt(t *testing.T) {
	r, id := newLoneRig(t, Config{}), clusterid.New()
	ours, stray, unnamed := r.dial(), r.dial(), r.dial()
	ours.play(naming(id, "AUTH OURS -> OK"))
	stray.play(naming(id, "AUTH THEIRS -> OK"))
	for _, u := range []user{ours, stray, unnamed} {
		u.play(`LISTEN 0 sales 1 -> ""`)
	}
	r.foundAs(id)
	stray.expect(errOtherCluster, "EOF")
	unnamed.expect(errUnnamed, "EOF")
	ours.play(`PING -> ["pong" ""]`)
}

func liveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestEndedSubscriptionsKeepNoMemory(t *testing.T) {
	a, subscribers, before := newAudience(), make([]subscriber, 20), 0
	for i := range subscribers {
		s := &subscribers[i]
		s.audience, s.topics = a, map[resp.Topic]int{}
		s.set(resp.Topic{Name: "kept"}, 1, map[resp.Topic]int{})
		for _, n := range []int{1, 0} {
			for channel := range 10_000 {
				s.set(resp.Topic{Name: fmt.Sprint(channel)}, n, map[resp.Topic]int{})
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
	s, before := &subscriber{audience: newAudience(), topics: map[resp.Topic]int{}}, liveBytes()
	for prefix := range 60 {
		for kept, n := range []int{1, 0} {
			for i := kept; i < 8000; i++ {
				pattern := resp.Topic{Kind: resp.Pattern, Name: fmt.Sprint(prefix, "*", i)}
				s.set(pattern, n, map[resp.Topic]int{})
				s.audience.seat(nil, pattern, n > 0)
			}
		}
	}
	if grown := liveBytes() - before; grown > 4<<20 {
		t.Errorf("60 patterns keep %d MiB", grown>>20)
	}
	runtime.KeepAlive(s)
}

func TestScansAndSearchesOfChannelsDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t, Config{})
	r.surveys.Matching.Lock()
	defer r.surveys.Matching.Unlock()
	r.dial().play(fmt.Sprintf("CLUSTER TOPICS %d 0 false * -> […", slotLedHere(r.view)))
}
