package client

import (
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// A node keeps only so many bytes of large replies for a connection. It turns away a read that asks for more, and with
// it all that follows on its slot. Resent into the same pile, those would soon spend the retry budget.
// So a link that has had a read turned away among large replies asks for less at a time, and its other calls wait unsent.

const (
	windowBytesMin, windowBytesMax = 1 << 20, 16 << 20

	windowLasts        = 2 * time.Second // after it last held a call back
	windowGrowth       = 32              // bytes of replies that widen it by one, so refusals cost less than replies earn
	smallReplyBytesMax = 1 << 10         // a node never turns a read away for such a reply
)

// A window bounds the bytes of replies that a link is owed, going by the size of the latest.
type window struct {
	replies, replyBytes int // a sample; only large ones add bytes

	bytes        int
	since, until time.Time // it is in force
	narrowedAt   time.Time
	held         bool // a call waits for the next reply
}

// observe reports whether the reply turns away an attempt that left before the window came into force. That is no sign of overload.
func (w *window) observe(a attempt, r *reply) (tooEarly bool) {
	if r.kind != '-' {
		w.sample(r.bytes())
		return false
	}
	if a.call == nil || w.replyBytes == 0 || !strings.HasPrefix(r.text, "TRYAGAIN") {
		return false
	}
	if !a.call.writes() && a.at.After(w.narrowedAt) { // once for all that were sent together
		w.narrow(time.Now())
	}
	return !a.at.After(w.since)
}

func (w *window) sample(bytes int) {
	if bytes > smallReplyBytesMax {
		w.replyBytes += bytes
		w.bytes = min(w.bytes+bytes/windowGrowth, windowBytesMax)
	}
	if w.replies++; w.replyBytes > windowBytesMax/2 || w.replies > resp.PipelineDepthMax {
		w.replies, w.replyBytes = (w.replies+1)/2, w.replyBytes/2
	}
}

func (w *window) narrow(now time.Time) {
	if now.After(w.until) {
		w.bytes, w.since = windowBytesMax, now
	}
	w.bytes, w.narrowedAt, w.until = max(w.bytes/2, windowBytesMin), now, now.Add(windowLasts)
}

// holdsBack reports whether the next call must wait, with so many replies owed.
func (w *window) holdsBack(now time.Time, owed int) bool {
	if w.held {
		w.until = now.Add(windowLasts) // from the end of the wait, however long that was
	}
	w.held = now.Before(w.until) && owed*(w.replyBytes/max(w.replies, 1)) >= w.bytes
	return w.held
}
