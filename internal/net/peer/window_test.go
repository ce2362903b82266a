package peer

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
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
	known.Bug(t, 121, `with jitter`)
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
