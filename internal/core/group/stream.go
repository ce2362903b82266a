package group

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A stream is one connection's requests on one slot, which take effect in the order in which they were sent. Clients resend by
// themselves what was turned away, so there is one rule: a request is turned away only together with all that follows it in its stream.
//
//   - All go to one group, until none is left unanswered. Otherwise one could run at a slot's new group while an earlier one waits at the old.
//   - A read that follows an unanswered write takes the same view of the data.
//   - A request that its client may send again bars the stream. Nothing then runs that was sent before the client had seen the error.
//   - If what follows has run already, the request shares its fate: both are done, or both are bounced, or
//     the request is Uncertain, which no client resends by itself. See endReign and giveUp.
//   - All that one bar turns away gets the same error, or the client would resend the parts to different nodes.
//
// The connection and the group each have their own half, so they need no lock even on different threads. What one
// must know of the other travels in the requests. A request that has no stream, a nil one, is kept in no order.
type stream struct {
	id   streamID
	next *stream  // It is in the same chain of Streams,
	link **stream // and this leads here.

	sender senderHalf
	store  *storeHalf // It lies apart, so that it stays in the cache of the store's core.
}

// Only the Pipeline uses the senderHalf.
type senderHalf struct {
	group                 placement.GroupID
	unanswered, unreplied int
	barredAt              place  // The latest request that is known to have barred the stream.
	toldAt                place  // The latest request whose reply has shown the client a bar.
	refusal               string // The error for requests that were sent before the client had seen it.
	refusedAt             place  // The request that first got that error.
}

// Only whoever is serving the stream's requests uses the storeHalf.
type storeHalf struct {
	barredAt place    // The latest request that its client may send again.
	decided  *Request // The latest that ran against the leader's view, until it is answered.
	held     bool     // One of its requests waits for a loan to end.
	strayed  *Request // This one has turned out to span slots, which its connection does not know. The rest wait for its answer.
}

// A place is the number of a request in its connection, from 1.
type place uint64

// order is what a request carries between the two halves.
type order struct {
	pipeline *Pipeline
	stream   *stream
	store    *storeHalf // This is all that the store uses of the stream.
	place    place
	seen     place // Its client may have seen the replies up to this one before sending it.
	barred   bool  // A bar was known to stand when it was added.
	bars     bool  // It has barred its stream.
	inAll    bool  // See AddSpanning.
}

// followsDecided reports whether a request of the same stream has run against the leader's view, and has yet to be answered.
func (req *Request) followsDecided() bool {
	return req.store != nil && req.store.decided != nil
}

func (req *Request) noteDecided() {
	if req.store != nil {
		req.store.decided = req
	}
}

func (req *Request) noteEnded() {
	if req.store != nil && req.store.decided == req {
		req.store.decided = nil
	}
}

// bar is for a request that its client may send again.
func (req *Request) bar() {
	if req.store != nil {
		req.bars, req.store.barredAt = true, max(req.store.barredAt, req.place)
	}
}

// barIfInVain is for a request that has just run. Its reply may be an error of the kind that clients resend on.
func (req *Request) barIfInVain() {
	if req.Reply.Withheld || req.Reply.Err == command.Restoring {
		req.bar()
	}
}

// EndIfBarred is End for a request that is about to run, and must not. It raises no bar of its own,
// or a client that never stops sending to the slot would be shut out for good.
func (req *Request) EndIfBarred() bool {
	barred := req.store != nil && (req.barred || req.seen < req.store.barredAt)
	if barred {
		req.Outcome, req.Leader = Busy, 0
	}
	return barred
}
