package engine

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file carries letters between the leaders of groups. One that reaches another member of its group is passed on to the
// leader, whose answer then shows where it is. So it takes no gossip to find a leader, even in another cell.
//
// If two leaders cannot reach each other, members of either group carry their letters. A leader finds such a way by writing to all of
// them, and each node then answers through the one that brought it the latest letter.

type post struct {
	outbox  []posting
	writers map[placement.GroupID]writer
}

// A writer is the node that a group's latest letter came from.
type writer struct {
	node     placement.NodeID
	via      placement.NodeID // It brought that letter.
	heardAt  time.Duration
	directAt time.Duration // When a letter last came straight from the group's leader.

	// No small or large letter goes to all the members before these.
	searchAt, largeSearchAt time.Duration
}

const (
	cutOffAfter = 200 * time.Millisecond
	// A group may be silent because it is overloaded, so searches are few. All the copies of large letters together take 4 MB a second.
	searchEvery, searchPerByte = 50 * time.Millisecond, 250 * time.Nanosecond
	// relaysMax allows for a member of each group.
	relaysMax = 2
)

// cutOff reports whether letters have lately come only by way of others.
func (w writer) cutOff() bool { return w.heardAt-w.directAt > cutOffAfter }

// takeSearch reports whether a letter may now go to all the members, and if so puts off the next search.
// Large letters wait apart, so that a small one still finds a way soon.
func (w *writer) takeSearch(now time.Duration, bytes, copies int) bool {
	next, pause := &w.searchAt, searchEvery
	if cost := time.Duration(bytes*copies) * searchPerByte; cost > pause {
		next, pause = &w.largeSearchAt, cost
	}
	if now-w.heardAt <= cutOffAfter || now < *next {
		return false
	}
	*next = now + pause
	return true
}

// An envelope is a letter on its way.
type envelope struct {
	writer placement.NodeID
	relays uint64 // So many nodes have passed it on.
	letter []byte
}

type posting struct {
	letter *command.Letter
	again  bool
}

func (h host) Post(l *command.Letter, again bool) { h.outbox = append(h.outbox, posting{l, again}) }

// flushPost sends the turn's letters, and reports whether any was for a leader on this node, which then has more to do.
func (e *Engine) flushPost() (delivered bool) {
	for i := 0; i < len(e.outbox); i++ {
		l := e.outbox[i].letter
		if e.planned(l.To).State == placement.Retired {
			e.answerForRetired(l)
		} else if g := e.Group(l.To); g != nil && g.Reigns() {
			e.touch(l.To).Receive(l)
			delivered = true
		} else {
			e.sendOwn(l, e.outbox[i].again)
		}
	}
	clear(e.outbox)
	e.outbox = e.outbox[:0]
	return delivered
}

func (e *Engine) sendOwn(l *command.Letter, again bool) {
	v, w, now := envelope{writer: e.Self, letter: l.Append(nil)}, e.writers[l.To], e.now.Monotonic
	ways := e.waysTo(l.To, again)
	theirs, ours := e.planned(l.To).Members, e.planned(l.From).Members
	if again && w.takeSearch(now, len(v.letter), len(theirs)+len(ours)) {
		ways = slices.Concat(ways, theirs, ours)
		e.writers[l.To] = w
	}
	e.sendLetter(v, ways...)
}

// waysTo returns the nodes that are likeliest to lead a group, or to reach its leader. Some may be 0.
func (e *Engine) waysTo(id placement.GroupID, inDoubt bool) []placement.NodeID {
	w, ways := e.writers[id], []placement.NodeID{e.guessLeader(id)}
	if w.cutOff() {
		ways = append(ways, w.via)
	}
	if inDoubt || w.cutOff() {
		ways = append(ways, e.otherMember(id, ways[0]))
	}
	return ways
}

// answerForRetired speaks for a group that ended with no loan and no outcome. See spec/handoff.md.
func (e *Engine) answerForRetired(l *command.Letter) {
	switch l.Kind {
	case command.Overdue:
		host{e}.Post(l.Answer(command.Aborted, nil), false)
	case command.Return:
		host{e}.Post(l.Answer(command.Returned, nil), false)
	}
}

// guessLeader returns 0 if there is nobody to try.
func (e *Engine) guessLeader(id placement.GroupID) placement.NodeID {
	if g := e.Group(id); g != nil && g.Replica().Leader() != 0 {
		return g.Replica().Leader()
	}
	return cmp.Or(e.writers[id].node, e.planned(id).Leader)
}

// otherMember picks one that may know the leader better, or reach it when this node cannot. It returns 0 if there is none.
func (e *Engine) otherMember(id placement.GroupID, tried placement.NodeID) placement.NodeID {
	others := slices.DeleteFunc(slices.Clone(e.planned(id).Members), func(n placement.NodeID) bool { return n == tried || n == e.Self })
	if len(others) == 0 {
		return 0
	}
	return others[e.Random()%uint64(len(others))]
}

func (e *Engine) sendLetter(v envelope, nodes ...placement.NodeID) {
	for _, to := range e.othersAmong(nodes) {
		if to != 0 && to != v.writer {
			m := consensus.Message{Kind: consensus.Post, From: membership.Founder(e.Self), To: membership.Founder(to), Term: v.relays, Index: uint64(v.writer), Body: v.letter}
			e.peer(to).link.Post(&m)
		}
	}
}

func (e *Engine) receiveLetter(m *consensus.Message) error {
	l, err := command.DecodeLetter(bytes.Clone(m.Body))
	if err != nil {
		return err
	}
	v, w := envelope{placement.NodeID(m.Index), m.Term + 1, m.Body}, e.writers[l.From]
	w.node, w.via, w.heardAt = v.writer, m.From.Node(), e.now.Monotonic
	if w.via == w.node {
		w.directAt = w.heardAt
	}
	e.writers[l.From] = w
	switch g := e.Group(l.To); {
	case g != nil && g.Reigns():
		e.touch(l.To).Receive(l)
	case v.relays > relaysMax:
	case g != nil:
		e.sendLetter(v, g.Replica().Leader())
	default:
		e.sendLetter(v, e.waysTo(l.To, true)...)
	}
	return nil
}
