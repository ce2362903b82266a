package forward

import (
	"context"
	"sync"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/front/resp"
)

const (
	// patience leaves time to notice a deadline and to write the error, within the promised 1.8 s.
	patience = group.Deadline - 100*time.Millisecond

	// A retry record has room for the replies of about joinedUsual small commands, and a resent batch
	// whose replies did not fit is UNCERTAIN. So a batch is larger only if a long queue would otherwise take too many round trips.
	joinedUsual = 128
	// joinedBytesMax also keeps a batch within the arguments that a node takes, since each has a byte at least.
	joinedBytesMax = 64 << 10

	keptBytesMax = 1 << 10 // A stream that has held more is not used again.
)

// A stream is one connection's unanswered requests for one slot. Tokens do not keep order: a resend could
// run after a later command. So a stream has one batch on its way at a time, and what gathers meanwhile is the next.
type stream struct {
	server *Server
	id     streamID
	queue  []queued
	sent   int // So many from the head of the queue are in the batch.
	singly int // So many from the head must each go alone.

	// These belong to the client while the batch is on its way.
	call      client.Call
	batch     resp.Batch
	roomBytes int64 // What the reply holds of Server.room.

	swollen bool
}

type streamID uint64

func streamOf(req *group.Request) streamID { return streamID(req.Session<<16 | uint64(req.Slot)) }

type queued struct {
	*group.Request
	deadline time.Time
}

func senderOf(req *group.Request) front.Sender { return req.Caller.(front.Sender) }

var streamPool = sync.Pool{New: func() any {
	st := new(stream)
	st.call.Batch, st.call.Finished = &st.batch, st.finished
	return st
}}

func (s *Server) open(id streamID) *stream {
	st := streamPool.Get().(*stream)
	st.server, st.id = s, id
	s.streams[id] = st
	return st
}

func (st *stream) close() {
	delete(st.server.streams, st.id)
	if !st.swollen && cap(st.queue) <= joinedUsual {
		streamPool.Put(st)
	}
}

// sendNext sends as much of the queue as can be one batch, or closes the stream if there is nothing left.
func (st *stream) sendNext() {
	if len(st.queue) == 0 {
		st.close()
		return
	}
	st.pack()
	head := st.queue[0]
	credentials, caller := senderOf(head.Request).Identity()
	st.call.Caller, st.call.Deadline = 1+caller%clientsApart, head.deadline
	st.server.logins.start(*credentials, &st.call)
}

func (st *stream) pack() {
	head, b := st.queue[0], &st.batch
	*b = resp.Batch{Slot: head.Slot, Commands: b.Commands[:0], Token: head.Token, Reply: b.Reply}
	st.sent = st.joinable()
	for _, req := range st.queue[:st.sent] {
		b.Commands, b.Writes = req.AppendWithSources(b.Commands), b.Writes || req.Writes()
	}
	if st.sent > 1 || head.Transaction {
		b.Mode |= resp.AsTransaction
	}
	if head.Reply.RESP3 {
		b.Mode |= resp.ForRESP3
	}
	st.swollen = st.swollen || len(b.Commands) > keptBytesMax
}

// joinable returns how many requests from the head of the queue can go as one batch.
func (st *stream) joinable() int {
	head := st.queue[0]
	if st.singly > 0 || !mayJoin(head.Request, head.Request) {
		return 1
	}
	most := min(len(st.queue), max(joinedUsual, len(st.queue)/2))
	bytes := len(head.Encoded())
	for n := 1; n < most; n++ {
		bytes += len(st.queue[n].Encoded())
		if bytes > joinedBytesMax || !mayJoin(head.Request, st.queue[n].Request) {
			return n
		}
	}
	return most
}

// mayJoin reports whether a request means the same in head's batch as it would alone. Scripts would share one limit on time.
func mayJoin(head, req *group.Request) bool {
	first, _ := senderOf(head).Identity()
	own, _ := senderOf(req).Identity()
	return own == first && req.Reply.RESP3 == head.Reply.RESP3 && !req.Transaction && !req.HasToken() && req.Flags()&command.Scripted == 0
}

// finished runs on a goroutine of the client. To wait for room there is what keeps it from reading further replies.
func (st *stream) finished(*client.Call) {
	st.roomBytes = 0
	if held := st.batch.Reply.HeldBytes(); held > 2*reply.FreeBytes {
		st.roomBytes = min(int64(held), returnedBytesMax)
		_ = st.server.room.Acquire(context.Background(), st.roomBytes) // It fails only when its context ends.
	}
	st.server.giveBack(st)
}
