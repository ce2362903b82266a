package command

import "github.com/harrowgate/tappet/internal/core/kv"

// Clients resend a request whose leader has died. So if a command's panic ended its process, it would end each leader's in turn.

const errPanicked Failure = "ERR this request met a bug in Tappet, and nothing was done; please report it, with the node's log"

var reportPanic func(fault any)

// SurvivePanics has a batch that panics undone and refused, anywhere in this process. Report runs on the stack that has panicked.
// It is for the init of a server's package. Without that, a panic still fails the simulator and the tests of commands.
func SurvivePanics(report func(fault any)) { reportPanic = report }

// survivePanic must be deferred. Letters and the steps of handoffs also change the leader's own memory, such as its locks,
// and no rollback would mend that. So they end as Spoilt.
func (c *Call) survivePanic(start kv.Savepoint, r *Reply) {
	if reportPanic == nil {
		return
	}
	fault := recover()
	if fault == nil {
		return
	}
	reportPanic(fault)
	if c.Batch.flags&(Lends|HandsOff) != 0 {
		c.halt = Spoilt
		return
	}
	c.Rollback(start)
	if c.Batch.Borrowing != nil {
		c.Batch.Borrowing.clearReturns()
	}
	c.halt, c.ranOut = OK, false
	r.Reset()
	r.Fail(string(errPanicked))
}
