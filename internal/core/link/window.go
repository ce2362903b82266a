package link

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/wire"
)

// The window is what the peer has acknowledged within the horizon, and a little more.
// So it grows with each round trip until the link is full, and round trips then take about that long.

const (
	slackBytes     = 2 << 10 // what an idle link may be sent at once
	windowBytesMax = 16 << 20
	aloneBytes     = 256 // with no more in flight, a link counts as empty

	// A frame takes a quarter of the window, so that the peer is never silent for long.
	shareBytesMin = 512
	shareBytesMax = 1 << 20

	staleTime = time.Second
)

// A receipt is the two ends' talk about their windows.
type receipt struct {
	offset, heard uint64 // bytes sent before this frame; and to the end of the last that came the other way
	alone         bool   // this frame meets no queue,
	heardAlone    bool   // and nor did that one
	pressed       bool   // the sender waits for an acknowledgement
	doubts        bool   // its baseline, and wants the link empty both ways
}

func (r receipt) append(b []byte) []byte {
	flags := wire.Bit(r.alone) | wire.Bit(r.heardAlone)<<1 | wire.Bit(r.pressed)<<2 | wire.Bit(r.doubts)<<3
	return wire.AppendUints(b, r.offset, r.heard, flags)
}

func decodeReceipt(d *wire.Decoder) receipt {
	offset, heard, flags := d.Uint(), d.Uint(), d.Uint()
	return receipt{offset, heard, flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0}
}

type window struct {
	timing
	bursts

	// These count the bytes of all frames so far.
	sent, acked uint64
	entriesEnd  uint64 // up to the last frame with entries,
	loadEnd     uint64 // or with anything that had to wait
	paddingEnd  uint64 // or with padding
	pressedEnd  uint64 // up to the oldest whose acknowledgement is awaited,
	pressedAt   time.Duration
	askedEnd    uint64 // and to the newest
	staleEnd    uint64 // and up to where it had sent
	staleTicks  int    // so long ago

	landings []landing // within the horizon
	carried  int       // by them all

	drained       bool
	carriedBefore int  // that began
	yields        bool // to another of the node's links, which doubts
	crowded       bool // by another, whose frames may be in the same queue

	peer     receipt // its latest,
	heard    uint64  // where that frame ended,
	heardAt  time.Duration
	answered bool // and whether it has been acknowledged
}

type landing struct {
	bytes int
	at    time.Duration
}

func (w *window) flying() int { return int(w.sent - w.acked) }
func (w *window) size() int   { return min(slackBytes+w.carried, windowBytesMax) }
func (w *window) share() int  { return min(max(w.size()/4, shareBytesMin), shareBytesMax) }

// roomForLetters counts only what has been sent since the last entries, so those never keep them waiting.
func (w *window) roomForLetters(filled int) bool {
	return int(w.sent-max(w.acked, w.entriesEnd))+filled < w.size()+w.trust()
}

// roomForEntries is asked for an append of so many bytes. It does not let other messages keep them out altogether.
func (w *window) roomForEntries(filled, bytes int) bool {
	room := w.size()
	if bytes <= slackBytes {
		room += w.trust()
	}
	room = min(max(room, w.burstRoom()), windowBytesMax)
	if w.full { // on a very thin link the slack alone would keep heartbeats waiting
		room -= slackBytes - shareBytesMin
	}
	return !w.draining() && (w.flying()+filled < room || w.acked >= w.entriesEnd)
}

// draining holds back entries, and letters that have had to wait. Heartbeats pass those, or groups would have no leader.
func (w *window) draining() bool { return w.doubts || w.yields || w.peer.doubts && w.queues() }

// light reports whether all that is in flight is the usual talk of heartbeats and their like.
func (w *window) light(filled int) bool {
	little := w.flying()+filled <= 2*slackBytes && !w.full
	return w.acked >= w.loadEnd && (little || w.draining())
}

// mayShareQueue reports whether this link works, and is slow enough to be waiting in the same queue as the other.
func (w *window) mayShareQueue(other *window, now time.Duration) bool {
	return now < w.heardAt+doubtTime && w.trip >= max(queueTime, other.longest, other.trip)/2
}

// forget leaves only the landings that count towards the window.
func (w *window) forget(now time.Duration) {
	if w.shownAt < now-w.horizon() {
		w.shown = 0
	}
	for len(w.landings) > 0 && w.landings[0].at < now-w.horizon() {
		w.carried, w.landings = w.carried-w.landings[0].bytes, w.landings[1:]
	}
}

// outlastDrain gives a link back the window that it had, unless that was too large for it.
func (w *window) outlastDrain(now time.Duration) {
	switch draining := w.draining(); {
	case draining && !w.drained:
		w.carriedBefore = w.carried
	case !draining && w.drained && !w.full:
		w.carried, w.landings = w.carriedBefore, append(w.landings[:0], landing{w.carriedBefore, now})
	}
	w.drained = w.draining()
}

// owes reports whether a frame must go, because one end or the other waits for it.
func (w *window) owes() bool { return w.peer.pressed && !w.answered || w.pings() }

// pings keeps just one frame going there and back, as more would queue.
func (w *window) pings() bool { return w.doubts && w.acked >= max(w.loadEnd, w.pressedEnd) }

// presses asks for only a few acknowledgements a window. They pass every queue, so one for each frame could fill a thin link back.
func (w *window) presses(bytes int) bool {
	since := w.acked
	if w.acked < w.pressedEnd {
		since = max(since, w.askedEnd)
	}
	return bytes > 0 && int(w.sent-since)+bytes >= w.share()
}

// receipt is for a frame with about so many bytes, which may include entries or what has waited.
func (w *window) receipt(bytes int, loaded bool) receipt {
	return receipt{
		offset: w.sent, heard: w.heard,
		alone:      w.flying()+bytes <= aloneBytes || !loaded && w.light(bytes) || w.peer.doubts && !w.queues(),
		heardAlone: w.peer.alone,
		pressed:    w.pings() || w.presses(bytes),
		doubts:     w.doubts,
	}
}

func (w *window) launch(r receipt, bytes int, entries, waited bool, now time.Duration) {
	w.sent, w.answered = w.sent+uint64(bytes), true
	if r.pressed && w.acked >= w.pressedEnd {
		w.pressedEnd, w.pressedAt = w.sent, now
	}
	if r.pressed {
		w.askedEnd = w.sent
	}
	if entries {
		w.entriesEnd = w.sent
		w.launchBurst(bytes, now)
	}
	if entries || waited {
		w.loadEnd = w.sent
	}
}

func (w *window) acknowledge(r receipt, bytes int, now time.Duration) {
	r.pressed = r.pressed || w.peer.pressed && !w.answered
	w.peer, w.heard, w.answered = r, r.offset+uint64(bytes), false
	if r.heard > w.acked && r.heard <= w.sent { // or it speaks of an earlier process
		// Acknowledgements that have queued come in a bunch, and would pass for a wider link.
		landed := int(time.Duration(r.heard-w.acked) * w.horizon() / max(w.trip, w.horizon()))
		w.acked, w.carried, w.landings = r.heard, w.carried+landed, append(w.landings, landing{landed, now})
		w.landBursts(now)
	}
}

// stale counts only the ticks at which the peer is heard. A silent one may be paused, with the frames in its hands.
func (w *window) stale(heard bool) bool {
	if w.staleTicks++; !heard || w.acked >= w.staleEnd {
		w.staleEnd, w.staleTicks = w.sent, 0
	}
	return time.Duration(w.staleTicks)*consensus.TickInterval >= staleTime+2*w.baseline
}
