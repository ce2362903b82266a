package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestASourceTakesNoMessageTwiceOrOutOfOrder(t *testing.T) {
	old, next := new(tap), new(tap)
	had := resp.Reign{Handoff: 1, Term: 5}
	s := source{tap: next, version: 7, heard: resp.Place{Reign: had}, before: resp.Place{Reign: had}}
	for _, step := range []struct {
		what            string
		from            *tap
		sent, confirmed uint64
		reign           resp.Reign
		replayed, taken bool
	}{
		{"a late one of the old leader", old, 9, 9, had, false, false},
		{"one that is about to be repeated", next, 7, 6, resp.Reign{Handoff: 1, Term: 6}, false, false},
		{"a repeat that an earlier round asked for", next, 6, 5, resp.Reign{Handoff: 1, Term: 6}, true, false},
		{"a repeat of the reign that it has had", next, 7, 6, had, true, false},
		{"a repeat from before the slot moved", next, 7, 6, resp.Reign{Term: 9}, true, false},
		{"a repeat of the new reign", next, 7, 6, resp.Reign{Handoff: 1, Term: 6}, true, true},
		{"another such repeat", next, 7, 6, resp.Reign{Handoff: 1, Term: 6}, true, true},
		{"a repeat after the round", next, 8, 7, resp.Reign{Handoff: 1, Term: 6}, true, false},
		{"a new one", next, 8, 7, resp.Reign{Handoff: 1, Term: 6}, false, true},
		{"one of the slot's next group", next, 8, 7, resp.Reign{Handoff: 2, Term: 1}, false, true},
		{"a late one of its last group", next, 8, 7, resp.Reign{Handoff: 1, Term: 6}, false, false},
	} {
		step.from.sent, step.from.confirmed = step.sent, step.confirmed
		if s.accepts(step.from, &resp.Message{Place: resp.Place{Reign: step.reign}, Replayed: step.replayed}) != step.taken {
			t.Errorf("%s should be taken: %v", step.what, step.taken)
		}
	}
}

type notingRecipient struct {
	topics   []resp.Topic
	messages []resp.Message
}

func (i *notingRecipient) Deliver(messages []resp.Message) <-chan struct{} {
	i.messages = append(i.messages, messages...)
	taken := make(chan struct{})
	close(taken)
	return taken
}

func (i *notingRecipient) Interrupt(topics []resp.Topic) { i.topics = append(i.topics, topics...) }

// B812.
func TestAListenerInterruptsOnlyForWhatItMayHaveMissed(t *testing.T) {
	sales := resp.Topic{Kind: resp.Channel, Name: "sales"}
	slot, _ := slotOf(sales)
	at := func(term, stamp uint64) resp.Place {
		return resp.Place{Reign: resp.Reign{Term: term}, Stamp: stamp, Number: 1}
	}
	for _, c := range []struct {
		what        string
		m           resp.Message
		interrupted bool
	}{
		{"a gap that it has heard past", resp.Extents{}.With(slot, at(5, 100)).As(resp.Gap), false},
		{"a later gap", resp.Extents{}.With(slot, at(5, 101)).As(resp.Gap), true},
		{"another slot's gap", resp.Extents{}.With(slot+1, at(6, 200)).As(resp.Gap), false},
		{"the progress of a leader that has lost entries", resp.Extents{}.With(slot, at(4, 50)).As(resp.Progress), true},
	} {
		to, p := new(notingRecipient), new(tap)
		l := NewListener(t.Context(), nil, to)
		l.note(sales, 1, slot, true)
		l.sources[slot] = source{tap: p, heard: at(5, 100), before: at(5, 100), assured: true}
		p.claim, p.progress = resp.Claim{}.With(slot, slot), resp.Extents{}.With(slot, at(6, 300))
		l.pass(p, []resp.Message{c.m})
		for range behindRoundsMax {
			l.noteProgress(p)
		}
		if len(to.topics) > 0 != c.interrupted {
			t.Errorf("%s interrupted %v", c.what, to.topics)
		}
	}
}

// B812 and B1024.
func TestASubscriptionThatMeetsAFailoverGetsWhatTheNewLeaderHadFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sales, to := resp.Topic{Kind: resp.Channel, Name: "sales"}, new(notingRecipient)
		slot, _ := slotOf(sales)
		l := NewListener(t.Context(), nil, to)
		l.running = true
		dead := &tap{listener: l, node: new(node), doubted: true, heardAt: time.Now(), progress: resp.Extents{}.With(slot, resp.Place{Reign: resp.Reign{Term: 1}, Stamp: 1})}
		l.sources[slot].tap = dead
		l.Set(map[resp.Topic]int{sales: 1}, 0, func() { to.messages = nil })

		next := &tap{listener: l, node: new(node), topics: map[resp.Topic]struct{}{}, changes: map[resp.Topic]int{}, progress: dead.progress}
		l.taps[next.node] = next
		if l.standIn(nil, slot) != next {
			t.Error("the follower could not stand in")
		}
		l.adopt(next, slot, false, nil)
		next.sent = next.version
		sale := resp.Message{Topic: sales, Channel: sales.Name, Place: resp.Place{Reign: resp.Reign{Term: 1}, Stamp: 2, Number: 1}, Replayed: true}
		l.pass(next, []resp.Message{sale, resp.Extents{}.With(slot, sale.Place).As(resp.Progress)})
		next.confirm(next.version, resp.Claim{}.With(slot, slot))
		if len(to.messages) != 1 || to.messages[0].Replayed || len(to.topics) > 0 {
			t.Errorf("after the confirmation it delivered %v, and interrupted %v", to.messages, to.topics)
		}
	})
}

// B799, B1024, B1025 and B1125.
func TestWhereSubscriptionsMayGoOn(t *testing.T) {
	leader, plain := new(node), new(node)
	plain.isPlain.Store(true)
	for what, c := range map[string]struct {
		old source
		may bool
	}{
		"another node that logs no messages":   {source{tap: &tap{node: new(node)}}, true},
		"the same node, which logs them":       {source{tap: &tap{node: leader}, assured: true}, true},
		"the same node, which logs none":       {source{tap: &tap{node: leader}}, false},
		"the same node, which never took them": {source{tap: &tap{node: leader}, version: 1, assured: true}, false},
		"the same node, which hung up on them": {source{tap: &tap{node: leader, heardAt: time.Now().Add(time.Hour)}, version: 1, assured: true}, false},
		"the same node, which had been silent": {source{tap: &tap{node: leader, heardAt: time.Now().Add(-tapSilenceMax)}, version: 1, assured: true}, true},
		"a plain address":                      {source{tap: &tap{node: plain}}, false},
	} {
		if c.old.mayPassTo(&tap{node: leader}) != c.may {
			t.Errorf("after %s, they should go on: %v", what, c.may)
		}
	}
}

// changeUnloggedLeader reports whether a subscription is interrupted when it passes from a node that logs no messages, and last had the given claim.
func changeUnloggedLeader(t *testing.T, claim resp.Claim) bool {
	sales, to := resp.Topic{Kind: resp.Channel, Name: "sales"}, new(notingRecipient)
	slot, _ := slotOf(sales)
	l := NewListener(t.Context(), nil, to)
	l.note(sales, 1, slot, true)
	l.sources[slot].tap = &tap{listener: l, node: new(node), doubted: claim.Has(slot), claim: claim}
	return len(l.adopt(&tap{listener: l, node: new(node)}, slot, false, nil)) > 0
}

func TestSubscribersAreClosedIfALeaderFailsThatLogsNoMessages(t *testing.T) {
	known.Bug(t, 1301, "goes on")
	if !changeUnloggedLeader(t, resp.Claim{}.With(0, placement.Slots-1)) {
		t.Fatal("the subscription goes on")
	}
}

func TestSubscribersAreClosedIfALeaderStepsDownThatLogsNoMessages(t *testing.T) {
	known.Bug(t, 1301, "goes on")
	if !changeUnloggedLeader(t, resp.Claim{}) {
		t.Fatal("the subscription goes on")
	}
}
