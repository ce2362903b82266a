package command

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// Forwarded names the command in which a whole batch travels from a forwarder. It is the connection that unpacks it.
const Forwarded = "batch"

// Together comes before the commands of a client's transaction in a batch that is Joined, and takes their number.
// A feed then shows them as one step. It replies OK.
const Together = "together"

func init() {
	register(
		Row{Name: Forwarded, Arity: -4, Flags: Read | NoScript, Keys: oneKey},
		Row{Name: Together, Arity: 2, Flags: NoScript, Run: func(c *Call, _ [][]byte) error { c.Reply.OK(); return nil }},
	)
}

const errNotABatch Failure = "ERR BATCH takes what a Tappet forwarder sends; use MULTI and EXEC"

// Encoded returns the batch's commands as Decode takes them. Those of several batches may be joined.
func (b *Batch) Encoded() []byte { return b.args }

// AppendWithSources appends what Encoded returns, but with each attached script's source in place of its SHA
// wherever a node that lacks the script would need that. It leaves out the sources that an earlier batch in out has, if there is one.
func (b *Batch) AppendWithSources(out []byte, earlier *Batch, scratch *[][]byte) []byte {
	if len(b.scripts) == 0 {
		return append(out, b.args...)
	}
	whole := Batch{args: out}
	if earlier != nil {
		whole.scripts = slices.Clip(earlier.scripts)
	}
	for row, args := range b.Commands(scratch) {
		switch {
		case row.Flags&Scripted == 0 || row.CallsFunction():
		case row.Name == "script":
			if verb, _ := ScriptVerb(args); verb == "load" {
				args[2] = []byte(b.script(args[2]).Source())
			}
		case b.script(args[1]) != nil && whole.script(args[1]) == nil:
			s := b.script(args[1])
			whole.scripts = append(whole.scripts, s)
			row, args[1] = table[strings.Replace(row.Name, "sha", "", 1)], unsafe.Slice(unsafe.StringData(s.Source()), len(s.Source())) // Add only reads it.
		}
		whole.Add(row, args)
		clear(args) // Each would keep all of its batch alive.
	}
	return whole.args
}

// Watches reports whether the batch is a transaction that runs only if some keys have not changed.
func (b *Batch) Watches() bool { return b.watches > 0 }

// Unwatched is Encoded without the guards of a WATCH. A resend has no others in common with its original, since a client that has lost its connection has lost its tickets too.
func (b *Batch) Unwatched() []byte { return b.args[b.watchBytes:] }

// Decode adds the commands that another batch has Encoded, up to so many arguments in all. Any client can send
// these bytes, so each command is checked just as if it had come by itself. It uses p as scratch space.
// Each goes through add, which is Add or a function that also attaches scripts.
func (b *Batch) Decode(encoded []byte, argumentsMax int, p *Parsed, add func(*Batch, *Row, [][]byte) error) error {
	defer p.Clear()
	encoded, ok := b.cutTallies(encoded)
	if !ok {
		return errNotABatch
	}
	for d := wire.NewDecoder(encoded); d.More(); {
		n := d.Count()
		argumentsMax -= n
		if n == 0 || argumentsMax < 0 {
			return errNotABatch
		}
		clear(p.decoded)
		p.decoded = p.decoded[:0]
		for range n {
			p.decoded = append(p.decoded, d.Bytes())
		}
		if d.Err() != nil {
			return errNotABatch
		}
		if err := b.checkDecoded(p.decoded, p); err != nil {
			return err
		}
		if err := add(b, p.Row, p.decoded); err != nil {
			return err
		}
	}
	if !b.WellFormed() {
		return errNotABatch
	}
	return b.CheckSlots()
}

func mayBeForwardedAlone(name []byte) bool {
	switch string(name) {
	case FlushSlots, EndOfSlots, ShowCatalog, OfferCatalog, Received, Confirm, Void, PushBack, SettleTallies, SpendTallies:
		return true
	}
	return false
}

func (b *Batch) checkDecoded(args [][]byte, p *Parsed) error {
	row := Lookup(args[0])
	if name := args[0]; string(name) == Relay || string(name) == Withdraw || !b.Transaction && mayBeForwardedAlone(name) { // No other internal command may be forwarded.
		row = table[string(name)]
	}
	if row == nil && table[string(args[0])] == nil {
		return ErrUnknown(args[0])
	}
	if row == nil || row.Run == nil {
		return errNotABatch
	}
	if err := p.Parse(row, args); err != nil {
		return err
	}
	if p.Token != (kv.Token{}) {
		return errNotABatch
	}
	b.Reach(p.Keys)
	return nil
}
