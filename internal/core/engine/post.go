package engine

import (
	"bytes"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file carries letters between the leaders of groups. One that reaches another member of its group is passed on to the
// leader, whose answer then shows where it is. So it takes no gossip to find a leader, even in another cell.

type post struct {
	outbox  []posting
	writers map[placement.GroupID]placement.NodeID // The node that each group's latest letter came from.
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
			e.sendLetter(e.guessLeader(l.To, e.outbox[i].again), e.Self, l.Append(nil))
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

// guessLeader returns 0 if there is nobody to try. For a letter that has had no answer, it tries any member.
func (e *Engine) guessLeader(id placement.GroupID, again bool) placement.NodeID {
	if g := e.Group(id); g != nil && g.Replica().Leader() != 0 {
		return g.Replica().Leader()
	}
	planned := e.planned(id)
	if again && len(planned.Members) > 0 {
		return planned.Members[e.Random()%uint64(len(planned.Members))]
	}
	if writer, known := e.writers[id]; known {
		return writer
	}
	return planned.Leader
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
	writer := placement.NodeID(m.Index)
	e.writers[l.From] = writer
	switch g := e.Group(l.To); {
	case g == nil:
	case g.Reigns():
		e.touch(l.To).Receive(l)
	case writer == m.From.Node():
		e.sendLetter(g.Replica().Leader(), writer, m.Body)
	}
	return nil
}
