package forward

import (
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// The requests that have gathered in a stream go as one transaction, so that a hot slot is not held to one of them for each round trip.

const (
	// A retry record has room for the replies of about so many small commands, and a resent batch whose
	// replies did not fit is UNCERTAIN. So a batch weighs more only if a long queue would otherwise take too many round trips.
	joinedUsual = 128
	// scriptWeight allows for a script's longer reply, and for the time that it holds up its leader.
	scriptWeight = 8
	// joinedBytesMax also keeps a batch within the arguments that a node takes, since each has a byte at least.
	joinedBytesMax = 64 << 10
)

// A split follows a batch that was refused as a whole. Its requests go again in smaller ones, until each has the answer that it would get alone.
type split struct {
	left int // So many of them are still in the queue.
	most int // So many may go together.
}

// pack makes the next batch from the head of the queue.
func (st *stream) pack() {
	head, b := st.queue[0], &st.batch
	*b = resp.Batch{Slot: head.Slot, Commands: b.Commands[:0], Token: head.Token, First: head.First, Reply: b.Reply}
	st.sent = st.joinable()
	b.Commands = slices.Grow(b.Commands, min(st.sent*len(head.Encoded()), joinedBytesMax)) // A pipeline's commands are mostly alike.
	var earlier *command.Batch
	for _, req := range st.queue[:st.sent] {
		if st.marks(req.Request) {
			mark := command.New(command.Together, strconv.Itoa(req.Len()))
			b.Commands = append(b.Commands, mark.Encoded()...)
		}
		b.Commands, b.Writes = req.AppendWithSources(b.Commands, earlier), b.Writes || req.Writes()
		if sender := senderOf(req.Request); b.Reserve == nil && sender.MayTake() {
			if b.HasRoom == nil {
				b.HasRoom = senderOf(head.Request).HasRoom
			}
			if !sender.OnlyTakes() && !req.MayBlock() {
				st.guardReply(req)
			}
		}
		if len(req.Scripts()) > 0 {
			earlier = &req.Batch
		}
	}
	if st.sent > 1 || head.Joined {
		b.Mode = resp.AsTransaction | resp.Joined
	} else if head.Transaction {
		b.Mode = resp.AsTransaction
	}
	if head.Reply.RESP3 {
		b.Mode |= resp.ForRESP3
	}
	if head.MayBlock() {
		st.packBlocking()
	}
	st.swollen = st.swollen || len(b.Commands) > keptBytesMax
}

// marks reports whether a request of the batch has command.Together before it, and so one more reply.
func (st *stream) marks(req *group.Request) bool {
	return st.sent > 1 && req.Len() > 1 && !req.Joined
}

// packBlocking says how the head of the queue is to wait.
func (st *stream) packBlocking() {
	head, b := &st.queue[0], &st.batch
	how := head.Blocking
	b.Relayed, b.Patience, b.Confirms = how.InTries, head.patience, head.Writes()
	if head.MayWait() {
		b.Interest = senderOf(head.Request).Context()
	}
	if req := head.Request; !req.Writes() { // One write can wake more readers than there is room to answer at once.
		b.Reserve = func(values *reply.Values) error {
			if !req.Reply.Prepay(values) {
				return resp.ServerError(errOverloaded)
			}
			return nil
		}
	}
	if how.KeepsToken || head.HasToken() && !how.InTries {
		b.Mode |= resp.KeepsToken
	}
	if how.TryUntil > 0 {
		b.BlockedAt, head.deadline = time.Now().Add(-how.Elapsed), head.deadline.Add(resp.TryMax)
	}
}

// joinable returns how many requests from the head of the queue can go as one batch.
func (st *stream) joinable() int {
	head, candidates := st.queue[0].Request, st.queue
	if !mayJoin(head, head) {
		return 1
	}
	if st.split.left > 0 {
		candidates = candidates[:min(st.split.left, st.split.most)]
	}
	weight, bytes := 0, 0
	for n, req := range candidates {
		weight += req.Len() + scriptWeight*len(req.Scripts())
		bytes += len(req.Encoded())
		full := bytes > joinedBytesMax || weight > joinedUsual && n >= len(st.queue)/2
		if n > 0 && (full || !mayJoin(head, req.Request)) {
			return n
		}
	}
	return len(candidates)
}

// mayJoin reports whether a request means the same in head's batch as it would alone.
func mayJoin(head, req *group.Request) bool {
	first, _ := senderOf(head).Identity()
	own, _ := senderOf(req).Identity()
	return own == first && req.Reply.RESP3 == head.Reply.RESP3 && req.Token == [16]byte{} && req.Flags()&command.Watches == 0 && !req.MayBlock() && !req.Spans()
}
