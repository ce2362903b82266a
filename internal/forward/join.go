package forward

import (
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

// scriptWeight allows for a script's longer reply, and for the time that it holds up its leader.
const scriptWeight = 8

// pack makes the next batch from the head of the queue.
func (st *stream) pack() {
	head, b := st.Queue[0], &st.batch
	*b = resp.Batch{Slot: head.Slot, Commands: b.Commands[:0], Token: head.Token, First: head.First, Reply: b.Reply}
	st.sent, st.hasScripts = st.Next(join), false
	st.tally()
	for _, req := range st.sent {
		b.Writes, st.hasScripts = b.Writes || req.Writes(), st.hasScripts || len(req.Scripts()) > 0
		if sender := senderOf(req.Request); b.Reserve == nil && sender.MayTake() {
			if b.HasRoom = st.bound.hasRoom; !sender.OnlyTakes() && !req.MayBlock() {
				st.guard, b.Reserve = guard{unsure: req.Request}, st.bound.admitReply
			}
		}
	}
	if st.hasScripts && !slices.ContainsFunc(st.sent, needsSources) {
		b.WithSources = st.bound.withSources
	}
	b.Commands = st.appendCommands(b.Commands, st.hasScripts && b.WithSources == nil)
	if len(st.Batch()) > 1 || head.Joined {
		b.Mode = resp.AsTransaction | resp.Joined
	} else if head.Transaction {
		b.Mode = resp.AsTransaction
	}
	if head.Reply.RESP3 {
		b.Mode |= resp.ForRESP3
	}
	if head.MayBlock() {
		st.packBlocking()
	} else if head.HasToken() && head.HasPops() && !head.Blocking.HasForwardersToken() {
		b.Mode |= resp.KeepsToken
	}
	st.swollen = st.swollen || len(b.Commands) > keptBytesMax
}

// needsSources reports whether a request could go wrong at a leader that lacks its scripts. Any other is just refused there, and sent again with them.
func needsSources(req queued) bool {
	return len(req.Scripts()) > 0 && (req.Transaction || req.HasToken() || req.Rows()[0].Name == "script")
}

// withSources is resp.Batch.WithSources. It runs on a goroutine of the client.
func (st *stream) withSources() []byte {
	if st.call.Caller <= clientsApart {
		st.call.Caller += clientsApart
	}
	return st.appendCommands(nil, true)
}

func (st *stream) appendCommands(out []byte, withSources bool) []byte {
	out = slices.Grow(out, min(len(st.sent)*len(st.sent[0].Encoded()), retry.JoinedBytesMax)) // A pipeline's commands are mostly alike.
	if st.report != nil {
		out = command.AppendTallies(out, st.report)
	}
	var earlier *command.Batch
	for _, req := range st.sent {
		if st.marks(req.Request) {
			mark := command.New(command.Together, strconv.Itoa(req.Len()))
			out = append(out, mark.Encoded()...)
		}
		if withSources && len(req.Scripts()) > 0 {
			out, earlier = req.AppendWithSources(out, earlier, new([][]byte)), &req.Batch
		} else {
			out = append(out, req.Encoded()...)
		}
	}
	return out
}

// marks reports whether a request of the batch has command.Together before it, and so one more reply.
func (st *stream) marks(req *group.Request) bool {
	return len(st.sent) > 1 && req.Transaction && req.Len() > 0 && !req.Joined
}

// packBlocking says how the head of the queue is to wait.
func (st *stream) packBlocking() {
	head, b := &st.Queue[0], &st.batch
	how := head.Blocking
	b.Relayed, b.Patience, b.Blocks = how.InTries, head.patience, true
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

func join(head, req *queued) (weight, bytes int, may bool) {
	return req.Len() + scriptWeight*len(req.Scripts()), len(req.Encoded()), mayJoin(head.Request, req.Request)
}

// mayJoin reports whether a request means the same in head's batch as it would alone.
func mayJoin(head, req *group.Request) bool {
	first, _ := senderOf(head).Identity()
	own, _ := senderOf(req).Identity()
	return own == first && req.Reply.RESP3 == head.Reply.RESP3 && req.Token == [16]byte{} && req.Flags()&command.Watches == 0 && !req.MayBlock() && !req.Spans()
}
