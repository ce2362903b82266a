package pubsub

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

var topicA, topicB = Topic{Name: "a"}, Topic{Name: "b"}

// A rig is a Listener whose nodes the test plays. Each slot is a range of its own.
type rig struct {
	*Listener
	t           *testing.T
	now         time.Duration
	rounds      map[*Tap]Round // These are unanswered.
	questions   []func(Extent, bool)
	probes      int
	delivered   []Message
	interrupted []Topic
	subscriber  Subscriber
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, now: time.Hour, rounds: map[*Tap]Round{}}
	r.Listener = NewListener(r, 0)
	return r
}

func (r *rig) Now() time.Duration         { return r.now }
func (r *rig) Nodes() []Node              { return nil }
func (r *rig) Open(*Tap)                  {}
func (r *rig) Close(*Tap)                 {}
func (r *rig) Send(p *Tap, round Round)   { r.rounds[p] = round }
func (r *rig) Deliver(messages []Message) { r.delivered = append(r.delivered, messages...) }
func (r *rig) Interrupt(topics []Topic)   { r.interrupted = append(r.interrupted, topics...) }

func (r *rig) RangeOf(slot uint16) placement.SlotRange {
	return placement.SlotRange{First: slot, Last: slot}
}

func (r *rig) AskEnd(_ placement.SlotRange, then func(Node, Extent, bool)) {
	if len(r.drains) > 0 && len(r.probing) == r.probes { // Probes go unanswered. A test names each source itself.
		r.questions = append(r.questions, func(end Extent, ok bool) { then(Node{}, end, ok) })
	}
	r.probes = len(r.probing)
}

func slotOf(t Topic) uint16 { return t.Slots().First }

func placeAt(stamp uint64) Place { return Place{Term: 1, Stamp: stamp, Number: 1} }
func endAt(stamp uint64) Place   { return Place{Term: 1, Stamp: stamp, Number: afterAll} }

func messageOn(t Topic, stamp uint64, text string) Message {
	return Message{Topic: t, Channel: t.Name, Payload: text, Place: placeAt(stamp)}
}

// findLeader gives the topic's slot a source at a new node, which answers at once.
func (r *rig) findLeader(t Topic, stamp uint64, recent ...Message) *Tap {
	return r.findAt(Node{Addr: r.now.String()}, t, stamp, recent...)
}

func (r *rig) findAt(n Node, t Topic, stamp uint64, recent ...Message) *Tap {
	r.now++
	r.probed(slotOf(t), n)
	p := r.sources[slotOf(t)].tap
	r.answer(p, t, stamp, recent...)
	return p
}

// answer plays a round, if need be an idle one. The recent messages are repeated only if that is asked for.
func (r *rig) answer(p *Tap, t Topic, stamp uint64, recent ...Message) {
	if p.confirmed == p.version {
		p.advance()
	}
	r.sendRounds()
	round := r.rounds[p]
	delete(r.rounds, p)
	if recent = slices.Clone(recent); round.Replay == nil && round.Repeats == nil {
		recent = nil
	}
	for i := range recent {
		recent[i].Replayed = true
	}
	if !p.Plain {
		recent = append(recent, Extents{}.With(slotOf(t), endAt(stamp)).As(Progress))
	}
	r.Hear(p, recent)
	r.Confirm(p, Claim{}.With(slotOf(t), slotOf(t)))
}

func (r *rig) publish(p *Tap, messages ...Message) { r.Hear(p, slices.Clone(messages)) }

// tellEnd answers the questions about a topic's slot.
func (r *rig) tellEnd(t Topic, stamp uint64) {
	questions := r.questions
	r.questions = nil
	for _, then := range questions {
		then(Extent{slotOf(t), slotOf(t), endAt(stamp)}, true)
	}
}

// An outcome is what became of a change.
type outcome struct {
	*Change
	left, done, lost bool
	missed           []string
	delivered        int // So many messages had been delivered when it was done.
}

func (r *rig) change(who *Subscriber, waited time.Duration, edit Edit, topics []Topic) *outcome {
	o := &outcome{Change: &Change{Subscriber: who, Waited: waited}}
	for _, edit.Topic = range topics {
		o.Edits = append(o.Edits, edit)
	}
	o.Left = func() { o.left = true }
	o.Done = func(missed []Message, lost bool) {
		for _, m := range missed {
			if o.missed = append(o.missed, m.Payload); m.Replayed {
				r.t.Errorf("%s is still marked as replayed", m.Payload)
			}
		}
		o.done, o.lost, o.delivered = true, lost, len(r.delivered)
	}
	r.Change(o.Change)
	return o
}

func (r *rig) join(waited time.Duration, topics ...Topic) *outcome {
	return r.change(&r.subscriber, waited, Edit{To: 1}, topics)
}

func (r *rig) joinAsAnother(waited time.Duration, topics ...Topic) *outcome {
	return r.change(new(Subscriber), waited, Edit{To: 1}, topics)
}

func (r *rig) leave(topics ...Topic) *outcome {
	return r.change(&r.subscriber, 0, Edit{From: 1, Drain: true}, topics)
}

// drop leaves without draining.
func (r *rig) drop(topics ...Topic) *outcome {
	return r.change(&r.subscriber, 0, Edit{From: 1}, topics)
}

// expectMissed requires that a change is done, has brought just these messages, and that nobody has been closed.
func (r *rig) expectMissed(o *outcome, texts ...string) {
	r.t.Helper()
	if !o.done || o.lost || !slices.Equal(o.missed, texts) || len(r.interrupted) > 0 {
		r.t.Errorf("the change should have brought %q, but it is %+v, and %v were interrupted", texts, *o, r.interrupted)
	}
}
