package peer

import (
	"io"
	"sync"
	"time"
)

// TCP fills whatever buffer is on the way, and then every vote and write waits behind the bulk.
// So the receiver acknowledges each chunk, and the sender goes by the delay, as TCP Vegas does:
// it keeps just so many chunks in flight that they queue for no more than queueTimeMax.
const (
	chunkBytes      = 32 << 10
	windowChunksMax = 1024
	queueTimeMax    = 25 * time.Millisecond
	baselineLife    = time.Minute // the route may change, but only an empty link can be timed anew

	// Jitter makes the longest trips about four usual swings longer than the quickest, as TCP's timeout assumes too.
	// Other senders' queues can pass for jitter, so it is believed only up to a few of the quickest trips, and never beyond jitterMax.
	jitterSwings, jitterTrips = 4, 3
	jitterMax                 = 250 * time.Millisecond
	swingsAveraged            = 16

	// What the receiver sends back.
	chunkReceived, bulkAccepted, pulse = 0, 1, 2
)

// A baseline is the quickest recent round trip to a peer: that with no queue.
type baseline struct {
	mu    sync.Mutex
	trip  time.Duration
	at    time.Time
	swing time.Duration // how much jitter usually makes two trips differ
}

// with returns the longest trip that needs no queue, once it has taken in the round trip of a chunk, which may have flown alone.
func (b *baseline) with(trip time.Duration, alone bool) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if trip < b.trip || alone && time.Since(b.at) > baselineLife {
		b.trip, b.at = trip, time.Now()
	}
	return b.trip + min(jitterSwings*b.swing, jitterTrips*b.trip, jitterMax)
}

// compare takes in two successive round trips. Their difference is jitter only if no queue explains it. The sender's own
// grows and shrinks with its window, and one that several senders keep up leaves even the shorter trip long.
func (b *baseline) compare(earlier, later flight) {
	longer := later.trip - earlier.trip
	if longer*time.Duration(later.chunks-earlier.chunks) > 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	swing := longer.Abs()
	if min(earlier.trip, later.trip) > b.trip+swing {
		swing = 0
	}
	b.swing += (swing - b.swing) / swingsAveraged
}

// A window is the sender's end.
type window struct {
	conn     io.ReadWriter
	baseline *baseline
	chunks   int // that may be in flight as the next is sent
	inFlight []flight
	filled   int    // bytes of the next
	sample   flight // the latest that was compared; there is one in each round trip
}

type flight struct {
	sentAt time.Time
	chunks int // in flight then, itself included
	trip   time.Duration
}

func (w *window) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = w.conn.Write(p[written:min(len(p), written+chunkBytes-w.filled)])
		written, w.filled = written+n, (w.filled+n)%chunkBytes
		if w.filled == 0 {
			w.inFlight = append(w.inFlight, flight{sentAt: time.Now(), chunks: len(w.inFlight) + 1})
		}
		for len(w.inFlight) > w.chunks && err == nil {
			err = w.awaitChunk()
		}
	}
	return written, err
}

func (w *window) awaitChunk() error {
	if _, err := io.ReadFull(w.conn, make([]byte, 1)); err != nil {
		return err
	}
	landed := w.inFlight[0]
	landed.trip = max(1, time.Since(landed.sentAt))
	if !landed.sentAt.Before(w.sample.sentAt.Add(w.sample.trip)) {
		w.baseline.compare(w.sample, landed)
		w.sample = landed
	}
	// The link carried so many chunks in that trip, and so this many in the longest that is wanted.
	carried := time.Duration(landed.chunks) * (w.baseline.with(landed.trip, landed.chunks == 1) + queueTimeMax) / landed.trip
	w.chunks = min(w.chunks+1, int(carried), windowChunksMax)
	w.inFlight = w.inFlight[1:]
	return nil
}

// An acknowledger is the receiver's end.
type acknowledger struct {
	conn   io.ReadWriter
	filled int
}

func (a *acknowledger) Read(p []byte) (int, error) {
	n, err := a.conn.Read(p[:min(len(p), chunkBytes-a.filled)])
	if a.filled = (a.filled + n) % chunkBytes; n > 0 && a.filled == 0 && err == nil {
		_, err = a.conn.Write([]byte{chunkReceived})
	}
	return n, err
}
