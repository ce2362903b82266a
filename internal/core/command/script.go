package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// These bound the different scripts of one batch, which are searched one by one, and may all have to be compiled.
const scriptsMax, sourceBytesMax = 256, 1 << 20

// Short scripts can write a lot. A forwarder that has joined such ones sends them again in smaller batches, each of which replicates in good time.
const joinedWrittenBytesMax = 2 << 20

// A Script is a program that runs commands. Its interpreter needs a clock, so it lies outside the core.
type Script interface {
	// SHA returns the script's name, which is the SHA-1 of its Source in lower-case hexadecimal.
	// One that stands for a function has no source, and is named as FunctionPrefix says.
	SHA() string
	Source() string
	// Compile is slow until the script is Compiled, so it has been called before a batch reaches its group.
	Compile() error
	Compiled() bool
	// UsualTime returns how long the quicker of its last two runs took.
	UsualTime() time.Duration
	// Run passes exactly one value to e.Return, or returns the error that is to be the reply. It reports how long it took.
	// If it has run out of time, that is at least what was allowed.
	Run(e *Eval, allowed time.Duration) (took time.Duration, err error)
}

// A batch names a script only by its SHA, so a token means the same whether or not the client sent the source.
// The connection compiles the source of an EVAL, and turns it into an EVALSHA.
func init() {
	for name, access := range map[string]Flags{"eval": Write, "evalsha": Write, "eval_ro": Read, "evalsha_ro": Read} {
		register(Row{Name: name, Arity: -3, Flags: access | Scripted | NoScript, Keys: KeyRange{3, 3, 1}, FindKeys: countedKeys(2, 1), Run: eval})
	}
	register(Row{Name: "script", Arity: -2, Flags: Scripted | NoScript, Run: describeScripts})
}

const (
	errTooManyScripts Failure = "ERR one request may name at most 256 different scripts, with 1 MiB of source"
	errScriptsTime    Failure = "ERR the transaction's scripts ran out of time, which they all share; nothing was done"
	errKeysNegative   Failure = "ERR Number of keys can't be negative"
	errKeysMissing    Failure = "ERR Number of keys can't be greater than number of args"
)

// ErrNotBusy is the reply to any request to kill a script, which ends by itself sooner than anyone could ask.
const ErrNotBusy Failure = "NOTBUSY No scripts in execution right now."

// Attach gives the batch a script that one of its commands names.
func (b *Batch) Attach(s Script) error {
	if b.script([]byte(s.SHA())) != nil {
		return nil
	}
	if len(b.scripts) == scriptsMax || b.SourceBytes()+len(s.Source()) > sourceBytesMax {
		return errTooManyScripts
	}
	b.scripts, b.ScriptTime = append(b.scripts, s), cmp.Or(b.ScriptTime, placement.ScriptTimeDefault)
	return nil
}

// Scripts returns those that are attached.
func (b *Batch) Scripts() []Script { return b.scripts }

// SourceBytes returns the size of their sources.
func (b *Batch) SourceBytes() (bytes int) {
	for _, s := range b.scripts {
		bytes += len(s.Source())
	}
	return bytes
}

// OnlyScriptsUseData reports whether the batch would be Stateless without its scripts.
func (b *Batch) OnlyScriptsUseData() bool {
	return !slices.ContainsFunc(b.rows, func(r *Row) bool { return r.Flags&Scripted == 0 && r.Flags&(Read|Write) != 0 })
}

func (b *Batch) script(sha []byte) Script {
	i := slices.IndexFunc(b.scripts, func(s Script) bool { return s.SHA() == string(sha) })
	if i < 0 {
		return nil
	}
	return b.scripts[i]
}

func eval(c *Call, args [][]byte) error { return c.runScript(c.Batch.script(args[1]), args) }

// runScript takes the arguments of EVALSHA or FCALL.
func (c *Call) runScript(script Script, args [][]byte) error {
	keys, isNumber := wire.ParseInt(args[2])
	rest := args[3:]
	switch {
	case !isNumber:
		return ErrNotInteger
	case keys > int64(len(rest)):
		return errKeysMissing
	case keys < 0:
		return errKeysNegative
	case script == nil:
		return c.lackScript()
	case c.wary && c.meetsLoanOf(rest[:keys]):
		return c.PassedLimit()
	}
	if c.eval == nil {
		c.eval = new(Eval)
	}
	e := c.eval
	e.call, e.Keys, e.Args = c, rest[:keys], rest[keys:]
	e.ReadOnly, e.RESP3 = table[string(args[0])].Flags&Write == 0, false
	before, allowed := c.work, c.Batch.ScriptTime-c.scriptTime
	took, err := script.Run(e, allowed)
	if e.InSlices() { // It has been counted as it went.
		before = c.work
	}
	took = max(took, c.took()-before.took()) // The interpreter takes a long command for a stall, and leaves most of it out.
	passed := c.sharedLimitPassed(took >= allowed)
	c.work = before // The time covers its commands' steps.
	c.scriptTime += took
	c.ranOut = c.ranOut || err != nil && passed == errScriptsTime
	if err != nil && passed != nil && c.Batch.Transaction { // Its neighbours may have used up what it lacked.
		if c.passed = passed; c.Batch.Joined {
			c.passed = errTooMuchWork
		}
	}
	if c.Batch.Joined && c.Written() > joinedWrittenBytesMax {
		c.passed = errTooMuchWork
	}
	if err != nil {
		return Failure(c.defuse([]byte(err.Error())))
	}
	return nil
}

// sharedLimitPassed returns the limit on the whole batch that a script has just passed, if there is one.
func (c *Call) sharedLimitPassed(timeIsUp bool) error {
	switch {
	case c.Reply.TooLarge():
		return errReplyTooLarge
	case c.PassedLimit() == nil && timeIsUp:
		return errScriptsTime
	}
	return c.PassedLimit()
}

// lackScript refuses the whole batch, so that its client can send the source under the same token.
// Only a transaction with no token goes on without the script, as it does in Redis.
func (c *Call) lackScript() error {
	if !c.Batch.Transaction || c.Batch.Joined || c.Batch.HasToken() {
		c.Reply.Err = NoSuchScript
	}
	return Failure(NoSuchScript.String())
}

// ScriptVerb checks the arguments of SCRIPT, and returns its subcommand in lower case.
func ScriptVerb(args [][]byte) (string, error) {
	var w Word
	verb, operands := string(w.Of(args[1])), args[2:]
	switch {
	case verb == "flush" && len(operands) == 1:
		if mode := string(w.Of(operands[0])); mode != "sync" && mode != "async" {
			return "", Failure("ERR SCRIPT FLUSH only support SYNC|ASYNC option")
		}
	case (verb == "flush" || verb == "kill") && len(operands) == 0:
	case (verb == "load" || verb == "show") && len(operands) == 1:
	case verb == "exists" && len(operands) > 0:
	default:
		return "", ErrSubcommand(args, "LOAD, EXISTS, SHOW, FLUSH and KILL")
	}
	return verb, nil
}

// describeScripts gives the reply to SCRIPT. The connection has done the rest: it has attached those of the
// named scripts that it has, and has replaced the source after LOAD with its SHA.
func describeScripts(c *Call, args [][]byte) error {
	verb, err := ScriptVerb(args)
	switch verb {
	case "flush":
		c.Reply.OK()
	case "kill":
		return ErrNotBusy
	case "exists":
		c.Reply.Array(len(args) - 2)
		for _, sha := range args[2:] {
			s := c.Batch.script(sha)
			c.Reply.Flag(s != nil && s.Compile() == nil)
		}
	case "load", "show":
		s := c.Batch.script(args[2])
		if s == nil {
			return c.lackScript()
		}
		text := s.SHA()
		if verb == "show" {
			text = s.Source()
		}
		c.Reply.Bulk([]byte(text))
		return s.Compile()
	}
	return err
}
