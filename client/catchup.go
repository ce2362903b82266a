package client

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// Clients such as Celery cause a message without waiting for their subscription to be confirmed. If the leader was slow to learn of a topic,
// that message may have come first. So the listener has it repeat its recent ones, and keeps those that are younger than the subscription.

// catchUpAfter spares a prompt subscription that further round.
const catchUpAfter = 10 * time.Millisecond

// A catchUp is a setWaiter's part in that.
type catchUp struct {
	since, askedAt time.Time
	repeats        map[*tap]uint64 // These versions end the repeating.
	lacking        []resp.Topic    // Their leaders could not repeat all.
}

// hasCaughtUp is for a waiter whose leaders know of it. It leaves out patterns that need every slot, since those could have all messages repeated.
func (l *Listener) hasCaughtUp(w *setWaiter, now time.Time) bool {
	if w.repeats == nil && now.Sub(w.since) > catchUpAfter {
		w.repeats, w.askedAt = map[*tap]uint64{}, now
		for _, t := range w.topics {
			slot, hasSlot := slotOf(t)
			if s := &l.sources[slot]; hasSlot && s.assured {
				w.repeats[s.tap] = s.tap.askToRepeatTopic(t, now.Sub(w.since))
			}
		}
	}
	return areConfirmed(w.repeats)
}

// holdMissed reports whether a message was repeated for a waiter, and keeps it if it is young enough. It stays marked as Replayed.
func (l *Listener) holdMissed(from *tap, m resp.Message) bool {
	w := l.unconfirmed[m.Topic]
	if !m.Replayed || w == nil || w.repeats[from] == 0 || from.sent < w.repeats[from] || from.confirmed >= w.repeats[from] {
		return false
	}
	slot, hasSlot := slotOf(m.Topic)
	if s := &l.sources[slot]; !hasSlot || s.tap != from || from.confirmed < s.version {
		return false
	}
	if m.Place == (resp.Place{}) {
		w.lacking = append(w.lacking, m.Topic)
	} else if m.Age <= w.askedAt.Sub(w.since) && l.followsEnding(m, slot) {
		l.keep(w, m)
		l.sources[slot].repeated = later(l.sources[slot].repeated, m.Place)
	}
	return true
}

// An ending is how far a slot had got when the last subscriber of one of its topics could last hear it. That one may come back, and must get nothing twice.
type ending struct {
	slot uint16
	at   resp.Place
}

// endingsMax bounds those that are kept by topic. Older ones count for their whole slots.
const endingsMax = 4096

var topicSeed = maphash.MakeSeed()

func (l *Listener) noteEnding(t resp.Topic) {
	if len(l.endings) == endingsMax {
		for _, e := range l.endings {
			l.sources[e.slot].ended = later(l.sources[e.slot].ended, e.at)
		}
		clear(l.endings)
	}
	if slot, hasSlot := slotOf(t); hasSlot {
		l.endings[maphash.Comparable(topicSeed, t)] = ending{slot, later(l.sources[slot].heard, l.sources[slot].repeated)}
	}
}

func later(a, b resp.Place) resp.Place {
	if b.After(a) {
		return b
	}
	return a
}

func (l *Listener) followsEnding(m resp.Message, slot uint16) bool {
	return m.Place.After(l.sources[slot].ended) && m.Place.After(l.endings[maphash.Comparable(topicSeed, m.Topic)].at)
}

// missedFirst puts a waiter's messages in order, and drops the repeats of those that had come anyway.
func missedFirst(held []resp.Message) (all []resp.Message) {
	heardFrom := map[resp.Topic]resp.Place{}
	for _, m := range slices.Backward(held) {
		if !m.Replayed {
			heardFrom[m.Topic] = m.Place
		}
	}
	for _, m := range held {
		if first, heard := heardFrom[m.Topic]; m.Replayed && (!heard || first.After(m.Place)) {
			m.Replayed = false
			all = append(all, m)
		}
	}
	return append(all, slices.DeleteFunc(held, func(m resp.Message) bool { return m.Replayed })...)
}
