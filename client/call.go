package client

import (
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/dispatch"
)

// A Call is a command in progress. It belongs to the client from Go until
// Finished is called, and may then be used again, which saves allocating.
type Call struct {
	Command

	// Caller names who is asking, in a recorded history. Unless it is 0, one
	// caller's writes to a node share a connection, and so do its reads, except while that connection is held up.
	Caller int

	// Deadline is when to give up. If zero, Options.Timeout applies.
	Deadline time.Time

	// Finished is called once, with Result filled in, on a goroutine of the client
	// and never within Go. It may start calls, but must not block, as Do and Close do.
	Finished func(*Call)

	Result

	transit  dispatch.Call
	recorded func(history.Op) // It takes the call's end, if that is being recorded.
	spans    bool             // This is only for the record.
}

// depart returns the call as package dispatch takes it.
func (call *Call) depart() *dispatch.Call {
	call.Result = Result{Saw: call.Saw[:0]}
	t := &call.transit
	t.Command, t.Caller, t.Deadline, t.Finished = (*payload)(call), call.Caller, call.Deadline, finish
	return t
}

func finish(t *dispatch.Call) {
	call := (*Call)(t.Command.(*payload))
	if call.settle(); call.Finished != nil {
		call.Finished(call)
	}
}

// settle completes the Result of a call that has ended.
func (call *Call) settle() {
	t := &call.transit
	call.Outcome, call.Err, call.Attempts, call.Sent = Outcome(t.Outcome), t.Err, t.Attempts, t.Sent
	if call.recorded != nil {
		call.recorded(call.answer())
		call.recorded = nil
	}
}

// A payload is a call as a dispatch.Payload.
type payload Call

func (p *payload) Prepare(r *dispatch.Request) (uint16, retry.Terms, error) {
	slot, err := p.check()
	if err != nil {
		return 0, retry.Terms{}, err
	}
	p.encode(r)
	return slot, retry.Terms{Writes: p.writes(), Spans: p.leaves(slot)}, nil
}

// leaves reports whether some of the command's keys are in other slots, or its script may find such ones.
func (c *Command) leaves(slot uint16) bool {
	return c.Database == 0 && (c.Kind == Eval && !placement.HasTag([]byte(c.Keys[0])) ||
		slices.ContainsFunc(c.Keys[1:], func(key string) bool { return placement.Slot([]byte(key)) != slot }))
}

func (p *payload) IncludeSource(r *dispatch.Request) bool {
	if p.Kind != Eval {
		return false
	}
	whole := Command{Kind: Other, Database: p.Database, Keys: p.Keys, Args: p.Script.Words(p.Keys, p.Args...)}
	whole.encode(r)
	return true
}

func (p *payload) OrderedBy() []string { return p.Keys }

func (p *payload) Take(r *dispatch.Reply) error { return p.read(&p.Command, r) }

func (p *payload) RunsScript() bool {
	isEval := func(args []string) bool {
		return len(args) > 0 && len(args[0]) >= len("eval") && strings.EqualFold(args[0][:len("eval")], "eval")
	}
	return p.Kind == Eval || p.Kind == Other && isEval(p.Args) || p.Kind == Transaction && slices.ContainsFunc(p.Queued, isEval)
}
