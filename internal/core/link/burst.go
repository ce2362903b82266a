package link

import "time"

// The window needs a dozen round trips to open, which is too long on a far link. To send more on trust would bury heartbeats
// if the link is thin too. But frames that leave together show its rate at once, by how late the last is acknowledged.

const (
	burstBytesMin = 6 << 10
	burstTimeMax  = 400 * time.Millisecond // that one may keep a heartbeat waiting
	burstGrowth   = 4                      // at most, as round trips vary
)

// A burst is the entries of one turn, by their place among the bytes sent.
type burst struct {
	start, end uint64
	at         time.Duration
}

type bursts struct {
	timed   []burst // in flight
	shown   int     // the largest that the link would bear,
	shownAt time.Duration
}

func (w *window) bursting() bool { return w.baseline > nearTime && !w.full }

// burstRoom is how much may be in flight, going by the bursts that have landed within the horizon.
func (w *window) burstRoom() int {
	if !w.bursting() {
		return 0
	}
	return max(w.shown, burstBytesMin)
}

// launchBurst notes the frame that has just been sent.
func (w *window) launchBurst(bytes int, now time.Duration) {
	if last := len(w.timed) - 1; last >= 0 && w.timed[last].at == now {
		w.timed[last].end = w.sent
	} else if w.bursting() {
		w.timed = append(w.timed, burst{w.sent - uint64(bytes), w.sent, now})
	}
}

// burstTrip is how long a burst takes that meets no queue. It lands with the slowest of its frames, and the baseline may
// be low by chance. But the peak may be a queue itself, on a link so thin that heartbeats make one.
func (w *window) burstTrip() time.Duration {
	if w.shown > 2*burstBytesMin {
		return w.peak
	}
	return w.baseline
}

func (w *window) landBursts(now time.Duration) {
	for ; len(w.timed) > 0 && w.timed[0].start < w.acked; w.timed = w.timed[1:] {
		b, allowed := w.timed[0], min(w.baseline+queueTime, burstTimeMax)
		took := max(now-b.at-w.burstTrip(), allowed/burstGrowth)
		if bytes := int(time.Duration(min(b.end, w.acked)-b.start) * allowed / took); bytes > w.shown {
			w.shown, w.shownAt = bytes, now
		}
		if b.end > w.acked {
			return
		}
	}
}
