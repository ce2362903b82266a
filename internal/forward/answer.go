package forward

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	errUncertain   = "UNCERTAIN the write may or may not take effect; read the key to learn which"
	errUnavailable = "CLUSTERDOWN no leader of this key's group answered in time; nothing was done"
	errOverloaded  = "TRYAGAIN the cluster is overloaded; nothing was done"
	errBehind      = "TRYAGAIN an earlier command for this slot failed, so this one was not sent; nothing was done"
)

// settle answers the requests of a batch that has ended.
func (st *stream) settle() {
	result, values := &st.call.Result, &st.batch.Reply
	st.leaveConnection()
	why, final := "", false
	if result.Outcome != client.Done {
		why, final = explain(result)
	}
	switch {
	case st.sent > 1 && (final || why == "" && values.First().Kind == reply.Error):
		// The batch as a whole passed a limit, and changed nothing. Its commands did not ask to share a fate.
		st.split = split{left: st.sent, most: max(1, st.sent/4)}
	case why == "":
		st.keepReplies()
		if st.deliver(values.Cursor()) && len(st.queue) > 0 {
			st.servedAt = time.Now()
		}
	case final:
		st.refuse(1, why)
	default: // An attempt may still arrive, or the client may send it again. Nothing that follows may go before that.
		st.refuse(len(st.queue), why)
	}
	st.batch.DropReply()
	if st.roomBytes > 0 {
		st.server.room.Release(st.roomBytes)
	}
}

// deliver reports whether any of the replies is no error.
func (st *stream) deliver(items reply.Cursor) (succeeded bool) {
	if st.sent > 1 {
		items.Next() // This is the array of their replies.
	}
	for _, req := range st.queue[:st.sent] {
		if st.marks(req.Request) {
			items.Next()
		}
		due := int64(1)
		if st.sent > 1 && req.Transaction {
			req.Reply.Array(req.Len())
			due = int64(req.Len())
		}
		for ; due > 0; due-- {
			item := items.Next()
			req.Reply.Add(item)
			due += item.Children()
		}
		succeeded = succeeded || req.Reply.First().Kind != reply.Error
		req.End(group.Done, 0)
	}
	st.drop(st.sent)
	return succeeded
}

// refuse fails so many requests from the head of the queue, because the batch failed.
func (st *stream) refuse(n int, why string) {
	for i, req := range st.queue[:n] {
		sender := senderOf(req.Request)
		switch {
		case i >= st.sent:
			sender.Refuse(errBehind)
		case st.call.Outcome == client.Unknown && !req.Writes():
			sender.Refuse(errUnavailable)
		default:
			sender.Refuse(why)
		}
	}
	st.drop(n)
}

// drop takes requests that have ended from the head of the queue.
func (st *stream) drop(n int) {
	for _, req := range st.queue[:n] {
		st.server.ended = append(st.server.ended, req.Request)
	}
	st.queue, st.split.left = slices.Delete(st.queue, 0, n), max(0, st.split.left-n)
}

// explain returns the error for a call that was not done, or may have been. A final one says that it
// was not, and that to wait or to try again would not help.
func explain(result *client.Result) (why string, final bool) {
	said, _ := errors.AsType[resp.ServerError](result.Err)
	code, _, _ := strings.Cut(string(said), " ")
	switch {
	case result.Outcome == client.Unknown && strings.HasPrefix(string(said), "UNCERTAIN this token"):
		return string(said), false
	case result.Outcome == client.Unknown:
		return errUncertain, false
	case code == "ERR" || code == "OOM" || code == "NOPERM" || code == "CROSSSLOT" || code == "NOSCRIPT":
		return string(said), true
	case errors.Is(result.Err, client.ErrTooLarge):
		return "ERR " + client.ErrTooLarge.Error(), true
	case code == "LOADING" || strings.HasPrefix(code, "TRYAGAIN"):
		return string(said), false
	case errors.Is(result.Err, client.ErrOverloaded):
		return errOverloaded, false
	}
	return errUnavailable, false
}
