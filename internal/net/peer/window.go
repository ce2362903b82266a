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

	// What the receiver sends back.
	chunkReceived, bulkAccepted, pulse = 0, 1, 2
)

// A baseline is the quickest recent round trip to a peer: that with no queue.
type baseline struct {
	mu   sync.Mutex
	trip time.Duration
	at   time.Time
}

// with returns the baseline, once it has taken in the round trip of a chunk, which may have flown alone.
func (b *baseline) with(trip time.Duration, alone bool) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if trip < b.trip || alone && time.Since(b.at) > baselineLife {
		b.trip, b.at = trip, time.Now()
	}
	return b.trip
}

// A window is the sender's end.
type window struct {
	conn     io.ReadWriter
	baseline *baseline
	chunks   int // that may be in flight as the next is sent
	inFlight []flight
	filled   int // bytes of the next
}

type flight struct {
	sentAt time.Time
	chunks int // in flight then, itself included
}

func (w *window) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = w.conn.Write(p[written:min(len(p), written+chunkBytes-w.filled)])
		written, w.filled = written+n, (w.filled+n)%chunkBytes
		if w.filled == 0 {
			w.inFlight = append(w.inFlight, flight{time.Now(), len(w.inFlight) + 1})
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
	// The link carried so many chunks in that trip, and so this many in the longest that is wanted.
	trip := max(1, time.Since(w.inFlight[0].sentAt))
	carried := time.Duration(w.inFlight[0].chunks) * (w.baseline.with(trip, w.inFlight[0].chunks == 1) + queueTimeMax) / trip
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
