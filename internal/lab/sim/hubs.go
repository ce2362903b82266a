package sim

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
)

// This file stands in for packages front and listen, which give the shipped hubs and listeners their connections.

// A hub is a process's.
type hub struct {
	*pubsub.Hub
	process *process
	inbox   pubsub.Inbox
	wires   []*tapWire
}

// hubFor returns where a new process's replicas announce what they apply.
func (s *simulation) hubFor(p *process) func(group.Bulletin) {
	if s.publishing == nil {
		return nil
	}
	h := &hub{process: p}
	h.Hub, s.publishing.hubs[p.id] = pubsub.NewHub(h), h
	return func(b group.Bulletin) {
		if h.inbox.Add(b) {
			p.unpaused(s.upTo(oneOf(s.dice, ms, ms, 30*ms)), h.turn)
		}
	}
}

func (h *hub) turn() {
	if h.Collect(&h.inbox) {
		h.Announce(h.process.Now(), h.process.view)
	}
	if h.process.sim.publishing.hasShortMemory { // It forgets each message after about half a second.
		h.Trim(h.process.Now() + time.Minute - 500*ms)
	}
}

func fits(t pubsub.Topic, channel string) bool {
	return t.Kind == pubsub.Pattern && glob.Match([]byte(t.Name), []byte(channel)) || t.Kind == pubsub.Channel && t.Name == channel
}

func (h *hub) Match(m command.Message, _ int, visit func(pubsub.Topic)) (compared int) {
	for _, t := range h.process.sim.publishing.topics {
		if fits(t, string(m.Channel)) && slices.ContainsFunc(h.wires, func(w *tapWire) bool { return w.has(t) }) {
			visit(t)
		}
	}
	return 0
}

func (h *hub) Send(t pubsub.Topic, messages []pubsub.Message) {
	for _, w := range h.wires {
		if w.has(t) {
			w.send(slices.Clone(messages)...)
		}
	}
}

func (h *hub) SendGap(gap pubsub.Message, _ bool) {
	for _, w := range h.wires {
		w.send(gap)
	}
}

// answer takes one part of a round at a time, as a node does, so that live messages come between them.
func (h *hub) answer(w *tapWire, parts []pubsub.Round) {
	p, part := h.process, parts[0]
	h.turn()
	for _, c := range part.Counts {
		w.topics[c.Topic] = c.Subscribers
	}
	if part.Replay != nil {
		w.send(h.Replay(part.Replay, w.has, p.Now(), p.view).Messages...)
	}
	if part.Repeats != nil {
		w.send(h.Repeat(part.Repeats, p.Now()).Messages...)
	}
	if !h.Holds() {
		w.claim = pubsub.ClaimOf(p.view.Slots, func(g placement.GroupID) bool { return p.view.Leaders[g] == p.id })
	}
	w.send(h.Progress(p.view))
	if claim := w.claim; len(parts) == 1 {
		w.down.carry(func() { w.address.Confirm(w.tap, claim) })
	} else {
		p.unpaused(p.sim.upTo(oneOf(p.sim.dice, 0, 5*ms, 50*ms)), func() { h.answer(w, parts[1:]) })
	}
}

// A tapWire is the connection of a tap.
type tapWire struct {
	address  *address
	tap      *pubsub.Tap
	hub      *hub
	up, down stream
	topics   map[pubsub.Topic]int
	claim    pubsub.Claim
	closed   bool
}

func (w *tapWire) has(t pubsub.Topic) bool { return w.topics[t] > 0 }

func (w *tapWire) send(messages ...pubsub.Message) {
	w.down.carry(func() {
		for _, m := range messages {
			if s := w.address.sim; s.trace != nil && m.Kind >= pubsub.Gap {
				s.note("  %v hears of %s from %s: %v", w.address, [...]string{"a gap", "progress"}[m.Kind-pubsub.Gap], w.tap.Addr, m.Extents())
			}
		}
		w.address.Hear(w.tap, messages)
	})
}

// close loses whatever is on its way.
func (w *tapWire) close() {
	w.closed = true
	w.hub.wires = slices.DeleteFunc(w.hub.wires, func(other *tapWire) bool { return other == w })
	w.address.wires = slices.DeleteFunc(w.address.wires, func(other *tapWire) bool { return other == w })
	w.address.sim.after(0, func() { w.address.Lose(w.tap) })
}

// A stream is one direction of a wire. It keeps its order, and waits while its node is paused or out of reach.
type stream struct {
	wire  *tapWire
	queue []func()
}

func (st *stream) carry(arrive func()) {
	if st.queue = append(st.queue, arrive); len(st.queue) == 1 {
		st.wire.address.sim.after(st.wire.address.hop(), st.flow)
	}
}

func (st *stream) flow() {
	w, s := st.wire, st.wire.address.sim
	switch p := w.hub.process; {
	case w.closed:
	case !p.alive():
		w.close()
	case p.paused != nil || w.address.unreached == p.machine:
		s.after(s.upTo(20*ms), st.flow)
	default:
		arrived := st.queue
		st.queue = nil
		for _, arrive := range arrived {
			arrive()
		}
	}
}

// An address is a proxy, as its listener sees it.
type address struct {
	*pubsub.Listener
	sim         *simulation
	wires       []*tapWire
	subscribers []*subscriber
	slots       *placement.SlotTable // This is that of the node that last answered.
	hint        *machine
	unreached   *machine // Nothing passes between the address and this one.
	goesRound   bool     // Its reads then get there by another node's plain address.
}

func (a *address) String() string {
	return "address " + strconv.Itoa(slices.Index(a.sim.publishing.addresses, a))
}

func (a *address) hop() time.Duration { return a.sim.about(a.sim.hop) }

func (a *address) Now() time.Duration { return a.sim.now }

func (a *address) RangeOf(slot uint16) placement.SlotRange { return a.slots.RangeOf(slot) }

func (a *address) Nodes() (all []pubsub.Node) {
	for _, m := range a.sim.allBut() {
		all = append(all, pubsub.Node{Addr: m.String()})
	}
	return all
}

// AskEnd tries one node after another, as package client would, until one answers or the time is up.
func (a *address) AskEnd(slots placement.SlotRange, then func(pubsub.Node, pubsub.Extent, bool)) {
	s, deadline := a.sim, a.sim.now+pubsub.ConfirmWithin
	var try func(*machine)
	try = func(m *machine) {
		if m == a.unreached && !a.goesRound {
			m = oneOf(s.dice, s.allBut()...)
		}
		by := pubsub.Node{Addr: m.String()}
		if m == a.unreached {
			by = pubsub.Node{Addr: "plain", Plain: true, WayRound: true}
		}
		batch := command.New(command.EndOfSlots, strconv.Itoa(int(slots.Last)))
		batch.Slot = slots.First
		s.sendAside(m, batch, func(r *command.Reply, next *machine) {
			switch {
			case r != nil && (a.goesRound || !by.WayRound):
				if a.hint = m; m.process != nil {
					a.slots = m.process.view.Slots
				}
				then(by, pubsub.ParseEnd(slots.First, r.Cursor()), true)
			case s.now > deadline:
				then(pubsub.Node{}, pubsub.Extent{}, false)
			default:
				s.after(s.upTo(20*ms), func() { try(next) })
			}
		})
	}
	try(a.hint)
}

// sendAside sends a batch once, outside the history. It calls then with the reply if that came in time, and with where to send the next.
func (s *simulation) sendAside(m *machine, batch command.Batch, then func(r *command.Reply, next *machine)) {
	req, ended := &group.Request{Batch: batch}, false
	end := func(r *command.Reply, next *machine) {
		if !ended {
			ended = true
			then(r, next)
		}
	}
	anyOther := func() { end(nil, oneOf(s.dice, s.allBut()...)) }
	req.Caller = answered(func() {
		s.after(s.about(s.hop), func() {
			switch {
			case req.Outcome == group.Done && req.Reply.Err == command.OK:
				end(&req.Reply, m)
			case req.Leader != 0:
				end(nil, s.machine(req.Leader))
			default:
				anyOther()
			}
		})
	})
	s.after(500*ms, anyOther)
	s.after(s.about(s.hop), func() {
		if p := m.process; p == nil {
			anyOther()
		} else {
			s.sessions++
			req.Group, req.Session = p.view.Slots.GroupOf(batch.Slot), s.sessions
			p.input(func() { p.submit(req) })
		}
	})
}

// Open fails for a plain address, since the simulator has none.
func (a *address) Open(tap *pubsub.Tap) {
	for _, id := range slices.Sorted(maps.Keys(a.sim.publishing.hubs)) {
		if h := a.sim.publishing.hubs[id]; h.process.String() == tap.Addr {
			w := &tapWire{address: a, tap: tap, hub: h, topics: map[pubsub.Topic]int{}}
			w.up.wire, w.down.wire = w, w
			a.wires, h.wires = append(a.wires, w), append(h.wires, w)
			return
		}
	}
	a.sim.after(a.hop(), func() { a.Lose(tap) })
}

func (a *address) withWire(tap *pubsub.Tap, do func(*tapWire)) {
	if i := slices.IndexFunc(a.wires, func(w *tapWire) bool { return w.tap == tap }); i >= 0 {
		do(a.wires[i])
	}
}

func (a *address) Send(tap *pubsub.Tap, r pubsub.Round) {
	if len(r.Counts)+len(r.Repeats) > 0 || r.Replay != nil {
		a.sim.note("  %v tells %s of %v, and asks for %d repeats and a replay: %v", a, tap.Addr, r.Counts, len(r.Repeats), r.Replay != nil)
	}
	a.withWire(tap, func(w *tapWire) { w.up.carry(func() { w.hub.answer(w, r.Parts()) }) })
}

func (a *address) Close(tap *pubsub.Tap) { a.withWire(tap, (*tapWire).close) }
