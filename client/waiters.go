package client

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A setWaiter holds back the confirmation of a change to the subscriptions, until the leaders know of it.
type setWaiter struct {
	slots    []uint16     // These are the ones that it needs. After an early confirmation, they are those that it lacked.
	topics   []resp.Topic // These are the ones that had no subscribers before.
	joined   []resp.Topic // These have gained a subscriber before their leaders were known to have the first.
	versions map[*tap]uint64
	deadline time.Time
	done     func()
	held     []resp.Message // See Listener.hold.
	catchUp

	everywhere bool // It needs all slots.
}

// release ends the waits that are over.
func (l *Listener) release() {
	now := time.Now()
	var held []resp.Message
	l.waiters = slices.DeleteFunc(l.waiters, func(w *setWaiter) bool {
		known := l.knows(w)
		if !now.After(w.deadline) && l.ctx.Err() == nil && (!known || !l.hasCaughtUp(w, now) || l.followsAnother(w)) {
			return false
		}
		if !known {
			l.noteEarly(w)
		}
		held = append(held, slices.DeleteFunc(missedFirst(l.takeHeld(w)), func(m resp.Message) bool { return l.unconfirmed[m.Topic] != w })...)
		for _, t := range w.topics {
			if l.unconfirmed[t] == w {
				shrink.Delete(&l.unconfirmed, t, &l.deletions.unconfirmed)
			}
		}
		if w.done(); len(w.lacking) > 0 {
			l.to.Interrupt(w.lacking)
		}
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
	l.keep(w, m)
	return true
}

// keep may drop messages, since none of their subscribers has been confirmed.
func (l *Listener) keep(w *setWaiter, m resp.Message) {
	if w.held, l.heldBytes = append(w.held, m), l.heldBytes+bytesOf(&m); l.heldBytes > heldBytesMax {
		l.takeHeld(w)
	}
}

func (l *Listener) takeHeld(w *setWaiter) (held []resp.Message) {
	for i := range w.held {
		l.heldBytes -= bytesOf(&w.held[i])
	}
	held, w.held = w.held, nil
	return held
}

// noteEarly is for a waiter that is confirmed though some of its leaders do not know of it.
func (l *Listener) noteEarly(w *setWaiter) {
	w.slots = slices.DeleteFunc(slices.Clone(w.slots), func(slot uint16) bool { return l.knowsIn(w, slot) })
	for _, t := range slices.Concat(w.topics, w.joined) {
		if slot, hasSlot := slotOf(t); l.topics[t] > 0 && (hasSlot && !l.knowsIn(w, slot) || !hasSlot && len(w.slots) > 0) {
			l.early[t] = w
		}
	}
}

// interruptEarly ends each such subscription as soon as one of those leaders knows, since it may have published meanwhile.
func (l *Listener) interruptEarly() {
	var topics []resp.Topic
	anyKnows := map[*setWaiter]bool{}
	for t, w := range l.early {
		slot, hasSlot := slotOf(t)
		if _, judged := anyKnows[w]; !hasSlot && !judged {
			anyKnows[w] = slices.ContainsFunc(w.slots, func(slot uint16) bool { return l.knowsIn(w, slot) })
		}
		if hasSlot && l.knowsIn(w, slot) || !hasSlot && anyKnows[w] {
			topics = append(topics, t)
		}
	}
	for _, t := range topics {
		shrink.Delete(&l.early, t, &l.deletions.early)
	}
	if len(topics) > 0 {
		l.to.Interrupt(topics)
	}
}

// followsAnother reports whether an earlier waiter still holds the messages of one of the waiter's topics.
func (l *Listener) followsAnother(w *setWaiter) bool {
	return slices.ContainsFunc(w.joined, func(t resp.Topic) bool { return l.unconfirmed[t] != nil })
}

// knows reports whether every leader that a waiter needs has confirmed its changes.
func (l *Listener) knows(w *setWaiter) bool {
	return areConfirmed(w.versions) && !slices.ContainsFunc(w.slots, func(slot uint16) bool { return !l.knowsIn(w, slot) })
}

func (l *Listener) knowsIn(w *setWaiter, slot uint16) bool {
	s := &l.sources[slot]
	return s.delivers(slot) && s.tap.confirmed >= max(s.version, w.versions[s.tap])
}

// areConfirmed does not wait for a tap that is doubted.
func areConfirmed(versions map[*tap]uint64) bool {
	for p, version := range versions {
		if p.confirmed < version && !p.doubted {
			return false
		}
	}
	return true
}
