package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// Forwarded names the command in which a whole batch travels from a forwarder. It is the connection that unpacks it.
const Forwarded = "batch"

func init() { register(Row{Name: Forwarded, Arity: 4, Flags: Read | NoScript, Keys: oneKey}) }

const errNotABatch Failure = "ERR BATCH takes what a Tappet forwarder sends; use MULTI and EXEC"

// Encoded returns the batch's commands as Decode takes them. Those of several batches may be joined.
func (b *Batch) Encoded() []byte { return b.args }

// Decode adds the commands that another batch has Encoded, up to so many arguments in all. Any client can send
// these bytes, so each command is checked just as if it had come by itself. It uses p as scratch space.
func (b *Batch) Decode(encoded []byte, argumentsMax int, p *Parsed) error {
	defer p.Clear()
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
		if err := b.addChecked(p.decoded, p); err != nil {
			return err
		}
	}
	if !b.WellFormed() {
		return errNotABatch
	}
	return nil
}

func (b *Batch) addChecked(args [][]byte, p *Parsed) error {
	row := Lookup(args[0])
	if string(args[0]) == FlushSlots && !b.Transaction { // No other internal command may be forwarded.
		row = table[FlushSlots]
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
	slot, err := p.Slot()
	if err != nil || len(p.Keys) > 0 && slot != b.Slot {
		return ErrCrossSlot
	}
	b.Add(row, args)
	return nil
}
