package forward

import (
	"context"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// patience is for the forwarder's own questions. A client's request brings its deadline with it.
	patience = front.UsualPatience

	keptBytesMax = 8 << 10 // A stream that has held more is not used again.

	// queuedMin is the shortest wait in a queue that a leader is told of. See command.GiveWayMax.
	queuedMin = 20 * time.Millisecond
)

// A stream sends one connection's requests for one slot, in order.
type stream struct {
	retry.Stream[queued]
	server *forwarder
	id     streamID

	servedAt time.Time // When a batch last succeeded, if one has.

	// These belong to the client while the batch is on its way.
	sent       []queued // This is its part of the queue, to which the loop may append meanwhile.
	hasScripts bool
	call       dispatch.Call
	batch      resp.Batch
	roomBytes  int64 // What the reply holds of address.room.

	tallied
	guard   guard
	swollen bool

	// These are its own methods, which are bound once so that no batch allocates for them.
	bound struct {
		withSources func() []byte
		hasRoom     func() bool
		admitReply  func(*reply.Values) error
	}
}

type streamID int64

// streamOf gives a request that minds no order a stream of its own, with a negative id.
func (s *forwarder) streamOf(req *group.Request) streamID {
	if senderOf(req).MindsOrder() {
		return streamID(req.Session<<16 | uint64(req.Slot))
	}
	s.unordered--
	return s.unordered
}

type queued struct {
	*group.Request
	since    time.Time
	deadline time.Time
	patience time.Duration
}

func senderOf(req *group.Request) front.Sender { return req.Caller.(front.Sender) }

var streamPool = sync.Pool{New: func() any {
	st := new(stream)
	st.call.Batch, st.call.Finished = &st.batch, st.finished
	st.bound.withSources, st.bound.hasRoom, st.bound.admitReply = st.withSources, st.hasRoom, st.guard.admit
	return st
}}

func (s *forwarder) open(id streamID) *stream {
	st := streamPool.Get().(*stream)
	st.server, st.id, st.servedAt = s, id, time.Time{}
	s.streams[id] = st
	return st
}

func (st *stream) close() {
	delete(st.server.streams, st.id)
	if !st.swollen && cap(st.Queue) <= retry.JoinedUsual {
		streamPool.Put(st)
	}
}

// sendNext sends as much of the queue as can be one batch.
func (st *stream) sendNext() {
	st.pack()
	head := st.Queue[0]
	if head.deadline.IsZero() { // It has none for its time in the queue.
		head.deadline = time.Now().Add(head.patience)
	} else if !st.servedAt.IsZero() {
		head.deadline = senderOf(head.Request).PutOff(head.deadline, st.servedAt)
	}
	if waited := time.Since(head.since); waited >= queuedMin && !head.MayBlock() {
		st.batch.Queued = waited
	}
	credentials, caller := senderOf(head.Request).Identity()
	st.batch.Label, st.batch.CameRound = senderOf(head.Request).Label(), senderOf(head.Request).CameRound()
	st.batch.Spans = head.Spans() && !st.hasScripts
	sender := senderOf(head.Request)
	st.batch.Waiting = retry.Waiting{Sender: sender, OutTrouble: sender.WaitsOutTrouble(), ForItem: sender.WaitsForItem()}
	st.call.Caller, st.call.Deadline = st.connectionFor(caller), head.deadline
	st.server.send(credentials, &st.call)
}

// connectionFor returns the number of the connection to the leader that a client's present batch is to take. Replies pass
// each other there, but a leader stops reading a connection while it compiles a script, or has too many of its calls.
// So scripts that may need compiling, or may be a flood, take the client's second connection.
func (st *stream) connectionFor(caller int) int {
	first := 1 + caller%clientsApart
	if st.hasScripts && (st.batch.WithSources == nil || len(st.sent) > 1 || senderOf(st.sent[0].Request).Pipelines()) {
		return first + clientsApart
	}
	return first
}

// finished runs on a goroutine of the client. To wait for room there is what keeps it from reading further replies.
func (st *stream) finished(*dispatch.Call) {
	if st.roomBytes = 0; st.inquires() {
		return
	}
	if held := st.batch.Reply.HeldBytes(); held > 2*reply.FreeBytes {
		st.roomBytes = min(int64(held), returnedBytesMax)
		_ = st.server.room.Acquire(context.Background(), st.roomBytes) // It fails only when its context ends.
	}
	st.server.giveBack(st)
}
