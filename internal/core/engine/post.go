package engine

import (
	"bytes"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file carries letters between the leaders of groups. One that reaches another member of its group is passed on to the
// leader, whose answer then shows where it is. So it takes no gossip to find a leader, even in another cell.

type post struct {
	outbox  []posting
	writers map[placement.GroupID]writer
}

// A writer is the node that a group's latest letter came from.
type writer struct {
	node     placement.NodeID
	directAt time.Duration // When a letter last came straight from the group's leader.
	cutOff   bool          // For cutOffAfter, they have come only by way of others.
}

const cutOffAfter = 200 * time.Millisecond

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
			leader, letter := e.guessLeader(l.To), l.Append(nil)
			e.sendLetter(leader, e.Self, letter)
			if e.outbox[i].again || e.writers[l.To].cutOff {
				e.sendLetter(e.otherMember(l.To, leader), e.Self, letter)
			}
		}
	}
	clear(e.outbox)
	e.outbox = e.outbox[:0]
	return delivered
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
	if w, known := e.writers[id]; known {
		return w.node
	}
	return e.planned(id).Leader
}

// otherMember picks one that may know the leader better, or reach it when this node cannot. It returns 0 if there is none.
func (e *Engine) otherMember(id placement.GroupID, tried placement.NodeID) placement.NodeID {
	others := slices.DeleteFunc(slices.Clone(e.planned(id).Members), func(n placement.NodeID) bool { return n == tried || n == e.Self })
	if len(others) == 0 {
		return 0
	}
	return others[e.Random()%uint64(len(others))]
}

func (e *Engine) sendLetter(to, writer placement.NodeID, letter []byte) {
	if to != 0 && to != e.Self {
		from := membership.Founder(e.Self)
		e.peer(to).link.Post(&consensus.Message{Kind: consensus.Post, From: from, To: membership.Founder(to), Index: uint64(writer), Body: letter})
	}
}

func (e *Engine) receiveLetter(m *consensus.Message) error {
	l, err := command.DecodeLetter(bytes.Clone(m.Body))
	if err != nil {
		return err
	}
	w := writer{node: placement.NodeID(m.Index), directAt: e.writers[l.From].directAt}
	direct := w.node == m.From.Node()
	if direct {
		w.directAt = e.now.Monotonic
	}
	w.cutOff = e.now.Monotonic-w.directAt > cutOffAfter
	e.writers[l.From] = w
	switch g := e.Group(l.To); {
	case g == nil:
	case g.Reigns():
		e.touch(l.To).Receive(l)
	case direct:
		e.sendLetter(g.Replica().Leader(), w.node, m.Body)
	}
	return nil
}
