package client

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/shrink"
)

// A setWaiter holds back the confirmation of a change to the subscriptions, until the leaders know of it.
type setWaiter struct {
	slots    []uint16     // It is nil for all of them.
	topics   []resp.Topic // These are the ones that had no subscribers before.
	versions map[*tap]uint64
	deadline time.Time
	done     func()
	held     []resp.Message // See Listener.hold.
}

// release ends the waits that are over.
func (l *Listener) release() {
	now := time.Now()
	var held []resp.Message
	l.waiters = slices.DeleteFunc(l.waiters, func(w *setWaiter) bool {
		if !l.knows(w) {
			if !now.After(w.deadline) && l.ctx.Err() == nil {
				return false
			}
			for _, t := range w.topics {
				if l.topics[t] > 0 {
					l.early[t] = w
				}
			}
		}
		for _, t := range w.topics {
			if l.unconfirmed[t] == w {
				shrink.Delete(&l.unconfirmed, t, &l.deletions.unconfirmed)
			}
		}
		held = append(held, l.takeHeld(w)...)
		w.done()
		return true
	})
	if len(held) > 0 {
		l.to.Deliver(held)
	}
	l.interruptEarly()
}

const heldBytesMax = 8 << 20

// hold reports whether it has kept a message until its subscription is confirmed. Clients such as Celery do not wait for
// that before they cause a message, and in a failover that can reach the new leader first.
func (l *Listener) hold(from *tap, m resp.Message) bool {
	w := l.unconfirmed[m.Topic]
	switch {
	case w == nil:
		return false
	case m.Replayed && !l.sources[placement.Slot([]byte(m.Channel))].assured, !m.Replayed && from.confirmed < w.versions[from]:
		return false // It may be much older than the subscription.
	}
	m.Replayed = false
	if w.held, l.heldBytes = append(w.held, m), l.heldBytes+bytesOf(&m); l.heldBytes > heldBytesMax {
		l.takeHeld(w)
	}
	return true
}

func (l *Listener) takeHeld(w *setWaiter) (held []resp.Message) {
	for i := range w.held {
		l.heldBytes -= bytesOf(&w.held[i])
	}
	held, w.held = w.held, nil
	return held
}

// interruptEarly ends the subscriptions that were confirmed early, once their leaders know. Those may have published meanwhile.
func (l *Listener) interruptEarly() {
	var topics []resp.Topic
	known := map[*setWaiter]bool{}
	for t, w := range l.early {
		if _, judged := known[w]; !judged {
			known[w] = l.knows(w)
		}
		if known[w] {
			topics = append(topics, t)
			shrink.Delete(&l.early, t, &l.deletions.early)
		}
	}
	if len(topics) > 0 {
		l.to.Interrupt(topics)
	}
}

// knows reports whether every leader that a waiter needs has confirmed its changes.
func (l *Listener) knows(w *setWaiter) bool {
	for p, version := range w.versions {
		if p.confirmed < version && !p.doubted {
			return false
		}
	}
	return !slices.ContainsFunc(w.slots, func(slot uint16) bool {
		s := l.sources[slot]
		return !s.delivers(slot) || s.tap.confirmed < max(s.version, w.versions[s.tap])
	})
}
