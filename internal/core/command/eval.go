package command

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// An Eval is all that a running script can reach.
type Eval struct {
	Keys, Args [][]byte
	// ReadOnly makes every write fail. The script may set it, but must not clear it.
	ReadOnly bool
	// Confined keeps the script to the slots that its batch declares. A script sets it if its connection keeps order only on those.
	Confined bool
	// RESP3 says that the script wants its commands' replies in that version's shapes.
	RESP3 bool

	call   *Call
	parsed Parsed
	reply  Reply
	items  reply.Cursor
}

const (
	errScriptUnknown   Failure = "ERR Unknown command called from script"
	errScriptForbidden Failure = "ERR This command is not allowed from script"
	errScriptArity     Failure = "ERR Wrong number of args calling command from script"
	errScriptReadOnly  Failure = "ERR Write commands are not allowed from read-only scripts."
	errScriptToken     Failure = "ERR a command in a script cannot have a token; send ONCE key token EVALSHA"
	errScriptSlot      Failure = "ERR Script attempted to access keys that do not hash to the same slot; declare them in KEYS"
)

// Call runs a command for the script. It may change args. The reply, which may be an error, is valid until the next call.
// If Call returns an error, the script must end with it, and may not catch it.
func (e *Eval) Call(args [][]byte) (*reply.Cursor, error) {
	c, p := e.call, &e.parsed
	defer p.Clear()
	e.reply.Reset()
	e.reply.RESP3 = e.RESP3
	err := e.check(args)
	slot, spans := p.Slot(c.Batch.Database())
	switch {
	case err != nil:
		e.reply.Fail(err.Error())
	case p.Row.Flags&(Read|Write) != 0 && c.state == nil && c.draft == nil:
		if p.Row.Flags&Publishes != 0 && c.Batch.Database() == 0 {
			slot = placement.Slot(p.Args[1])
		}
		c.Batch.Slot, c.Reply.Err = slot, NeedsSlot
		return nil, Failure(NeedsSlot.String())
	case (spans || slot != c.Slot()) && e.Confined && !c.declaresSlotsOf(p.Keys):
		e.reply.Fail(string(errScriptSlot))
	default:
		if spans || slot != c.Slot() {
			c.noteStrays(p.Keys)
		}
		c.Run(p.Row, p.Args, &e.reply)
	}
	if e.reply.TooLarge() {
		return nil, errReplyTooLarge
	}
	e.items.Start(&e.reply.Values)
	return &e.items, c.PassedLimit()
}

// check parses a script's command.
func (e *Eval) check(args [][]byte) error {
	row := Lookup(args[0])
	switch {
	case row == nil:
		return errScriptUnknown
	case len(args) > 1 && row.lacksSubcommand(args[1]):
		return row.checkSubcommand(args)
	case row.checkArity(args) != nil:
		return errScriptArity
	case row.Run == nil || row.Flags&(NoScript|WholeGroup) != 0:
		return errScriptForbidden
	}
	policy := e.call.Batch.Policy
	switch denial := policy.refusal(row, args); {
	case denial != nil:
		policy.report(row, denial)
		return Failure("ERR ACL failure in script: " + denial.Text())
	case e.ReadOnly && row.Flags&Write != 0:
		return errScriptReadOnly
	case e.call.tries && !row.mayBeTried():
		e.call.endTrial()
		return e.call.PassedLimit()
	case row.Flags&Admin != 0 && e.call.draft != nil:
		if err := policy.report(row, nil); err != nil {
			return err
		}
	}
	copy(args[0], row.Name) // Commands expect their names in lower case, as a batch has them.
	if err := e.parsed.Parse(row, args); err != nil {
		return err
	}
	if e.parsed.Token != (kv.Token{}) {
		return errScriptToken
	}
	return nil
}

// Permits reports whether the script's user may run a command. It looks at the arguments only if there are enough.
func (e *Eval) Permits(row *Row, args [][]byte) bool {
	policy := e.call.Batch.Policy
	return policy.permits(row) && (row.checkArity(args) != nil || policy.Check(row, args) == nil)
}

// Return adds an item to the script's own reply. If it returns an error, the script must end with it.
func (e *Eval) Return(it reply.Item) error {
	if it.Kind == reply.Error {
		it.Bytes = e.call.defuse(it.Bytes)
	}
	out := e.call.Reply
	out.Add(it)
	if out.TooLarge() {
		return errReplyTooLarge
	}
	return nil
}

// Clients act on these codes by themselves, and some of them look past a leading "ERR", or only at how a word begins.
var (
	refusalCodes   = strings.Join(slices.Sorted(maps.Keys(reply.Refusals)), "|")
	connectionCode = regexp.MustCompile(`^(ERR )?(MOVED|ASK|REDIRECT|NOAUTH|closing a connection)\b`)
	resendCode     = regexp.MustCompile(`^(ERR )?(` + refusalCodes + `|EXECABORT|MASTERDOWN|READONLY|NOREPLICAS|UNCERTAIN|OOM|max number of clients)|NOSCRIPT`)
)

// defuse rewords a script's error if it would pass for one of the store's. No script may send a client to another address,
// or end its connection. Nor may it have a client resend a request that may have changed something, or
// whose reply a token would repeat for ever.
func (c *Call) defuse(text []byte) []byte {
	final := c.Written() > 0 || len(c.outbox.messages) > 0 || c.Batch.Transaction || c.Batch.HasToken()
	if !connectionCode.Match(text) && !(final && resendCode.Match(text)) {
		return text
	}
	return fmt.Appendf(nil, "ERR the script said: %s", bytes.ToLower(text))
}
