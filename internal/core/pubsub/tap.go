package pubsub

import (
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/shrink"
)

const (
	// tapPace is how often an idle tap asks for its node's claim. If nothing at all comes for tapPatience more, other nodes are asked who leads.
	tapPace, tapPatience = 100 * time.Millisecond, 250 * time.Millisecond
	// tapSilenceMax is when its connection is given up. That can lose messages, so it outlasts any mere pause.
	tapSilenceMax = 5 * time.Second
	// tapIdleMax is how long a tap with no topics is kept.
	tapIdleMax = time.Minute
)

// A Tap is a listener's connection to one node. It sends what has changed as a Round, and waits for
// the answer, while messages come in between. When the connection ends, so does the tap.
type Tap struct {
	Node

	topics    map[Topic]struct{} // The node has these, or is about to.
	deletions int                // See shrink.Delete.

	// These are for the next round.
	counts  map[Topic]int
	drains  map[Topic]struct{}
	replay  *SlotSet
	repeats map[Topic]time.Duration // Each topic's messages are wanted from this time on.

	version, sent, confirmed uint64 // Every change makes a version, and a round sends and confirms the latest.
	sentAt, confirmedAt      time.Duration
	claim                    Claim
	progress                 Extents // This came with the claim.

	silence, idleness time.Duration
	ended             bool
}

// doubted reports whether the node has gone silent, or the tap has ended.
func (p *Tap) doubted() bool { return p.ended || p.silence >= tapPace+tapPatience }

func (l *Listener) tapAt(n Node) *Tap {
	if i := slices.IndexFunc(l.taps, func(p *Tap) bool { return p.Addr == n.Addr }); i >= 0 {
		return l.taps[i]
	}
	p := &Tap{Node: n, topics: map[Topic]struct{}{}, version: 1}
	for t := range l.patterns.all {
		p.set(t.Topic, t.subscribers)
	}
	l.taps = append(l.taps, p)
	l.world.Open(p)
	return p
}

// tapsOf returns those that have a topic.
func (l *Listener) tapsOf(t *topic) []*Tap {
	if !t.hasOneSlot() {
		return l.taps
	} else if p := l.sources[t.slots.First].tap; p != nil {
		return []*Tap{p}
	}
	return nil
}

// advance asks for another round, and returns a version that only that one or a later one confirms.
func (p *Tap) advance() uint64 {
	p.version++
	return p.version
}

// set returns the version that has the change.
func (p *Tap) set(t Topic, subscribers int) uint64 {
	if p.ended {
		return 0
	}
	put(&p.counts, t, subscribers)
	if p.topics[t] = struct{}{}; subscribers == 0 {
		shrink.Delete(&p.topics, t, &p.deletions)
	}
	return p.advance()
}

func put[V any](m *map[Topic]V, t Topic, v V) {
	if *m == nil {
		*m = map[Topic]V{}
	}
	(*m)[t] = v
}

// askToReplay has the next round bring the slot's recent messages.
func (p *Tap) askToReplay(slot uint16) {
	if p.replay == nil {
		p.replay = new(SlotSet)
	}
	p.replay.Add(slot)
}

// askToRepeat returns the version whose round brings the topic's messages since a time.
func (p *Tap) askToRepeat(t Topic, since time.Duration) uint64 {
	if earlier, asked := p.repeats[t]; !asked || since < earlier {
		put(&p.repeats, t, since)
	}
	return p.advance()
}

func (l *Listener) sendRounds() {
	for _, p := range l.taps {
		if p.confirmed == p.sent && p.version > p.sent {
			l.world.Send(p, l.nextRound(p))
		}
	}
}

func (l *Listener) nextRound(p *Tap) Round {
	p.sent, p.sentAt = p.version, l.world.Now()
	r := Round{Replay: p.replay}
	for _, t := range sortedTopics(p.counts) {
		r.Counts = append(r.Counts, Count{t, p.counts[t]})
	}
	for _, t := range sortedTopics(p.drains) {
		if _, has := p.topics[t]; has {
			r.Drains = append(r.Drains, Count{t, l.topics[t].subscribers})
		}
	}
	for _, t := range sortedTopics(p.repeats) {
		if r.Replay == nil || !r.Replay.Has(t.Slots().First) { // Otherwise they would come twice.
			r.Repeats = append(r.Repeats, Repeat{t, p.sentAt - p.repeats[t]})
		}
	}
	p.counts, p.drains, p.replay, p.repeats = nil, nil, nil, nil
	return r
}

func sortedTopics[V any](m map[Topic]V) []Topic {
	return slices.SortedFunc(maps.Keys(m), compareTopics)
}

// Confirm takes the end of the answer to a tap's round.
func (l *Listener) Confirm(p *Tap, claim Claim) {
	if p.ended {
		return
	}
	p.confirmed, p.confirmedAt, p.claim, p.silence = p.sent, l.world.Now(), claim, 0
	l.noteProgress(p)
	l.settle()
}

// Lose is told that a tap's connection has ended. The next probe that finds the node makes a new tap.
func (l *Listener) Lose(p *Tap) {
	l.taps = slices.DeleteFunc(l.taps, func(other *Tap) bool { return other == p })
	p.ended, p.topics, p.counts = true, nil, nil
}

func (l *Listener) tickTap(p *Tap) {
	p.silence += TickEvery
	if p.idleness += TickEvery; len(p.topics) > 0 {
		p.idleness = 0
	}
	switch atRest := p.confirmed == p.version; {
	case p.silence >= tapSilenceMax, atRest && p.idleness > tapIdleMax:
		l.Lose(p)
		l.world.Close(p)
	case atRest && l.world.Now()-p.confirmedAt >= tapPace-TickEvery/2:
		p.advance()
	}
}

// versions has, for each tap, the one that some wait needs to be confirmed.
type versions map[*Tap]uint64

// areConfirmed does not wait for a tap that is doubted.
func (all versions) areConfirmed() bool {
	for p, version := range all {
		if p.confirmed < version && !p.doubted() {
			return false
		}
	}
	return true
}
