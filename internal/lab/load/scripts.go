package load

import (
	"fmt"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab/scripted"
)

var (
	conditionalWrite = client.NewScript(scripted.Source)
	conditions       = [...]history.Condition{client.IfAbsent: history.IfAbsent, client.IfEquals: history.IfEquals}
)

// asScript returns a script that does what one of a desk's writes would.
func asScript(c client.Command) client.Command {
	args := scripted.Args(history.Op{If: conditions[c.If], Expect: c.Expect, TTL: c.TTL, Values: c.Values})
	return client.Command{Kind: client.Eval, Script: conditionalWrite, Keys: c.Keys, Args: args}
}

// readScript makes that script's result what the write's would have been.
func readScript(r *client.Result) {
	if r.Reply.Err != nil { // The script returns no error, so it was stopped.
		r.Outcome, r.Err = client.NotDone, fmt.Errorf("%w: %w", client.ErrNotDone, r.Reply.Err)
	}
	r.Refused = r.Outcome == client.Done && r.Reply.Int == 0
}
