package retry

import "slices"

// A Stream is one connection's unanswered requests for one slot. Tokens do not keep order: a resend could
// run after a later command. So a stream has one batch on its way at a time, and what gathers meanwhile is the next.
// That goes as one transaction, so that a hot slot is not held to one request for each round trip.
type Stream[Request any] struct {
	Queue []Request // The oldest is first. Append to it at any time.
	sent  int       // So many from its head are in the batch.

	// A batch that was refused as a whole is split. Its requests go again in smaller ones, until each has the answer that it would get alone.
	splitLeft int // So many of them are still in the queue.
	splitMost int // So many may go together.
}

const (
	// A retry record has room for the replies of about so many small commands, and a resent batch whose
	// replies did not fit is UNCERTAIN. So a batch weighs more only if a long queue would otherwise take too many round trips.
	JoinedUsual = 128
	// JoinedBytesMax also keeps a batch within the arguments that a node takes, since each has a byte at least.
	JoinedBytesMax = 64 << 10
)

// A Joiner says what a request would add to the batch that begins with head, and whether it would mean the same there as alone.
// A small command has a weight of 1.
type Joiner[Request any] func(head, r *Request) (weight, bytes int, mayJoin bool)

// Next makes a batch of as many requests from the head of the queue as can be one. The last batch must have been settled.
func (s *Stream[Request]) Next(join Joiner[Request]) []Request {
	candidates := s.Queue
	if s.splitLeft > 0 {
		candidates = candidates[:min(s.splitLeft, s.splitMost)]
	}
	allWeight, allBytes := 0, 0
	for s.sent = 0; s.sent < len(candidates); s.sent++ {
		weight, bytes, mayJoin := join(&candidates[0], &candidates[s.sent])
		allWeight, allBytes = allWeight+weight, allBytes+bytes
		if !mayJoin || s.sent > 0 && (allBytes > JoinedBytesMax || allWeight > JoinedUsual && s.sent >= len(s.Queue)/2) {
			break
		}
	}
	s.sent = max(s.sent, 1)
	return s.Batch()
}

// Batch returns the requests that are on their way.
func (s *Stream[Request]) Batch() []Request { return s.Queue[:s.sent] }

// A Fate is how a batch has ended.
type Fate uint8

const (
	Served    Fate = iota + 1 // It has its reply.
	Erred                     // Its reply is one error, so it has changed nothing.
	Rejected                  // It was not done, and to wait or to try again would not help.
	NotDone                   // It was not done, but its client may send it again.
	Uncertain                 // It may have been done, or may yet be.
)

// Settle returns how many requests from the head of the queue have ended with the batch. Once they have been answered, they must be dropped.
func (s *Stream[Request]) Settle(f Fate) (ended int) {
	switch {
	case f == NotDone || f == Uncertain: // An attempt may still arrive, or the client may send it again. Nothing that follows may go before that.
		return len(s.Queue)
	case f != Served && s.sent > 1: // The batch as a whole passed a limit. Its commands did not ask to share a fate.
		s.splitLeft, s.splitMost = s.sent, max(1, s.sent/4)
		return 0
	}
	return s.sent
}

// Drop takes requests that have ended from the head of the queue.
func (s *Stream[Request]) Drop(ended int) {
	s.Queue, s.splitLeft, s.sent = slices.Delete(s.Queue, 0, ended), max(0, s.splitLeft-ended), 0
}
