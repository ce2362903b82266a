package command

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// ScriptTimeMax is how long the scripts of one request may run, all together. It is a quarter of
// the silence after which followers stand for election.
const ScriptTimeMax = 100 * time.Millisecond

// scriptsMax bounds the different scripts of one batch, which are searched one by one.
const scriptsMax = 256

// A Script is a compiled program that runs commands. Its interpreter needs a clock, so it lies outside the core.
type Script interface {
	// SHA returns the script's name, which is the SHA-1 of its Source in lower-case hexadecimal.
	SHA() string
	Source() string
	HeldBytes() int
	// Run passes exactly one value to e.Return, or returns the error that is to be the reply. It reports how long it took.
	Run(e *Eval, allowed time.Duration) (took time.Duration, err error)
}

// A batch names a script only by its SHA, so a token means the same whether or not the client sent the source.
// The connection compiles the source of an EVAL, and turns it into an EVALSHA.
func init() {
	for name, access := range map[string]Flags{"eval": Write, "evalsha": Write, "eval_ro": Read, "evalsha_ro": Read} {
		register(Row{Name: name, Arity: -3, Flags: access | Scripted | NoScript, Keys: KeyRange{3, 3, 1}, FindKeys: countedKeys(2, 1), Run: eval})
	}
}

const (
	errTooManyScripts Failure = "ERR a transaction may have at most 256 different scripts"
	errKeysNegative   Failure = "ERR Number of keys can't be negative"
	errKeysMissing    Failure = "ERR Number of keys can't be greater than number of args"
)

// Attach gives the batch a script that one of its commands names.
func (b *Batch) Attach(s Script) error {
	if b.script([]byte(s.SHA())) != nil {
		return nil
	}
	if len(b.scripts) == scriptsMax {
		return errTooManyScripts
	}
	b.scripts, b.ScriptTime = append(b.scripts, s), ScriptTimeMax
	return nil
}

// Scripts returns those that are attached.
func (b *Batch) Scripts() []Script { return b.scripts }

func (b *Batch) script(sha []byte) Script {
	i := slices.IndexFunc(b.scripts, func(s Script) bool { return s.SHA() == string(sha) })
	if i < 0 {
		return nil
	}
	return b.scripts[i]
}

func eval(c *Call, args [][]byte) error {
	keys, isNumber := wire.ParseInt(args[2])
	script, rest := c.Batch.script(args[1]), args[3:]
	switch {
	case !isNumber:
		return ErrNotInteger
	case keys > int64(len(rest)):
		return errKeysMissing
	case keys < 0:
		return errKeysNegative
	case script == nil:
		return c.lackScript()
	}
	if c.eval == nil {
		c.eval = new(Eval)
	}
	e := c.eval
	e.call, e.Keys, e.Args = c, rest[:keys], rest[keys:]
	e.ReadOnly, e.RESP3 = table[string(args[0])].Flags&Write == 0, false
	took, err := script.Run(e, c.Batch.ScriptTime-c.scriptTime)
	c.scriptTime += took
	if err != nil {
		return Failure(c.defuse([]byte(err.Error())))
	}
	return nil
}

// lackScript refuses the whole batch, so that its client can send the source under the same token.
// Only a transaction with no token goes on without the script, as it does in Redis.
func (c *Call) lackScript() error {
	if !c.Batch.Transaction || c.Batch.HasToken() {
		c.Reply.Err = NoSuchScript
	}
	return Failure(NoSuchScript.String())
}
