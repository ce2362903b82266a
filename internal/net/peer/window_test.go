package peer

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A bottleneck is a link with an endless buffer, and a receiver behind it. Each write must be a whole chunk.
type bottleneck struct {
	perChunk, roundTrip time.Duration
	busyUntil           time.Time
	longestQueue        time.Duration
	acknowledgedAt      []time.Time
}

func (b *bottleneck) Write(p []byte) (int, error) {
	queue := max(0, time.Until(b.busyUntil))
	b.longestQueue, b.busyUntil = max(b.longestQueue, queue), time.Now().Add(queue+b.perChunk)
	b.acknowledgedAt = append(b.acknowledgedAt, b.busyUntil.Add(b.roundTrip))
	return len(p), nil
}

func (b *bottleneck) Read([]byte) (int, error) {
	time.Sleep(time.Until(b.acknowledgedAt[0]))
	b.acknowledgedAt = b.acknowledgedAt[1:]
	return 1, nil
}

func TestBulkFillsTheLinkButNotItsBuffer(t *testing.T) {
	const ms, chunks = time.Millisecond, 40_000
	for _, link := range []bottleneck{{perChunk: 30 * ms, roundTrip: ms}, {perChunk: 6 * ms, roundTrip: 30 * ms}, {perChunk: ms / 4, roundTrip: 3 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			start, w := time.Now(), &window{conn: &link, baseline: new(baseline)}
			chunk := make([]byte, chunkBytes)
			for range chunks {
				_, _ = w.Write(chunk) // the link never fails
			}
			if took, least := link.busyUntil.Sub(start), chunks*link.perChunk; took > least*5/4 || link.longestQueue > 100*ms {
				t.Errorf("what the link can carry in %v took %v, and queued for up to %v", least, took, link.longestQueue)
			}
		})
	}
}

func TestBulkFillsTheLinkAgainAfterTheRouteGetsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, shared, chunk := bottleneck{perChunk: time.Millisecond / 4, roundTrip: time.Millisecond}, new(baseline), make([]byte, chunkBytes)
		var took time.Duration
		for range 10 {
			start, w := time.Now(), &window{conn: &link, baseline: shared}
			for range 1000 {
				_, _ = w.Write(chunk)
			}
			took, link.roundTrip, link.acknowledgedAt = time.Since(start), 60*time.Millisecond, nil
		}
		if took > 5*time.Second {
			t.Errorf("32 MB still take %v", took)
		}
	})
}

// Both links are wide. Each way, one takes 100 ms, and the other from 20 to 100, drawn anew every 20 ms.
func TestJitterCostsNoMoreThanItsLongestDelay(t *testing.T) {
	const ms = time.Millisecond
	copyOver := func(delay func() time.Duration) (took time.Duration) {
		synctest.Test(t, func(*testing.T) {
			link, chunk := bottleneck{perChunk: ms / 4}, make([]byte, chunkBytes)
			start, w, drawnAt := time.Now(), &window{conn: &link, baseline: new(baseline)}, time.Time{}
			for range 1000 {
				if time.Since(drawnAt) >= 20*ms {
					link.roundTrip, drawnAt = delay()+delay(), time.Now()
				}
				_, _ = w.Write(chunk)
			}
			took = time.Since(start)
		})
		return took
	}
	random := rand.New(rand.NewPCG(1, 1))
	steady := copyOver(func() time.Duration { return 100 * ms })
	if took := copyOver(func() time.Duration { return time.Duration(20+random.IntN(81)) * ms }); took > 2*steady {
		t.Errorf("32 MB take %v with jitter, and %v without", took, steady)
	}
}

// A sharer is one sender's connection through a bottleneck that others use too.
type sharer struct {
	bottleneck // for its own acknowledgements
	mu         *sync.Mutex
	shared     *bottleneck
}

func (s *sharer) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.shared.Write(p)
	s.acknowledgedAt, s.shared.acknowledgedAt = append(s.acknowledgedAt, s.shared.acknowledgedAt...), nil
	return n, err
}

func TestSendersDoNotTakeEachOthersQueueForJitter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		link, mu, chunk := bottleneck{perChunk: 2 * ms, roundTrip: 100 * ms}, new(sync.Mutex), make([]byte, chunkBytes)
		var senders sync.WaitGroup
		for i := range time.Duration(8) {
			senders.Go(func() {
				time.Sleep(i * 370_100 * time.Microsecond) // so that no two ever act at one instant
				known := new(baseline)
				for range 10 {
					w := &window{conn: &sharer{mu: mu, shared: &link}, baseline: known}
					for range 400 {
						_, _ = w.Write(chunk)
					}
				}
			})
		}
		if senders.Wait(); link.longestQueue > 150*ms {
			t.Errorf("chunks queued for up to %v", link.longestQueue)
		}
	})
}
