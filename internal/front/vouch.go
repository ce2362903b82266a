package front

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/core/tally"
)

// This file keeps the book of a node's plain address, and answers other nodes' questions from it. The rule is package tally's.

// Tallying is what a node's plain address needs for that rule.
type Tallying struct {
	Book *tally.Book
	// Node returns the node's id, or 0 while the cluster's format level has no tallies.
	Node func() uint64
	// Ask passes each question to the Vouch of the node that it is about, and returns by the deadline.
	Ask func(questions []tally.Report, deadline time.Time) []tally.Word
}

func (p *Plain) hasTallies() bool { return p.Tallying != nil && p.Tallying.Node() != 0 }

// open is for a write that may run. One that waits for its node to start may come to need a tally.
func (k *call) open() {
	c := k.conn
	if plain := c.server.config.Plain; plain.hasTallies() || plain.Tallying != nil && plain.Cluster() == "" {
		k.entry = c.rule.Open(plain.Tallying.Book, k.Slot, c.patience(&k.Batch), k.credentials)
	}
}

// Entry is part of Sender.
func (k *call) Entry() *tally.Entry { return k.entry }

// IsFollowed is part of Sender.
func (k *call) IsFollowed() bool { return k.next != nil || k.conn.midInput() }

// SeenAt is part of Sender. It reads the two clocks in the order in which a pause between them makes it earlier.
func (k *call) SeenAt() time.Time {
	s := k.conn.server
	now := s.config.TokenTime()
	return now.Add(k.conn.loop.pollBegan - s.Now())
}

// Now reads the clock by which the book's writes are settled. Any goroutine may call it.
func (s *Server) Now() time.Duration { return time.Since(s.started) }

// Vouch answers some questions, once every loop has handled a poll that began after they came. It returns nil if the context ends first.
func (s *Server) Vouch(ctx context.Context, questions []tally.Report) (words []tally.Word) {
	polled := make([]chan struct{}, len(s.loops))
	for i, l := range s.loops {
		polled[i] = make(chan struct{})
		l.soon(func() { l.soon(func() { close(polled[i]) }) })
	}
	for i, l := range s.loops {
		select {
		case <-polled[i]:
		case <-l.stopped:
		case <-ctx.Done():
			return nil
		}
	}
	for _, q := range questions {
		words = append(words, s.config.Plain.Tallying.Book.Answer(q))
	}
	return words
}
