package client

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// reviewPace is how often a listener looks for slots whose leaders it has lost.
	reviewPace = 20 * time.Millisecond
	// setWaitMax keeps the answer to a SUBSCRIBE within the time that is promised for any command.
	setWaitMax = 1600 * time.Millisecond
)

// A Listener keeps subscriptions at the leaders of their slots, whoever those come to be. It is for Tappet's own forwarder.
//
// Each slot that a topic needs has one source: a tap at the node that last answered a read of the slot. Messages from any other
// node are dropped. A source stays for as long as it answers and claims the slot, and a new one first repeats what has been missed.
//
// The listener alone decides whether a subscription may go on. It knows the place up to which it has had all of a slot's messages,
// and a source says up to which place it lacks any. If that is later, the slot's subscribers are interrupted.
type Listener struct {
	ctx     context.Context
	connect func() (*Client, error)
	to      resp.Recipient

	mu          sync.Mutex
	running     bool
	client      *Client // It is nil while there is none.
	topics      map[resp.Topic]int
	bySlot      map[uint16]map[resp.Topic]struct{} // These are the topics that have one slot.
	patterns    map[resp.Topic]struct{}            // These are the rest, and every tap has them.
	sources     [placement.Slots]source
	taps        map[*node]*tap
	probing     map[uint16]bool // It goes by routes.group.
	waiters     []*setWaiter
	unconfirmed map[resp.Topic]*setWaiter // These are the topics of the waiters.
	heldBytes   int                       // This is what the waiters hold.
	early       map[resp.Topic]*setWaiter // These were confirmed before their leaders knew.
	endings     map[uint64]ending         // It goes by the hash of a topic.

	deletions struct { // See shrink.Delete.
		topics, patterns, unconfirmed, early int
		bySlot                               [placement.Slots]int
	}
}

// NewListener returns one that works until ctx ends. It calls connect for a client, and again whenever that has been closed.
func NewListener(ctx context.Context, connect func() (*Client, error), to resp.Recipient) *Listener {
	return &Listener{
		ctx: ctx, connect: connect, to: to, topics: map[resp.Topic]int{}, bySlot: map[uint16]map[resp.Topic]struct{}{},
		patterns: map[resp.Topic]struct{}{}, taps: map[*node]*tap{}, probing: map[uint16]bool{},
		early: map[resp.Topic]*setWaiter{}, unconfirmed: map[resp.Topic]*setWaiter{}, endings: map[uint64]ending{},
	}
}

// slotOf reports false for a pattern that may fit channels of any slot.
func slotOf(t resp.Topic) (slot uint16, ok bool) {
	if t.Kind != resp.Pattern {
		return placement.Slot([]byte(t.Name)), true
	}
	first, last := placement.PatternSlots([]byte(t.Name))
	return first, first == last
}

// Set says how many subscribers some topics now have. It calls done once their leaders know, and all that those sent before has
// been taken. If one is out of reach, it calls done after setWaitMax, and tells that leader when it can. Neither may block.
// The command has already waited so long, behind others of its connection.
func (l *Listener) Set(subscribers map[resp.Topic]int, waited time.Duration, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &setWaiter{versions: map[*tap]uint64{}, deadline: time.Now().Add(setWaitMax), done: done}
	w.since = time.Now().Add(-waited)
	for t, n := range subscribers {
		slot, hasSlot := slotOf(t)
		if l.topics[t] == 0 && n > 0 {
			w.topics = append(w.topics, t)
			if hasSlot {
				l.resume(slot)
			} else if len(l.patterns) == 0 {
				l.resume(allSlots()...)
			}
			l.unconfirmed[t] = w
		} else if n > l.topics[t] && (l.unconfirmed[t] != nil || l.early[t] != nil) {
			w.joined = append(w.joined, t)
		} else if n == 0 {
			l.noteEnding(t)
		}
		l.note(t, n, slot, hasSlot)
		l.tell(w, t, n)
	}
	l.await(w)
}

// Drain calls done once all that the sources of some topics have has been taken, from new sources if the old ones have failed.
// If one is out of reach, it calls done after setWaitMax. Neither may block.
func (l *Listener) Drain(topics []resp.Topic, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &setWaiter{versions: map[*tap]uint64{}, deadline: time.Now().Add(setWaitMax), done: done}
	for _, t := range topics {
		l.tell(w, t, l.topics[t])
	}
	l.await(w)
}

// tell sends the number of a topic's subscribers to its sources. If there are any, the waiter needs those to be sound.
func (l *Listener) tell(w *setWaiter, t resp.Topic, subscribers int) {
	slot, hasSlot := slotOf(t)
	taps := []*tap{l.sources[slot].tap}
	if !hasSlot {
		taps = slices.Collect(maps.Values(l.taps))
	}
	for _, p := range taps {
		if p != nil {
			w.versions[p] = p.set(t, subscribers)
		}
	}
	switch {
	case subscribers == 0 || w.everywhere:
	case hasSlot:
		w.slots = append(w.slots, slot)
	default:
		w.slots, w.everywhere = allSlots(), true
	}
}

func (l *Listener) await(w *setWaiter) {
	if l.knows(w) && !l.followsAnother(w) {
		w.done()
	} else {
		l.waiters = append(l.waiters, w)
		l.seekSources(slices.Values(w.slots))
	}
	if !l.running {
		l.running = true
		go l.run()
	}
}

var allSlots = sync.OnceValue(func() (all []uint16) {
	for slot := range uint16(placement.Slots) {
		all = append(all, slot)
	}
	return all
})

func (l *Listener) note(t resp.Topic, n int, slot uint16, hasSlot bool) {
	set := l.patterns
	if hasSlot {
		if l.bySlot[slot] == nil {
			l.bySlot[slot] = map[resp.Topic]struct{}{}
		}
		set = l.bySlot[slot]
	}
	if l.topics[t], set[t] = n, struct{}{}; n > 0 {
		return
	}
	shrink.Delete(&l.topics, t, &l.deletions.topics)
	shrink.Delete(&l.early, t, &l.deletions.early)
	shrink.Delete(&l.unconfirmed, t, &l.deletions.unconfirmed)
	if !hasSlot {
		shrink.Delete(&l.patterns, t, &l.deletions.patterns)
		return
	}
	shrink.Delete(&set, t, &l.deletions.bySlot[slot])
	if l.bySlot[slot] = set; len(set) == 0 {
		delete(l.bySlot, slot)
	}
}

// run lasts for as long as there is anything to look after.
func (l *Listener) run() {
	pace := time.NewTicker(reviewPace)
	defer pace.Stop()
	for l.review() {
		<-pace.C
	}
}

func (l *Listener) review() (goesOn bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil && (l.client == nil || l.client.closed.Load()) {
		l.mu.Unlock()
		c, _ := l.connect() // After an error, the next review tries again.
		l.mu.Lock()
		l.client = c
	}
	l.seekSources(l.wanted())
	l.release()
	l.running = len(l.waiters) > 0 || len(l.topics) > 0 && l.ctx.Err() == nil
	return l.running
}

// wanted yields the slots that some topic needs.
func (l *Listener) wanted() iter.Seq[uint16] {
	if len(l.patterns) > 0 {
		return slices.Values(allSlots())
	}
	return maps.Keys(l.bySlot)
}

// seekSources sends a probe for each group that has a slot with no sound source.
func (l *Listener) seekSources(slots iter.Seq[uint16]) {
	c := l.client
	for slot := range slots {
		if c == nil || l.sources[slot].sound(slot) {
			continue
		}
		group := c.routes.group(slot)
		if l.probing[group] {
			continue
		}
		l.probing[group] = true
		probe := &resp.Batch{Slot: slot, Read: []string{"EXISTS", keyFor(slot)}}
		c.Go(&Call{Batch: probe, Deadline: time.Now().Add(setWaitMax), Finished: func(call *Call) { l.probed(c, group, call) }})
	}
}

// probed takes the node that has answered for the leader of the whole group. If it is not, it will not claim the rest, and they get a probe of their own.
func (l *Listener) probed(c *Client, group uint16, call *Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.probing, group)
	if call.Outcome != Done {
		return
	}
	var p *tap
	if call.answeredBy.isWayRound.Load() { // It can repeat nothing, so it would end the subscriptions.
		if s := &l.sources[call.slot]; s.sound(call.slot) {
			return
		} else if p = l.standIn(c, call.slot); p == nil && s.assured && s.spokeLately() {
			return
		}
	}
	standsIn := p != nil
	if !standsIn {
		p = l.tapAt(call.answeredBy)
	}
	broken := l.adopt(p, call.slot, standsIn, nil)
	for slot := group; slot < placement.Slots && c.routes.group(slot) == group; slot++ {
		broken = l.adopt(p, slot, standsIn, broken)
	}
	l.interrupt(broken)
}

// interrupt ends the confirmed subscriptions that may have missed a message of the slots.
func (l *Listener) interrupt(slots []uint16) {
	if len(slots) == 0 {
		return
	}
	topics := slices.Collect(maps.Keys(l.patterns))
	for _, slot := range slots {
		topics = slices.AppendSeq(topics, maps.Keys(l.bySlot[slot]))
	}
	l.to.Interrupt(topics)
}

// adopt makes a tap the source of a slot that lacks a sound one. It appends the slot to broken if its subscriptions cannot go on there.
func (l *Listener) adopt(p *tap, slot uint16, standsIn bool, broken []uint16) []uint16 {
	s := &l.sources[slot]
	if s.sound(slot) {
		return broken
	}
	if s.standsIn = standsIn; s.tap == p {
		return broken
	}
	for t := range l.bySlot[slot] {
		if p.set(t, l.topics[t]); s.tap != nil {
			s.tap.set(t, 0)
		}
	}
	switch {
	case s.tap == nil:
	case s.mayPassTo(p):
		p.askToRepeat(slot)
	default:
		broken, s.assured = append(broken, slot), false
	}
	s.tap, s.version, s.before = p, p.advance(), s.heard
	return broken
}

// pass hands on those of a tap's messages that it is the source of, and waits until they have been taken.
func (l *Listener) pass(p *tap, messages []resp.Message) {
	l.mu.Lock()
	var broken []uint16
	messages = slices.DeleteFunc(messages, func(m resp.Message) bool {
		switch m.Kind {
		case resp.Gap:
			broken = l.appendBroken(broken, p, &m)
		case resp.Progress:
			p.progress = m.Extents()
		default:
			return l.holdMissed(p, m) || !l.sources[placement.Slot([]byte(m.Channel))].accepts(p, &m) || l.hold(p, m)
		}
		return true
	})
	l.interrupt(broken)
	if len(messages) == 0 {
		l.mu.Unlock()
		return
	}
	for i := range messages {
		messages[i].Replayed = false                  // It is new to any listener further on.
		if t := messages[i].Topic; l.topics[t] == 0 { // Its last subscriber may not have left yet.
			l.noteEnding(t)
		}
	}
	taken := l.to.Deliver(messages)
	l.mu.Unlock()
	select {
	case <-taken:
	case <-l.ctx.Done():
	}
}
