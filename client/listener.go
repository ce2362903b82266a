package client

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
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
type Listener struct {
	ctx     context.Context
	connect func() (*Client, error)
	to      resp.Recipient

	mu       sync.Mutex
	running  bool
	client   *Client // It is nil while there is none.
	topics   map[resp.Topic]int
	bySlot   map[uint16]map[resp.Topic]struct{} // These are the topics that have one slot.
	patterns map[resp.Topic]struct{}            // These are the rest, and every tap has them.
	sources  [placement.Slots]source
	taps     map[*node]*tap
	probing  map[uint16]bool // It goes by routes.group.
	waiters  []*setWaiter
}

// A source counts from the given version of its tap on. What comes before that is dropped, and then repeated.
type source struct {
	tap     *tap
	version uint64
	latest  resp.Reign // The slot's latest message was of this one.
	before  resp.Reign // This is what latest was under the previous source.
}

type setWaiter struct {
	slots    []uint16 // It is nil for all of them.
	versions map[*tap]uint64
	deadline time.Time
	done     func()
}

// NewListener returns one that works until ctx ends. It calls connect for a client, and again whenever that has been closed.
func NewListener(ctx context.Context, connect func() (*Client, error), to resp.Recipient) *Listener {
	return &Listener{
		ctx: ctx, connect: connect, to: to, topics: map[resp.Topic]int{}, bySlot: map[uint16]map[resp.Topic]struct{}{},
		patterns: map[resp.Topic]struct{}{}, taps: map[*node]*tap{}, probing: map[uint16]bool{},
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
func (l *Listener) Set(subscribers map[resp.Topic]int, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &setWaiter{versions: map[*tap]uint64{}, deadline: time.Now().Add(setWaitMax), done: done}
	everywhere := false
	for t, n := range subscribers {
		slot, hasSlot := slotOf(t)
		l.note(t, n, slot, hasSlot)
		taps := []*tap{l.sources[slot].tap}
		if !hasSlot {
			taps, everywhere = slices.Collect(maps.Values(l.taps)), everywhere || n > 0
		} else if n > 0 {
			w.slots = append(w.slots, slot)
		}
		for _, p := range taps {
			if p != nil {
				w.versions[p] = p.set(t, n)
			}
		}
	}
	if everywhere {
		w.slots = allSlots()
	}
	if l.knows(w) {
		done()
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
	delete(l.topics, t)
	if delete(set, t); hasSlot && len(set) == 0 {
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
	if len(l.patterns) > 0 {
		l.seekSources(slices.Values(allSlots()))
	} else {
		l.seekSources(maps.Keys(l.bySlot))
	}
	l.release()
	l.running = len(l.waiters) > 0 || len(l.topics) > 0 && l.ctx.Err() == nil
	return l.running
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

func (s source) sound(slot uint16) bool {
	return s.tap != nil && !s.tap.doubted && (s.tap.confirmed < s.version || s.tap.claim.Has(slot))
}

// probed takes the node that has answered for the leader of the whole group. If it is not, it will not claim the rest, and they get a probe of their own.
func (l *Listener) probed(c *Client, group uint16, call *Call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.probing, group)
	if call.Outcome != Done {
		return
	}
	p := l.tapAt(call.answeredBy)
	broken := map[resp.Topic]struct{}{}
	anyBroken := l.adopt(p, call.slot, broken)
	for slot := group; slot < placement.Slots && c.routes.group(slot) == group; slot++ {
		anyBroken = l.adopt(p, slot, broken) || anyBroken
	}
	if anyBroken {
		maps.Copy(broken, l.patterns)
		l.to.Interrupt(slices.Collect(maps.Keys(broken)))
	}
}

// adopt makes a tap the source of a slot that lacks a sound one. If it replaces a lost connection to the
// same leader, nothing repeats what was published in between. It then says so, and adds the slot's topics to broken.
func (l *Listener) adopt(p *tap, slot uint16, broken map[resp.Topic]struct{}) (wasBroken bool) {
	old := l.sources[slot]
	if old.tap == p || old.sound(slot) {
		return false
	}
	for t := range l.bySlot[slot] {
		if p.set(t, l.topics[t]); old.tap != nil {
			old.tap.set(t, 0)
		}
	}
	if old.tap != nil && old.tap.node != p.node { // The same node would repeat what is older than some subscriptions.
		if p.missed == nil {
			p.missed = new(resp.SlotSet)
		}
		p.missed.Add(slot)
	} else if wasBroken = old.tap != nil; wasBroken {
		maps.Copy(broken, l.bySlot[slot])
	}
	l.sources[slot] = source{p, p.advance(), old.latest, old.latest}
	return wasBroken
}

// accepts reports whether a message is to be passed on. Of those that are repeated, it takes only the reigns
// that it has had nothing of, and only in the round that has asked for them. So none comes twice, or out of order.
func (s *source) accepts(from *tap, m *resp.Message) bool {
	live := from.confirmed >= s.version
	if s.tap != from || s.latest.After(m.Reign) || live == m.Replayed || m.Replayed && (from.sent < s.version || !m.Reign.After(s.before)) {
		return false
	}
	s.latest = m.Reign
	return true
}

// release ends the waits that are over.
func (l *Listener) release() {
	now := time.Now()
	l.waiters = slices.DeleteFunc(l.waiters, func(w *setWaiter) bool {
		over := now.After(w.deadline) || l.ctx.Err() != nil || l.knows(w)
		if over {
			w.done()
		}
		return over
	})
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
		return !s.sound(slot) || s.tap.confirmed < max(s.version, w.versions[s.tap])
	})
}

// pass hands on those of a tap's messages that it is the source of, and waits until they have been taken.
func (l *Listener) pass(p *tap, messages []resp.Message) {
	l.mu.Lock()
	messages = slices.DeleteFunc(messages, func(m resp.Message) bool {
		return !l.sources[placement.Slot([]byte(m.Channel))].accepts(p, &m)
	})
	if len(messages) == 0 {
		l.mu.Unlock()
		return
	}
	taken := l.to.Deliver(messages)
	l.mu.Unlock()
	select {
	case <-taken:
	case <-l.ctx.Done():
	}
}
