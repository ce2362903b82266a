package group

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/reply"
)

func (r *rig) watch() *Request { return r.submit(commandtest.Batch(command.WatchTicket, "k")) }

// settle has node 2 answer whatever the requests so far are waiting for.
func (r *rig) settle() {
	r.get() // So there is a round to confirm, even if nothing else needs one.
	r.Flush()
	r.acknowledge()
	r.get()
	r.Flush()
	r.confirm()
}

// aborts sends a transaction with the ticket of a watch.
func (r *rig) aborts(watch *Request) bool {
	r.t.Helper()
	r.ended(Done, watch)
	exec := r.submit(command.NewTransaction(commandtest.Batch(command.WatchSince, watch.Reply.First().Bytes, "k"), commandtest.Batch("incr", "k")))
	r.settle()
	r.ended(Done, exec)
	return exec.Reply.First().Kind == reply.NullArray
}

func TestAWatchWaitsForTheWritesThatItPassesOver(t *testing.T) {
	r := newRig(t, false)
	r.add(1)
	r.Flush()
	r.session = 1
	watch := r.watch()
	r.Flush()
	r.confirm()
	r.ended(0, watch)
	r.acknowledge()
	r.expect(!r.aborts(watch), "a write from before the watch aborts it")
}

func TestAWatchNoticesAWriteThatIsNotCommitted(t *testing.T) {
	r := newRig(t, false)
	watch := r.watch()
	r.settle()
	r.add(1)
	r.expect(r.aborts(watch), "the transaction ran")
}

func TestATicketEndsWithItsTerm(t *testing.T) {
	r := newRig(t, false)
	old := r.watch()
	r.settle()
	r.elect()
	r.acknowledge()
	fresh := r.watch()
	r.settle()
	r.expect(r.aborts(old), "a ticket of the last term is still good")
	r.expect(!r.aborts(fresh), "a ticket of this term is not")
}
