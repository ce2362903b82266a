package forward

import (
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// Only the leader knows whether a script or a transaction has removed what it replies with. If so, it keeps that reply, however long,
// until it has a receipt. So a reply that finds no room here is fetched again by its token. One that comes from such a record is kept
// whatever room there is, since the cluster's memory bounds those. For any other, the leader says that it has forgotten the reply.

// arrivalsFromRecord is how often a reply must come to be surely a record's. A first attempt that changed nothing has no record, and so runs once more.
const arrivalsFromRecord = 3

// A guard is for a batch in which some request may or may not remove what it replies with.
type guard struct {
	unsure   *group.Request
	arrivals int
}

// admit is resp.Batch.Reserve.
func (g *guard) admit(values *reply.Values) error {
	if g.arrivals++; g.arrivals < arrivalsFromRecord && values.Cost() > reply.FreeBytes && !g.unsure.Reply.Budget.Spend(values.Cost()) {
		return resp.ServerError(errOverloaded)
	}
	return nil
}

// hasRoom is resp.Batch.HasRoom.
func (st *stream) hasRoom() bool { return senderOf(st.sent[0].Request).HasRoom() }

// keepReplies sees to it that the writes of a guarded batch get the replies that it has admitted.
func (st *stream) keepReplies() {
	if !st.batch.Writes || st.batch.Reserve == nil {
		return
	}
	for _, req := range st.Batch() {
		if req.Writes() {
			senderOf(req.Request).KeepReply()
		}
	}
}
