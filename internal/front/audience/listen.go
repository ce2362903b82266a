package audience

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/resp"
)

// Listen takes listen.Command. A plain address passes it on to the leaders, for a forwarder that cannot reach those.
// Each topic that it asks for must pass mayHear.
func (s *Subscriber) Listen(who User, args [][]byte, mayHear func(pubsub.Topic) error) (*Request, error) {
	r, in := s.room, s.room.hubTable
	if r.plain {
		in = r.tableOf(who)
	}
	round, ok := listen.ParseRound(args)
	if err := s.enter(in, true); err != nil {
		return nil, err
	} else if !ok {
		return nil, command.ErrSyntax
	} else if err := s.checkRound(round, mayHear); err != nil {
		return nil, err
	}
	r.listeners[s] = struct{}{}
	q := new(Request)
	for _, c := range round.Counts {
		if n := c.Subscribers; n > 0 && n == s.topics[c.Topic] {
			q.edits = append(q.edits, pubsub.Edit{Topic: c.Topic, From: n, To: n, Drain: true})
		} else {
			s.set(q, c.Topic, n)
		}
	}
	var found pubsub.Repetition
	if round.Replay != nil {
		found = r.hub.Replay(round.Replay, func(t pubsub.Topic) bool { return s.topics[t] > 0 }, r.loop.Now(), r.loop.View())
	} else if round.Repeats != nil {
		found = r.hub.Repeat(round.Repeats, r.loop.Now())
	}
	q.replies = r.appendClaim(listen.AppendMessages(nil, resp.Exact, found.Messages...))
	q.Compared, q.Scanned = found.Compared, found.Scanned
	return q, nil
}

// checkRound also refuses one that names a topic twice, which no listener sends.
func (s *Subscriber) checkRound(round pubsub.Round, mayHear func(pubsub.Topic) error) error {
	var topics []pubsub.Topic
	named := map[pubsub.Topic]bool{}
	for _, c := range round.Counts {
		if named[c.Topic] {
			return command.ErrSyntax
		}
		if named[c.Topic] = true; c.Subscribers > 0 {
			topics = append(topics, c.Topic)
		}
	}
	if !s.IsAtHub() && !s.table.hasRoomFor(topics) {
		return errPatternsAlike
	}
	for _, t := range round.Repeats {
		topics = append(topics, t.Topic)
	}
	for _, t := range topics {
		if err := checkTopic(t); err != nil {
			return err
		} else if err := mayHear(t); err != nil {
			return err
		}
	}
	return nil
}
