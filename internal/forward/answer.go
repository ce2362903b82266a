package forward

import (
	"errors"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	errUncertain   = "UNCERTAIN the write may or may not take effect; read the key to learn which"
	errUnavailable = "CLUSTERDOWN no leader of this key's group answered in time; nothing was done"
	errOverloaded  = "TRYAGAIN the cluster is overloaded; nothing was done"
	errBehind      = "TRYAGAIN an earlier command for this slot failed, so this one was not sent; nothing was done"
)

// settle answers the requests of a batch that has ended.
func (st *stream) settle(isCopy bool) {
	values := &st.batch.Reply
	why, fate := "", retry.Served
	if isCopy {
		why, fate = front.ErrResent, retry.Uncertain
	} else if st.call.Outcome != dispatch.Done {
		why, fate = explain(&st.call.Result)
	} else if values.First().Kind == reply.Error {
		fate = retry.Erred
	}
	if st.call.Outcome == dispatch.Unknown {
		st.reclaim()
	}
	ended, succeeded := st.Settle(fate), false
	if st.wasSpared = st.sparesRest && len(st.Queue) > 1; st.sparesRest {
		ended, st.sparesRest = 1, false
	}
	if why != "" {
		st.refuse(ended, why)
	} else if ended > 0 {
		st.keepReplies()
		succeeded = st.deliver(values.Cursor())
	}
	for _, req := range st.Queue[:ended] {
		st.server.ended = append(st.server.ended, req.Request)
	}
	if st.Drop(ended); succeeded && len(st.Queue) > 0 {
		st.servedAt = time.Now()
	}
	st.sent, st.guard = nil, guard{}
	st.batch.DropReply()
	if st.roomBytes > 0 {
		st.server.room.Release(st.roomBytes)
	}
}

// deliver reports whether any of the replies is no error.
func (st *stream) deliver(items reply.Cursor) (succeeded bool) {
	if len(st.Batch()) > 1 {
		items.Next() // This is the array of their replies.
	}
	for _, req := range st.Batch() {
		if st.marks(req.Request) {
			items.Next()
		}
		due := 1
		if len(st.Batch()) > 1 && req.Transaction {
			req.Reply.Array(req.Len())
			due = req.Len()
		}
		for range due {
			req.Reply.AddValue(&items)
		}
		succeeded = succeeded || req.Reply.First().Kind != reply.Error
		req.End(group.Done, 0)
	}
	return succeeded
}

// refuse fails so many requests from the head of the queue, because the batch failed.
func (st *stream) refuse(n int, why string) {
	for i, req := range st.Queue[:n] {
		sender := senderOf(req.Request)
		switch {
		case why == front.ErrResent && req.Writes(): // All that is queued may be part of the copy.
			sender.Refuse(why)
		case why == front.ErrResent || i >= len(st.Batch()):
			sender.Refuse(errBehind)
		case st.call.Outcome == dispatch.Unknown && !req.Writes():
			sender.Refuse(errUnavailable)
		default:
			sender.Refuse(why)
		}
	}
}

// explain returns the error for a call that was not done, or may have been.
func explain(result *dispatch.Result) (why string, _ retry.Fate) {
	cause, _ := errors.AsType[resp.ServerError](result.Err)
	said := string(cause)
	switch refusal := reply.RefusalOf(said); {
	case result.Outcome == dispatch.Unknown && (strings.HasPrefix(said, "UNCERTAIN this token") || said == reply.Unrecorded):
		return said, retry.Uncertain
	case result.Outcome == dispatch.Unknown:
		return errUncertain, retry.Uncertain
	case refusal == reply.Final:
		return said, retry.Rejected
	case errors.Is(result.Err, dispatch.ErrTooLarge):
		return "ERR " + dispatch.ErrTooLarge.Error(), retry.Rejected
	case refusal == reply.Busy || strings.HasPrefix(said, "LOADING"):
		return said, retry.NotDone
	case errors.Is(result.Err, dispatch.ErrOverloaded):
		return errOverloaded, retry.NotDone
	}
	return errUnavailable, retry.NotDone
}
